package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.KeyExportReader;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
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
 * The blocks of an import's exports. An import only adds, so it blocks no node that the cluster has. A hash does not show its
 * key, so this reads every key of the cluster, and then the newer ones until the root can check the rest. One thread may use it.
 */
public final class ExportBlocks {
    private final StitchgraphClient client;
    private final PrintWriter errorWriter;

    /** The blocks that are still to be applied. comparedVersion has none of their nodes. */
    private final Map<BlockHash, Set<BlockHash>> hashesBySecret = new LinkedHashMap<>();

    private long comparedVersion;

    public ExportBlocks(StitchgraphClient client, RecordSink sink, PrintWriter errorWriter) {
        this.client = client;
        this.errorWriter = errorWriter;
        sink.getBlocks()
                .forEach((secret, versions) -> hashesBySecret.put(secret, new LinkedHashSet<>(versions.keySet())));
    }

    /** Prints the cluster's nodes that the exports block, and drops their blocks. */
    public void skipPresentNodes() {
        if (hashesBySecret.isEmpty()) {
            return;
        }
        try {
            compareKeysAfter(comparedVersion);
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.VERSION_EXPIRED && failure.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw failure;
            }
            compareKeysAfter(0); // A retention or a recovery has taken comparedVersion.
        }
    }

    void writeBlocks(LongConsumer versionListener) {
        skipPresentNodes();
        hashesBySecret.forEach((secret, hashes) -> {
            while (!hashes.isEmpty()) {
                List<BlockHash> batch =
                        hashes.stream().limit(BanWriter.BATCH_SIZE).toList();
                try {
                    versionListener.accept(client.addBlocks(
                            secret.toString(),
                            batch.stream().map(BlockHash::toString).toList(),
                            comparedVersion));
                    batch.forEach(hashes::remove);
                } catch (StitchgraphException failure) {
                    if (failure.getCode() != ErrorCode.FAILED_PRECONDITION
                            || !String.valueOf(failure.getMessage()).contains("basedOnVersion=")) {
                        throw failure;
                    }
                    skipPresentNodes();
                }
            }
        });
    }

    private void compareKeysAfter(long afterVersion) {
        var hasher = new BlockHasher();
        try (KeyExportReader keys = client.openKeyExport(afterVersion)) {
            keys.forEachRemaining(key -> hashesBySecret.forEach((secret, hashes) -> {
                if (hashes.remove(hasher.hashKey(secret, key.getBytes(UTF_8)))) {
                    errorWriter.println("# not blocked: " + escapeText(key)
                            + " is blocked in the export, but exists in this cluster");
                    errorWriter.flush();
                }
            }));
            comparedVersion = keys.getVersion();
        }
    }
}
