package io.stitchgraph.workload.verify;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BareNode;
import io.stitchgraph.client.Block;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ComponentsResult;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Recomputes the components of one version from its export, and compares them with what the cluster serves for every
 * node at that version. Writes may continue meanwhile.
 */
public final class Verifier {
    private static final int BATCH_SIZE = 2_000;
    private static final int MAX_PENDING_BATCHES = 4;
    private static final int MAX_DESCRIPTIONS = 10;

    /** The counts are those of the recomputation. */
    public record Result(
            long version,
            long edgeCount,
            long nodeCount,
            long componentCount,
            long largestComponentSize,
            long differenceCount,
            List<String> firstDifferences) {}

    private final StitchgraphClient client;
    private final ReferenceGraph graph = new ReferenceGraph();
    private final StringTable componentIds = new StringTable();
    private final List<String> firstDifferences = new ArrayList<>();
    private long differenceCount;
    private long version;
    private long edgeCount;

    /** For each root, 1 plus the index of its served id in componentIds; 0 until a member has been compared. */
    private final LongBigArrayBigList idNumbersByRoot = new LongBigArrayBigList();

    private Verifier(StitchgraphClient client) {
        this.client = client;
    }

    /** mode is fresh or pinned. Throws if the export or a read fails, because nothing is proven then. */
    public static Result verifyVersion(StitchgraphClient client, ReadMode mode) {
        Verifier verifier = new Verifier(client);
        verifier.readExport(mode);
        verifier.compareNodes();
        return verifier.createResult();
    }

    private void readExport(ReadMode mode) {
        Map<String, BanChange> lastBanChanges = new HashMap<>();
        long maxRecordVersion = 0;
        try (ExportReader export = client.openExport(mode)) {
            while (export.hasNext()) {
                ExportRecord record = export.next();
                maxRecordVersion = Math.max(maxRecordVersion, record.version());
                switch (record) {
                    case VersionedEdge edge -> graph.addEdge(edge.source(), edge.target());
                    case IncrementRecord _ ->
                        throw new IllegalStateException("a full export has a line of an increment");
                    case Block _ -> {}
                    case BareNode node -> graph.addNode(node.node());
                    case BanChange change -> {
                        if (change.banned()) {
                            graph.addNode(change.node());
                        }
                        lastBanChanges.merge(
                                change.node(),
                                change,
                                (first, second) -> first.version() > second.version() ? first : second);
                    }
                }
            }
            version = export.getVersion();
            edgeCount = export.getEdgeCount();
        }
        lastBanChanges.values().stream().filter(BanChange::banned).forEach(change -> graph.banNode(change.node()));
        if (maxRecordVersion > version) {
            recordDifference("the export has a record of version " + maxRecordVersion);
        }
        if (mode instanceof ReadMode.Pinned pinned && pinned.version() != version) {
            recordDifference("the export of version %d has version %d".formatted(pinned.version(), version));
        }
    }

    private void compareNodes() {
        long nodeCount = graph.getNodeCount();
        idNumbersByRoot.size(nodeCount);
        ArrayDeque<CompletableFuture<ComponentsResult>> pendingBatches = new ArrayDeque<>();
        long requestedCount = 0;
        for (long firstNode = 0; firstNode < nodeCount; firstNode += BATCH_SIZE) {
            for (;
                    requestedCount < nodeCount && pendingBatches.size() < MAX_PENDING_BATCHES;
                    requestedCount += BATCH_SIZE) {
                List<String> keys = LongStream.range(requestedCount, Math.min(nodeCount, requestedCount + BATCH_SIZE))
                        .mapToObj(graph::getKey)
                        .toList();
                pendingBatches.add(client.async().readComponents(keys, ReadMode.pinned(version)));
            }
            compareBatch(
                    firstNode,
                    (int) Math.min(BATCH_SIZE, nodeCount - firstNode),
                    pendingBatches.remove().join());
        }
    }

    private void compareBatch(long firstNode, int expectedCount, ComponentsResult batch) {
        if (batch.version() != version || batch.components().size() != expectedCount) {
            recordDifference("a read of %d nodes returned %d nodes at version %d"
                    .formatted(expectedCount, batch.components().size(), batch.version()));
            return;
        }
        for (int offset = 0; offset < expectedCount; offset++) {
            compareNode(firstNode + offset, batch.components().get(offset));
        }
    }

    private void compareNode(long node, Component actual) {
        String id = actual.componentId();
        Component expected = new Component(
                graph.getKey(node), true, graph.isBanned(node), id, graph.getSize(node), graph.getBannedCount(node));
        if (id == null || !actual.equals(expected)) {
            recordDifference("served %s, expected %s".formatted(actual, expected));
            return;
        }
        long root = graph.findRoot(node);
        long knownIdCount = componentIds.getCount();
        long idIndex = componentIds.add(id);
        if (idNumbersByRoot.getLong(root) == 0) {
            idNumbersByRoot.set(root, idIndex + 1);
            if (idIndex < knownIdCount) {
                recordDifference(
                        "%s has the id %s of a component that it is not connected to".formatted(actual.node(), id));
            }
        } else if (idNumbersByRoot.getLong(root) != idIndex + 1) {
            recordDifference("%s has the id %s, but is connected to a node with the id %s"
                    .formatted(actual.node(), id, componentIds.get(idNumbersByRoot.getLong(root) - 1)));
        }
    }

    private Result createResult() {
        long componentCount = 0;
        long largestSize = 0;
        for (long node = 0; node < graph.getNodeCount(); node++) {
            if (graph.findRoot(node) == node) {
                componentCount++;
                largestSize = Math.max(largestSize, graph.getSize(node));
            }
        }
        return new Result(
                version,
                edgeCount,
                graph.getNodeCount(),
                componentCount,
                largestSize,
                differenceCount,
                firstDifferences);
    }

    private void recordDifference(String description) {
        if (differenceCount++ < MAX_DESCRIPTIONS) {
            firstDifferences.add(description);
        }
    }
}
