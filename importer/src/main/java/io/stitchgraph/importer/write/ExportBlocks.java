package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.ComponentExportReader;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.importer.record.RecordSink;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The blocks of an import's exports. An import only adds, so it blocks no node that the cluster has.
 *
 * @param hashesBySecret the blocks to apply
 * @param presentNodes the cluster's nodes that the exports block
 */
public record ExportBlocks(Map<BlockHash, Set<BlockHash>> hashesBySecret, List<String> presentNodes) {
    static final ExportBlocks NONE = new ExportBlocks(Map.of(), List.of());

    /** Reads every key of the cluster if sink has a block, because a hash does not show its key. */
    public static ExportBlocks compareWithCluster(StitchgraphClient client, RecordSink sink) {
        if (sink.getBlocks().isEmpty()) {
            return NONE;
        }
        Map<BlockHash, Set<BlockHash>> hashesBySecret = new LinkedHashMap<>();
        sink.getBlocks().forEach((secret, hashes) -> hashesBySecret.put(secret, new LinkedHashSet<>(hashes)));
        Set<String> presentNodes = new LinkedHashSet<>();
        var hasher = new BlockHasher();
        try (ComponentExportReader nodes = client.openComponentExport(ReadMode.FRESH)) {
            nodes.forEachRemaining(node -> hashesBySecret.forEach((secret, hashes) -> {
                if (hashes.remove(hasher.hashKey(secret, node.node().getBytes(UTF_8)))) {
                    presentNodes.add(node.node());
                }
            }));
        }
        return new ExportBlocks(hashesBySecret, List.copyOf(presentNodes));
    }

    public void printPresentNodes(PrintWriter writer) {
        presentNodes.forEach(node -> writer.println(
                "# not blocked: " + escapeText(node) + " is blocked in the export, but exists in this cluster"));
        writer.flush();
    }

    void writeBlocks(StitchgraphClient client, LongConsumer versionListener) {
        hashesBySecret.forEach((secret, hashes) -> {
            for (List<String> batch : BanWriter.splitIntoBatches(
                    hashes.stream().map(BlockHash::toString).toList())) {
                versionListener.accept(client.addBlocks(secret.toString(), batch));
            }
        });
    }
}
