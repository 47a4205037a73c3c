package io.stitchgraph.workload.report;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.GraphShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of one benchmark process, or of several that drove the slices of one graph at the same time.
 *
 * @param sliceIndexes the slices that this report covers
 * @param nextPosition the edge count from which another run can continue this graph, or -1 if it cannot
 * @param serverMemoryBytes the servers' resident memory at the end; 0 if unknown
 * @param serverDiskBytes the length of the servers' files at the end; 0 if unknown
 */
public record BenchmarkReport(
        int formatVersion,
        GraphParameters graph,
        int sliceCount,
        List<Integer> sliceIndexes,
        Transfer preload,
        List<StepReport> steps,
        Transfer giantListing,
        Answers answers,
        long nextPosition,
        long serverMemoryBytes,
        long serverDiskBytes) {
    public static final int FORMAT_VERSION = 1;

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    /** Edges loaded or members listed in a closed loop. */
    public record Transfer(long itemCount, double seconds, long failureCount) {
        public static final Transfer NONE = new Transfer(0, 0, 0);

        public double computeRate() {
            return itemCount == 0 ? 0 : (double) itemCount / seconds;
        }

        Transfer combine(Transfer other) {
            return new Transfer(
                    itemCount + other.itemCount, Math.max(seconds, other.seconds), failureCount + other.failureCount);
        }
    }

    /**
     * The outcome of checking every answer, including those of the preload and the warm-up.
     *
     * @param verifiedSearchCount the searches that were also repeated by a reference
     */
    public record Answers(
            long checkedCount, long verifiedSearchCount, long wrongCount, List<String> firstWrongAnswers) {
        public static final int MAX_DESCRIPTIONS = 10;

        Answers combine(Answers other) {
            return new Answers(
                    checkedCount + other.checkedCount,
                    verifiedSearchCount + other.verifiedSearchCount,
                    wrongCount + other.wrongCount,
                    Stream.concat(firstWrongAnswers.stream(), other.firstWrongAnswers.stream())
                            .limit(MAX_DESCRIPTIONS)
                            .toList());
        }
    }

    public static BenchmarkReport readJson(Path file) throws IOException {
        try {
            JsonNode tree = MAPPER.readTree(Files.readAllBytes(file));
            if (tree.path("formatVersion").asInt() != FORMAT_VERSION) {
                throw new IOException(file + " is not a benchmark report with formatVersion " + FORMAT_VERSION);
            }
            if (tree.path("graph") instanceof ObjectNode graph && !graph.has("shape")) {
                // Release 0.3.0 had one shape.
                graph.put("shape", GraphShape.PAYMENTS.name()).put("reservedPairCount", 0);
            }
            if (tree.path("answers") instanceof ObjectNode answers && !answers.has("verifiedSearchCount")) {
                answers.put("verifiedSearchCount", 0);
            }
            return MAPPER.treeToValue(tree, BenchmarkReport.class);
        } catch (JacksonException e) {
            throw new IOException(file + " is not a benchmark report: " + e.getOriginalMessage(), e);
        }
    }

    public String formatJson() throws IOException {
        return MAPPER.writeValueAsString(this);
    }

    /** Adds the report of other slices of the same run. */
    public BenchmarkReport combine(BenchmarkReport other) {
        if (!graph.equals(other.graph) || sliceCount != other.sliceCount) {
            throw new IllegalArgumentException("cannot combine reports of different graphs or slice counts");
        }
        if (!Collections.disjoint(sliceIndexes, other.sliceIndexes)) {
            throw new IllegalArgumentException("cannot combine reports of the overlapping slices %s and %s"
                    .formatted(sliceIndexes, other.sliceIndexes));
        }
        return new BenchmarkReport(
                FORMAT_VERSION,
                graph,
                sliceCount,
                Stream.concat(sliceIndexes.stream(), other.sliceIndexes.stream())
                        .sorted()
                        .toList(),
                preload.combine(other.preload),
                StepReport.combineLists(steps, other.steps, StepReport::combine),
                giantListing.combine(other.giantListing),
                answers.combine(other.answers),
                nextPosition == other.nextPosition ? nextPosition : -1,
                Math.max(serverMemoryBytes, other.serverMemoryBytes),
                Math.max(serverDiskBytes, other.serverDiskBytes));
    }
}
