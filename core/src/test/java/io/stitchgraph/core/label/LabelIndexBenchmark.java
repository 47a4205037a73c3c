package io.stitchgraph.core.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.CoreBenchmark;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.TestGraph;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Measures a protocol loop's work on the label index for the edges of {@code stitchgraph generate}, with the small
 * batches and cold caches of a server. One replica of each shard serves the lookups, and the deltas are timed on another.
 * The first half of the edges is not timed. It needs the server module on the class path.
 *
 * <pre>
 * LabelIndexBenchmark CSV_FILE EDGE_COUNT EDGES_PER_VERSION
 * </pre>
 */
public final class LabelIndexBenchmark {
    private static final int SHARD_COUNT = 6;
    private static final int GATEWAY_COUNT = 6;
    private static final int HEAVY_THRESHOLD = 1 << 16;

    private final Partitioner partitioner = new Partitioner(1, SHARD_COUNT);
    private final Stitcher stitcher;
    private final LabelIndex[] readReplicas = new LabelIndex[SHARD_COUNT];
    private final LabelIndex[] coldReplicas = new LabelIndex[SHARD_COUNT];
    private final NodeBatch batch = new NodeBatch();
    private final ByteWriter changes = new ByteWriter();
    /** As large as the level 2 cache, which the rest of a loop iteration overwrites. */
    private final long[] evictionBuffer = new long[128 << 10];

    private final LongArrayList applyNanos = new LongArrayList();
    private long nodeLookupNanos;
    private long summaryLookupNanos;
    private long version;

    private LabelIndexBenchmark(Memory memory) {
        stitcher = new Stitcher(partitioner, 1 << 20, HEAVY_THRESHOLD, memory);
        Arrays.setAll(readReplicas, shardId -> new LabelIndex(partitioner, shardId, HEAVY_THRESHOLD, memory));
        Arrays.setAll(coldReplicas, shardId -> new LabelIndex(partitioner, shardId, HEAVY_THRESHOLD, memory));
    }

    public static void main(String[] arguments) throws ReflectiveOperationException, IOException {
        var benchmark = new LabelIndexBenchmark(CoreBenchmark.createNativeMemory());
        int edgesPerVersion = Integer.parseInt(arguments[2]);
        int versionCount = Integer.parseInt(arguments[1]) / edgesPerVersion / 2;
        try (BufferedReader lines = Files.newBufferedReader(Path.of(arguments[0]))) {
            lines.readLine(); // The header.
            benchmark.runVersions(lines, versionCount, edgesPerVersion);
            benchmark.runVersions(lines, versionCount, edgesPerVersion);
        }
        benchmark.printResults((long) versionCount * edgesPerVersion);
    }

    private void runVersions(BufferedReader lines, int versionCount, int edgesPerVersion) throws IOException {
        applyNanos.clear();
        nodeLookupNanos = 0;
        summaryLookupNanos = 0;
        for (int index = 0; index < versionCount; index++) {
            evictCaches();
            for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
                List<byte[]> keys = new ArrayList<>();
                while (keys.size() < 2 * (edgesPerVersion / GATEWAY_COUNT)) {
                    Arrays.stream(lines.readLine().split(","), 0, 2).forEach(key -> keys.add(key.getBytes(UTF_8)));
                }
                resolveEdges(keys);
            }
            applyVersion();
        }
    }

    private void resolveEdges(List<byte[]> keys) {
        long[] labels = new long[keys.size()];
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            var keyIndexes = new IntArrayList();
            batch.clear();
            for (int index = 0; index < keys.size(); index++) {
                if (partitioner.getShard(keys.get(index)) == shardId) {
                    keyIndexes.add(index);
                    batch.addKey(keys.get(index), 0, keys.get(index).length, version);
                }
            }
            long startNanos = System.nanoTime();
            readReplicas[shardId].findNodes(batch);
            nodeLookupNanos += System.nanoTime() - startNanos;
            for (int index = 0; index < keyIndexes.size(); index++) {
                labels[keyIndexes.getInt(index)] = batch.getLabel(index);
            }
        }
        long startNanos = System.nanoTime();
        var endpoints = new Endpoint[keys.size()];
        for (int index = 0; index < labels.length; index++) {
            long label = labels[index];
            Summary summary = label == Labels.NONE || label == labels[index ^ 1]
                    ? null
                    : readReplicas[Labels.getHomeShard(label)].findSummary(label, version) instanceof Summary found
                            ? found
                            : null;
            endpoints[index] = new Endpoint(
                    keys.get(index), label, summary != null && summary.size() >= HEAVY_THRESHOLD ? null : summary);
        }
        summaryLookupNanos += System.nanoTime() - startNanos;
        for (int index = 0; index < labels.length; index += 2) {
            if (labels[index] == Labels.NONE || labels[index] != labels[index + 1]) {
                GraphChanges.writePair(changes, endpoints[index], endpoints[index + 1]);
            }
        }
    }

    private void applyVersion() {
        List<ShardDeltas> shardDeltas = TestGraph.stitchVersion(
                        stitcher,
                        partitioner,
                        ++version,
                        List.of(new ByteReader(changes.getArray(), 0, changes.getLength())))
                .shardDeltas();
        changes.truncate(0);
        for (ShardDeltas deltas : shardDeltas) {
            readReplicas[deltas.shardId()].applyDeltas(version, new ByteReader(deltas.deltas()));
        }
        evictCaches();
        for (ShardDeltas deltas : shardDeltas) {
            var reader = new ByteReader(deltas.deltas().clone());
            long startNanos = System.nanoTime();
            coldReplicas[deltas.shardId()].applyDeltas(version, reader);
            applyNanos.add(System.nanoTime() - startNanos);
        }
    }

    private void evictCaches() {
        for (int index = 0; index < evictionBuffer.length; index += Segments.CACHE_LINE_BYTES / Long.BYTES) {
            evictionBuffer[index]++;
        }
    }

    private void printResults(long edgeCount) {
        long nodeCount =
                Arrays.stream(coldReplicas).mapToLong(LabelIndex::getNodeCount).sum();
        if (nodeCount != stitcher.getNodeCount()) {
            throw new IllegalStateException("nodeCount=" + nodeCount + " differs from " + stitcher.getNodeCount());
        }
        System.out.printf(
                "ns/edge: deltas %d, node lookups %d, summary lookups %d; deltas %s; %.1f bytes/node%n",
                applyNanos.longStream().sum() / edgeCount,
                nodeLookupNanos / edgeCount,
                summaryLookupNanos / edgeCount,
                CoreBenchmark.formatPercentiles(applyNanos),
                Arrays.stream(coldReplicas)
                                .mapToLong(LabelIndex::getMemoryBytes)
                                .sum()
                        / (double) nodeCount);
    }
}
