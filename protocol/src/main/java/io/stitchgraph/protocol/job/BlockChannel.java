package io.stitchgraph.protocol.job;

import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.protocol.message.JobMessage.BlockId;
import io.stitchgraph.protocol.message.JobMessage.BlockState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one worker's blocks, and their replies, exactly once. The reply is also the acknowledgment. A sender probes
 * for an overdue block, and repeats it only if the receiver lacks it. Owned by the event loop.
 */
final class BlockChannel {
    /** Longer than the coordinator's timeout, so that this one ends only a job with a broken link between workers. */
    private static final int TIMEOUT_TICKS = 50;

    private static final class SentBlock {
        final BlockId id;
        final Bytes records;
        final Consumer<Bytes> onReply;
        boolean isPaced;
        boolean isProbed;
        int silentTicks;

        SentBlock(BlockId id, Bytes records, Consumer<Bytes> onReply) {
            this.id = id;
            this.records = records;
            this.onReply = onReply;
        }
    }

    /** The blocks of one sender whose replies it may still need. */
    private static final class Inbox {
        final TreeMap<Integer, JobMessage.Reply> replies = new TreeMap<>();
        int firstUnanswered;
    }

    private final JobHost host;
    private final WorkerGroup group;
    private final int workerId;
    private final BiConsumer<BlockId, Bytes> onBlock;
    private final SequencedMap<Integer, SentBlock> sentBlocks = new LinkedHashMap<>();
    private final Map<Integer, Inbox> inboxes = new HashMap<>();
    private int nextSequence;
    private long sentBytes;
    private long receivedBytes;

    /** onBlock must lead to {@link #sendReply}. */
    BlockChannel(JobHost host, WorkerGroup group, int workerId, BiConsumer<BlockId, Bytes> onBlock) {
        this.host = host;
        this.group = group;
        this.workerId = workerId;
        this.onBlock = onBlock;
    }

    void sendBlock(int receiverId, Bytes records, Consumer<Bytes> onReply) {
        var block =
                new SentBlock(new BlockId(workerId, receiverId, group.getBarrier(), nextSequence++), records, onReply);
        sentBlocks.put(block.id.sequence(), block);
        sentBytes += records.length();
        transmitBlock(block);
    }

    void sendReply(BlockId id, Bytes bytes) {
        var reply = new JobMessage.Reply(id, BlockState.HANDLED, bytes);
        getInbox(id).replies.put(id.sequence(), reply);
        sentBytes += bytes.length();
        group.sendToWorker(id.senderId(), reply);
    }

    void handleBlock(JobMessage.Block block) {
        BlockId id = block.id();
        Inbox inbox = getInbox(id);
        inbox.firstUnanswered = Math.max(inbox.firstUnanswered, block.firstUnanswered());
        inbox.replies.headMap(inbox.firstUnanswered).clear();
        if (id.step() >= group.getBarrier()
                && id.sequence() >= inbox.firstUnanswered
                && !inbox.replies.containsKey(id.sequence())) {
            inbox.replies.put(id.sequence(), new JobMessage.Reply(id, BlockState.QUEUED, Bytes.EMPTY));
            receivedBytes += block.records().length();
            onBlock.accept(id, block.records());
        }
    }

    void handleProbe(BlockId id) {
        group.sendToWorker(
                id.senderId(),
                getInbox(id)
                        .replies
                        .getOrDefault(id.sequence(), new JobMessage.Reply(id, BlockState.MISSING, Bytes.EMPTY)));
    }

    void handleReply(JobMessage.Reply reply) {
        @Nullable SentBlock block = sentBlocks.get(reply.id().sequence());
        if (block == null) {
            return;
        }
        block.silentTicks = 0;
        if (reply.state() == BlockState.HANDLED) {
            sentBlocks.remove(reply.id().sequence());
            receivedBytes += reply.reply().length();
            block.onReply.accept(reply.reply());
        } else if (reply.state() == BlockState.MISSING && block.isProbed) {
            transmitBlock(block);
        }
    }

    void handleTick() {
        for (SentBlock block : sentBlocks.values()) {
            if (block.isPaced || ++block.silentTicks == 1) {
                continue;
            }
            if (JobTimeouts.hasExpired(block.silentTicks, TIMEOUT_TICKS, group.getAgeTicks())) {
                int serverId = group.getServerId(block.id.receiverId());
                group.fail(new JobFailure(
                        JobFailure.Cause.UNAVAILABLE,
                        serverId,
                        "server %d cannot reach server %d".formatted(host.getServerId(), serverId)));
                return;
            }
            if (JobTimeouts.isRepeatDue(block.silentTicks, TIMEOUT_TICKS)) {
                block.isProbed = true;
                group.sendToWorker(block.id.receiverId(), new JobMessage.Probe(block.id));
            }
        }
    }

    /** After a barrier, every block of the steps before it has been answered. */
    void discardReplies() {
        inboxes.values()
                .forEach(inbox ->
                        inbox.replies.values().removeIf(reply -> reply.id().step() < group.getBarrier()));
    }

    void close() {
        sentBlocks.clear();
    }

    long getSentBytes() {
        return sentBytes;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    private Inbox getInbox(BlockId id) {
        return inboxes.computeIfAbsent(id.senderId(), _ -> new Inbox());
    }

    private void transmitBlock(SentBlock block) {
        block.isProbed = false;
        block.isPaced = true;
        Runnable send = () -> {
            block.isPaced = false;
            if (sentBlocks.containsKey(block.id.sequence())) {
                group.sendToWorker(
                        block.id.receiverId(),
                        new JobMessage.Block(block.id, sentBlocks.firstEntry().getKey(), block.records));
            }
        };
        if (group.getServerId(block.id.receiverId()) == host.getServerId()) {
            send.run();
        } else {
            host.paceTransfer(block.records.length(), send);
        }
    }
}
