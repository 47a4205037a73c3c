package io.stitchgraph.protocol.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.GraphLabeler;
import io.stitchgraph.protocol.restitch.KeyDictionary;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.VertexLookup;
import io.stitchgraph.protocol.restitch.VertexSums;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The audit's worker on one replica of each shard, whose first command returns {@link ShardFindings}. It labels the
 * stored edges. The served labels give the same partition exactly if each node has the label of its computed root, and
 * no two roots have one label.
 */
final class ShardAuditor extends ReplicaAuditor {
    /** The share of the time at which the labeling ends. */
    static final double LABELING_END = 0.95;

    /** The served label, the root's label, the size and the banned count. */
    private static final int BYTES_PER_NODE = 4 * Long.BYTES;

    private final GraphLabeler labeler;
    private final KeyDictionary keys;
    private final Mismatches mismatches = new Mismatches();
    private final WrongPairs wrongPairs = new WrongPairs(this::getKey, mismatches);
    private final List<ComputedComponent> heavyComponents = new ArrayList<>();

    // By key index. A served state is the label times 2, plus 1 if the node is banned.
    private final LongArray servedStates;
    private final LongArray sizes;
    private final LongArray bannedCounts;

    // By home index. A claimant is the first root that has the label, plus 1.
    private final LongArray servedSizes;
    private final LongArray servedBannedCounts;
    private final LongArray claimants;

    private @Nullable EdgeSnapshot snapshot;
    private int pendingInputCount = 2;
    private long latestNodeCount;
    private long componentCount;
    private long largestSize;

    ShardAuditor(Worker worker, AuditSource source, long version) {
        super(worker, source, version);
        labeler = new GraphLabeler(worker, source.context().partitioner());
        keys = labeler.getKeys();
        servedStates = new LongArray(worker.getMemory());
        sizes = new LongArray(worker.getMemory());
        bannedCounts = new LongArray(worker.getMemory());
        servedSizes = new LongArray(worker.getMemory());
        servedBannedCounts = new LongArray(worker.getMemory());
        claimants = new LongArray(worker.getMemory());
    }

