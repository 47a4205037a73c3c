package io.stitchgraph.protocol.shard.label;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReplicaMessage.CorrectedHashes;
import io.stitchgraph.storage.history.DeltaHistory.CorrectedBlock;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Recovers deltas that inverted bits have cost every replica. A batch's checksum locates such a bit, but is then too
 * weak to prove the result. So the replicas exchange hashes of their corrected blocks, and each stores those on which a
 * peer agrees. They then fetch them from each other as usual. Owned by the event loop.
 */
public final class HistoryCorrection {
    private static final long SEND_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ServerContext context;
    private final int shardId;
    private final LabelStore labels;
    private final CoalescingTask sendTask;
    private boolean isStoring;

    HistoryCorrection(ServerContext context, int shardId, LabelStore labels) {
        this.context = context;
        this.shardId = shardId;
        this.labels = labels;
        sendTask = new CoalescingTask(context, this::sendHashes);
    }

    void scheduleHashes() {
        if (!labels.getCorrectedBlocks().isEmpty()) {
            sendTask.runWithin(SEND_PERIOD_NANOS);
        }
    }

    public void handleHashes(CorrectedHashes message) {
        if (!isStoring && !labels.getCorrectedBlocks().isEmpty()) {
            isStoring = true;
            Set<Long> peerHashes = Set.copyOf(message.hashes());
            labels.useHistory(
                    history -> {
                        history.storeCorrectedBlocks(corrected -> peerHashes.contains(computeHash(corrected)));
                        return true;
                    },
                    _ -> isStoring = false);
        }
    }

    private void sendHashes() {
        var message = new CorrectedHashes(
                shardId,
                labels.getCorrectedBlocks().stream()
                        .map(HistoryCorrection::computeHash)
                        .toList());
        for (int serverId : context.view().getHosts(shardId)) {
            if (serverId != context.serverId() && !message.hashes().isEmpty()) {
                context.send(serverId, message);
            }
        }
        scheduleHashes();
    }

    private static long computeHash(CorrectedBlock corrected) {
        return Hashing.komihash5_0()
                .hashStream()
                .putLong(corrected.previousVersion())
                .putLong(corrected.block().version())
                .putByteArray(corrected.block().deltas())
                .getAsLong();
    }
}
