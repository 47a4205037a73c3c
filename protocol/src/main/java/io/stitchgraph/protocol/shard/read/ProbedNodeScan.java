package io.stitchgraph.protocol.shard.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.block.BlockProbe;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists the nodes of one slice of a shard that a {@link BlockProbe} accepts, in short steps between checks. Owned by the event loop. */
final class ProbedNodeScan {
    private static final int STEP_NODE_COUNT = 1024;
    private static final int MAX_STEP_COUNT = 256;
    private static final long STEP_PAUSE_NANOS = MILLISECOND / 2;

    private final ServerContext context;
    private final Supplier<@Nullable LabelIndex> labels;
    private final GroupRequest.Scan scan;
    private final Consumer<@Nullable Slice<byte[]>> callback;
    private final BlockHasher hasher = new BlockHasher();
    private final List<byte[]> keys = new ArrayList<>();
    private final int stepNodeCount;
    private int remainingStepCount;

    /** labels gives the index, or null if it can no longer be read at the scan's version. callback then receives null. */
    ProbedNodeScan(
            ServerContext context,
            Supplier<@Nullable LabelIndex> labels,
            GroupRequest.Scan scan,
            Consumer<@Nullable Slice<byte[]>> callback) {
        this.context = context;
        this.labels = labels;
        this.scan = scan;
        this.callback = callback;
        stepNodeCount = context.platform().knobs().getValue("probeStepNodeCount", 1, STEP_NODE_COUNT);
        remainingStepCount = context.platform().knobs().getValue("probeStepCount", 1, MAX_STEP_COUNT);
    }

    void start() {
        var reader = new ByteReader(scan.position());
        runStep(BlockProbe.decode(reader), reader.readBytes());
    }

    private void runStep(BlockProbe probe, byte[] position) {
        LabelIndex index = labels.get();
        if (index == null) {
            callback.accept(null);
            return;
        }
        Slice<LabeledNode> nodes = index.listNodes(scan.getAfterVersion(), scan.version(), position, stepNodeCount);
        nodes.items().stream()
                .map(LabeledNode::key)
                .filter(key -> probe.mayContainKey(key, hasher))
                .forEach(keys::add);
        byte[] nextPosition = nodes.nextPosition();
        if (nextPosition == null || !keys.isEmpty() || --remainingStepCount == 0) {
            callback.accept(new Slice<>(keys, nextPosition));
        } else {
            context.platform().loop().schedule(STEP_PAUSE_NANOS, () -> runStep(probe, nextPosition));
        }
    }
}
