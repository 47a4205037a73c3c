package io.stitchgraph.protocol.audit;

import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one replica serves at a version: each node, and the summary of each of their labels whose home it is. The
 * digest of both is independent of their order.
 */
final class ServedLabels {
    private static final int NODES_PER_SLICE = 128;

    /** The heap of a LabeledNode, without the bytes of its key. */
    private static final int NODE_OVERHEAD_BYTES = 56;

    private final Worker worker;
    private final ReplicaReader reader;
    private final Partitioner partitioner;
    private final long version;
    private final LongArray homeLabels;

    /** One bit for each of homeLabels, by its home index. */
    private final LongArray homeLabelBits;

    private byte @Nullable [] position = new byte[0];
    private long digest;
    private long batchBytes;

    ServedLabels(Worker worker, ReplicaReader reader, Partitioner partitioner, long version) {
        this.worker = worker;
        this.reader = reader;
        this.partitioner = partitioner;
        this.version = version;
        homeLabels = new LongArray(worker.getMemory());
        homeLabelBits = new LongArray(worker.getMemory());
    }

    /** onSummary receives no heavy label, whose totals are not stored at its home. */
    void readAll(Consumer<LabeledNode> onNode, BiConsumer<Long, Summary> onSummary, Runnable next) {
        if (position == null) {
            readSummaries(onSummary, next);
            return;
        }
        List<LabeledNode> nodes = new ArrayList<>();
        batchBytes = 0;
        worker.runSlicesOnLoop(() -> readSlice(reader.getIndex(version), nodes), () -> {
            nodes.forEach(this::addNode);
            nodes.forEach(onNode);
            readAll(onNode, onSummary, next);
        });
    }

    long getDigest() {
        return digest;
    }

    private boolean readSlice(LabelIndex index, List<LabeledNode> nodes) {
        if (position != null) {
            Slice<LabeledNode> slice = index.listNodes(version, position, NODES_PER_SLICE);
            nodes.addAll(slice.items());
            slice.items().forEach(node -> batchBytes += NODE_OVERHEAD_BYTES + node.key().length);
            position = slice.nextPosition();
        }
        return position != null && batchBytes < worker.getBufferBytes();
    }

    private void addNode(LabeledNode node) {
        addToDigest(partitioner.hashKey(node.key()), node.label(), node.banned() ? 1 : 0);
        if (Labels.getHomeShard(node.label()) == worker.getShardId()) {
            int homeIndex = Labels.getHomeIndex(node.label());
            long bits = homeLabelBits.get(homeIndex / Long.SIZE);
            if ((bits & 1L << homeIndex) == 0) {
                homeLabelBits.set(homeIndex / Long.SIZE, bits | 1L << homeIndex);
                homeLabels.append(node.label());
            }
        }
    }

    private void readSummaries(BiConsumer<Long, Summary> onSummary, Runnable next) {
        reader.readLabels(
                homeLabels.getLength(),
                homeLabels::get,
                version,
                (index, label) -> Optional.ofNullable(index.findSummary(label, version)),
                (labelIndex, stored) -> {
                    if (stored.orElse(null) instanceof Summary summary) {
                        addToDigest(homeLabels.get(labelIndex), summary.size(), summary.bannedCount());
                        onSummary.accept(homeLabels.get(labelIndex), summary);
                    }
                },
                next);
    }

    private void addToDigest(long first, long second, long third) {
        digest += HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second) + third);
    }
}