    @Override
    void auditReplica() {
        reader.pollReplica("store the edges of version " + version, this::openSnapshot, edges -> {
            worker.getMemory()
                    .requireFreeBytes(
                            GraphLabeler.estimateMemoryBytes(latestNodeCount, 0) + BYTES_PER_NODE * latestNodeCount);
            served.readAll(this::addServedNode, this::addServedSummary, this::finishInput);
            labeler.labelEdges(
                    () -> edges.openCursor(0, 1, worker.getBufferBytes()),
                    share -> worker.setProgress(share * LABELING_END),
                    this::finishInput);
        });
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private @Nullable EdgeSnapshot openSnapshot(ShardReplica replica) {
        LabelIndex index = replica.findIndex(version);
        if (index != null) {
            latestNodeCount = index.getNodeCount();
            snapshot = replica.openEdgeSnapshot(version);
        }
        return snapshot;
    }

    private void addServedNode(LabeledNode node) {
        int keyIndex = keys.addKey(node.key(), 0, node.key().length);
        if (servedStates.get(keyIndex) != 0) {
            mismatches.addMismatch("wrong label: \"%s\" is listed twice".formatted(getKey(keyIndex)));
        }
        servedStates.set(keyIndex, node.label() << 1 | (node.banned() ? 1 : 0));
    }

    private void addServedSummary(long label, Summary summary) {
        servedSizes.set(Labels.getHomeIndex(label), summary.size());
        servedBannedCounts.set(Labels.getHomeIndex(label), summary.bannedCount());
    }

    /** The served labels are read while the edges are labeled. */
    private void finishInput() {
        if (--pendingInputCount == 0) {
            compareLabels();
        }
    }

    private void compareLabels() {
        int count = keys.getCount();
        var rootLabels = new LongArray(worker.getMemory());
        worker.forEachIndex(
                count,
                keyIndex -> rootLabels.set(keyIndex, labeler.getComponent(keyIndex)),
                () -> VertexLookup.replaceVertices(
                        worker,
                        rootLabels,
                        count,
                        this::getServedLabel,
                        () -> worker.forEachIndex(
                                count,
                                keyIndex -> compareLabel(keyIndex, rootLabels.get(keyIndex)),
                                this::compareTotals)));
    }

    private void compareLabel(int keyIndex, long rootLabel) {
        long label = getServedLabel(keyIndex);
        if (label == Labels.NONE) {
            mismatches.addMismatch("wrong label: \"%s\" has an edge, but no component".formatted(getKey(keyIndex)));
        } else if (label != rootLabel) {
            wrongPairs.addPair(keyIndex, labeler.getComponent(keyIndex), true);
        }
    }

    private void compareTotals() {
        VertexSums.countItems(
                worker,
                keys.getCount(),
                labeler::getComponent,
                keyIndex -> (servedStates.get(keyIndex) & 1) != 0,
                (_, rootIndex, count, bannedCount) -> {
                    sizes.addValue(rootIndex, count);
                    bannedCounts.addValue(rootIndex, bannedCount);
                },
                () -> worker.runExchange(
                        new LabelClaims(),
                        () -> worker.runExchange(
                                wrongPairs,
                                () -> compareWithGateway(heavyComponents.iterator(), mismatches, this::finishAudit))));
    }

    private void finishAudit() {
        worker.setProgress(1);
        worker.finishCommand(new ShardFindings(
                        labeler.getEdgeCount(),
                        keys.getCount(),
                        componentCount,
                        largestSize,
                        served.getDigest(),
                        ComputedComponent.selectLargest(heavyComponents),
                        mismatches)
                .encodeBytes());
    }

    private long getServedLabel(int keyIndex) {
        return servedStates.get(keyIndex) >>> 1;
    }

    private String getKey(int keyIndex) {
        byte[] key = new byte[Keys.MAX_LENGTH];
        return new String(key, 0, keys.readKey(keyIndex, key), UTF_8);
    }

    /** Each root claims its label at the label's home, which replies with an earlier claimant and the served totals. */
    private final class LabelClaims implements Exchange {
        private int nextIndex;

        @Override
        public boolean produceRecords(Outbox outbox) {
            for (int count = 0; count < SLICE_SIZE && nextIndex < sizes.getLength(); count++, nextIndex++) {
                if (sizes.get(nextIndex) == 0) {
                    continue;
                }
                componentCount++;
                largestSize = Math.max(largestSize, sizes.get(nextIndex));
                long label = getServedLabel(nextIndex);
                if (label != Labels.NONE) {
                    outbox.beginRequest(Labels.getHomeShard(label), nextIndex)
                            .writeInt(Labels.getHomeIndex(label))
                            .writeInt(nextIndex);
                }
            }
            return nextIndex < sizes.getLength();
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                int homeIndex = records.readInt();
                long root = Vertices.createVertex(senderId, records.readInt());
                long claimant = claimants.get(homeIndex);
                reply.writeVarint(claimant).writeVarint(servedSizes.get(homeIndex));
                reply.writeVarint(servedBannedCounts.get(homeIndex));
                if (claimant == 0) {
                    claimants.set(homeIndex, root + 1);
                }
            }
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int rootIndex) ->
                    compareComponent(rootIndex, reply.readVarint(), reply.readVarint(), reply.readVarint()));
        }

        /** servedSize is 0 if the home does not store the totals. */
        private void compareComponent(int rootIndex, long claimant, long servedSize, long servedBannedCount) {
            long size = sizes.get(rootIndex);
            long bannedCount = bannedCounts.get(rootIndex);
            boolean isHeavy =
                    servedSize == 0 || size >= source.context().settings().heavyThreshold();
            if (claimant != 0) {
                wrongPairs.addPair(rootIndex, claimant - 1, false);
            } else if (isHeavy || servedSize != size || servedBannedCount != bannedCount) {
                long label = getServedLabel(rootIndex);
                var component = new ComputedComponent(getKey(rootIndex), label, size, bannedCount);
                if (isHeavy) {
                    heavyComponents.add(component);
                } else {
                    int serverId = worker.getServerId(Labels.getHomeShard(label));
                    component.compareTotals(servedSize, servedBannedCount, serverId, mismatches);
                }
            }
        }
    }
}
