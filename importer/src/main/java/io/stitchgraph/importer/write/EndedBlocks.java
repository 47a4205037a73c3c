package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.Edge;
import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.record.ExportSummary;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Finds the blocks of older exports that the newer exports of the same run disprove. No write stores a blocked node, so a record
 * with a later version than a block shows that the block had ended.
 */
public final class EndedBlocks {
    private record Block(BlockHash secret, BlockHash hash) {}

    private EndedBlocks() {}

    /**
     * Prints the nodes of those blocks, and drops the blocks from sink, which has the records of plan. It reads the exports again if
     * one is newer than a block, and then throws for a pipe that has no copy.
     */
    public static void dropBlocks(InputReader.Plan plan, RecordSink sink, PrintWriter errorWriter) throws IOException {
        Map<BlockHash, Map<BlockHash, Long>> blocks = sink.getBlocks();
        long oldestVersion = blocks.values().stream()
                .flatMap(versions -> versions.values().stream())
                .reduce(Long.MAX_VALUE, Math::min);
        List<ExportSummary> files = sink.getExports().getAllFiles();
        // The versions of two clusters say nothing about their order, so the block wins.
        if (files.stream().map(ExportSummary::findClusterId).distinct().count() > 1
                || files.stream().allMatch(file -> file.getVersion() <= oldestVersion)) {
            return;
        }
        if (!IntStream.range(0, plan.files().getSourceCount()).allMatch(plan.files()::isRereadable)) {
            throw new IOException(
                    "the input has exports of several versions, whose blocks need a second pass; pass files instead of a pipe");
        }
        Map<Block, String> ended = new ConcurrentHashMap<>();
        plan.scanExports(
                _ -> new RecordSink.EdgeConsumer() {
                    private final BlockHasher hasher = new BlockHasher();

                    @Override
                    public void acceptEdge(Edge edge) {}

                    @Override
                    public void observeExportKey(String key, long version) {
                        if (version > oldestVersion) {
                            blocks.forEach((secret, versions) -> {
                                BlockHash hash = hasher.hashKey(secret, key.getBytes(UTF_8));
                                if (version > versions.getOrDefault(hash, Long.MAX_VALUE)) {
                                    ended.put(new Block(secret, hash), key);
                                }
                            });
                        }
                    }
                },
                Long.MAX_VALUE,
                new PrintWriter(Writer.nullWriter()));
        ended.keySet()
                .forEach(block ->
                        Objects.requireNonNull(blocks.get(block.secret())).remove(block.hash()));
        ended.values().stream()
                .sorted()
                .distinct()
                .forEach(key -> errorWriter.println(
                        "# not blocked: " + escapeText(key) + " is blocked in an export, but exists in a newer one"));
        errorWriter.flush();
    }
}
