package io.stitchgraph.protocol.shard.leader;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.shard.ban.BanDecisionStore;
import io.stitchgraph.protocol.shard.ban.BanRecords;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Orders the ban writes of a shard's leader for one term, and decides them in rounds. Owned by the event loop.
 *
 * <ul>
 *   <li>A round begins when every earlier ban write has its assignment in the log, so the decisions that it reads are
 *       complete, and its writes get a later version.
 *   <li>Writes share a key in a round only if they ask for the same state and none of them changes it or its note. So
 *       each changes at most once in a version.
 *   <li>No write overtakes an earlier one that has one of its keys.
 *   <li>A write is decided only after its gateway has returned the ticket of its position in
 *       the queue. That proves that the request had not failed when it got that position, so a request that begins
 *       after its failure is decided later.
 *   <li>A copy of a request is no decision for a key that has the request's receipt. Two copies share no round.
 *   <li>The removal of a banned node counts as an unban request, which only the labels have. A write that was resolved
 *       before the last removal expires.
 * </ul>
 */
final class BanQueue {
    private static final int TARGET_ROUND_KEY_COUNT = 16_384;
    /** The heap that a waiter or one of its keys takes besides its bytes. */
    private static final int OVERHEAD_BYTES = 64;
    /** A gateway repeats a call that waits. After this time without a repetition, its request has ended. */
    private static final long SILENCE_TIMEOUT_NANOS = 1000 * MILLISECOND;

    private static final long RETRY_NANOS = 50 * MILLISECOND;

    /** What later writes of a round may do with a key that an earlier one names. */
    private enum Lock {
        BAN,
        UNBAN,
        EXCLUSIVE
    }

    private static final class Waiter {
        final BanGroupRequest write;
        final List<ByteBuffer> keys;
        /** One for each key, or none if the request has no copies. */
        final List<ByteBuffer> receiptKeys;

        final long byteCount;
        Caller caller;
        /** The ticket that the gateway has yet to return, or NO_TICKET. */
        long ticket;

        long lastCallNanos;

        Waiter(BanGroupRequest write, Caller caller, long ticket) {
            this.write = write;
            this.caller = caller;
            this.ticket = ticket;
            keys = write.targets().stream()
                    .map(target -> ByteBuffer.wrap(target.key()))
                    .toList();
            receiptKeys = write.requestHash() == BanGroupRequest.NO_REQUEST_HASH
                    ? List.of()
                    : write.targets().stream()
                            .map(target -> ByteBuffer.wrap(
                                    BanDecisionStore.createReceiptKey(write.requestHash(), target.key())))
                            .toList();
            byteCount = (1L + receiptKeys.size()) * OVERHEAD_BYTES
                    + write.targets().stream()
                            .mapToLong(target -> OVERHEAD_BYTES + target.key().length + target.change().length)
                            .sum();
        }

        boolean isCopy(int index, Map<ByteBuffer, BanDecision> decisions) {
            return !receiptKeys.isEmpty()
                    && decisions
                                    .getOrDefault(receiptKeys.get(index), BanDecision.NONE)
                                    .getVersion(write.banned())
                            > 0;
        }

        boolean needsNote(int index, BanDecision previous, BanRecords records) {
            BanNote current = records.findNote(keys.get(index).array(), Long.MAX_VALUE);
            if (previous.isBanned() != write.banned()) {
                return current != null || !write.note().equals(BanNote.NONE);
            }
            BanNote effective = Objects.requireNonNullElse(current, BanNote.NONE);
            return write.banned()
                    && (write.clearsNote()
                            ? !write.note().hasSameOriginal(effective)
                            : write.note().supersedes(effective));
        }

        boolean isConfirmed() {
            return ticket == BanGroupRequest.NO_TICKET;
        }
    }

    private final ServerContext context;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final BiConsumer<Caller, WriteBatch> appendWrite;
    private final CoalescingTask roundTask;
    /** By writeId, in the order of arrival. */
    private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
    /** The decided writes that the log does not have yet. */
    private final Set<Long> uncommittedWriteIds = new HashSet<>();

    /** By writeId, the attempts that have arrived before the assignment of an earlier one is in the log. */
    private final Map<Long, Runnable> earlyAttempts = new LinkedHashMap<>();

    private long queuedBytes;
    private boolean isReading;
    /** True if a round was to begin during the current read. */
    private boolean isRoundRequested;

    private boolean isClosed;

    /** @param appendWrite logs a decided write, and answers its caller when it has an assignment */
    BanQueue(ServerContext context, ShardLog log, DeltaFollower follower, BiConsumer<Caller, WriteBatch> appendWrite) {
        this.context = context;
        this.log = log;
        this.follower = follower;
        this.appendWrite = appendWrite;
        roundTask = new CoalescingTask(context, this::startRound);
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    boolean containsWrite(long writeId) {
        return waiters.containsKey(writeId);
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the callers that have no answer. */
    List<Caller> close() {
        isClosed = true;
        roundTask.close();
        return waiters.values().stream().map(waiter -> waiter.caller).toList();
    }

    void submitWrite(Caller caller, BanGroupRequest write) {
        Waiter waiter = waiters.get(write.writeId());
        // Each attempt has the targets of the previous one or fewer, and a refusal's indexes refer to its own attempt.
        if (waiter != null && write.targets().size() > waiter.keys.size()) {
            return;
        } else if (waiter != null && write.targets().size() < waiter.keys.size()) {
            removeWaiter(waiter);
            waiter = null;
        }
        boolean isRepeated = waiter != null;
        if (waiter == null) {
            if (uncommittedWriteIds.contains(write.writeId())) {
                caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
                return;
            }
            if (log.getBanFence().isPending(write.writeId())) {
                earlyAttempts.put(write.writeId(), () -> submitWrite(caller, write));
            }
            if (!log.getBanFence().admitWrite(write, caller)) {
                return;
            }
            long ticket = context.platform().random().nextLong() | 1;
            waiter = new Waiter(write, caller, ticket);
            waiters.put(write.writeId(), waiter);
            queuedBytes += waiter.byteCount;
        }
        waiter.lastCallNanos = context.getNanoTime();
        if (waiter.isConfirmed()) {
            if (isRepeated) {
                caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
                return;
            }
        } else if (write.ticket() == waiter.ticket) {
            waiter.ticket = BanGroupRequest.NO_TICKET;
            waiter.caller = caller;
        } else {
            new BanGroupRequest.Refusal(waiter.ticket, List.of()).sendTo(caller);
        }
        roundTask.runSoon();
    }

    /** Called after the log has applied an entry of this leader. */
    void handleCommitted(ShardEntry entry) {
        if (!uncommittedWriteIds.isEmpty()) {
            for (WriteBatch batch : entry.batches()) {
                if (batch.banWrite() != null) {
                    uncommittedWriteIds.remove(batch.banWrite().writeId());
                }
            }
        }
        if (!earlyAttempts.isEmpty()) {
            // The attempt after an expiry would otherwise wait for its gateway's timeout.
            earlyAttempts.keySet().stream()
                    .filter(writeId -> !log.getBanFence().isPending(writeId))
                    .toList()
                    .forEach(writeId -> Objects.requireNonNull(earlyAttempts.remove(writeId))
                            .run());
        }
        if (!waiters.isEmpty()) {
            roundTask.runSoon();
        }
    }

    private void startRound() {
        if (isReading || waiters.isEmpty()) {
            isRoundRequested = isReading;
            return;
        }
        roundTask.runWithin(RETRY_NANOS);
        if (!uncommittedWriteIds.isEmpty() || log.getBanFence().hasPendingWrites()) {
            return;
        }
        long timeoutNanos = context.getTimeouts().extendTimeout(SILENCE_TIMEOUT_NANOS);
        waiters.values().stream()
                .filter(waiter -> context.getNanoTime() - waiter.lastCallNanos > timeoutNanos)
                .toList()
                .forEach(this::removeWaiter);
        List<Waiter> round = new ArrayList<>();
        int keyCount = 0;
        for (Waiter waiter : waiters.values()) {
            round.add(waiter);
            keyCount += 1 + waiter.keys.size() + waiter.receiptKeys.size();
            if (keyCount >= context.getKnob("banRoundKeyCount", 2, TARGET_ROUND_KEY_COUNT)) {
                break;
            }
        }
        if (round.stream().noneMatch(Waiter::isConfirmed)) {
            return;
        }
        List<byte[]> keys = round.stream()
                .flatMap(waiter -> Stream.concat(waiter.keys.stream(), waiter.receiptKeys.stream()))
                .distinct()
                .map(ByteBuffer::array)
                .toList();
        isReading = true;
        log.getBanDecisions().readRecords(keys, records -> {
            isReading = false;
            if (isClosed) {
                return;
            }
            roundTask.runWithin(isRoundRequested ? 0 : RETRY_NANOS);
            isRoundRequested = false;
            if (records != null
                    && addUnrecordedDecisions(keys, records.getDecisions())
                    && addRemovals(round, records.getDecisions())) {
                decideRound(round, records);
            }
        });
    }

    /** Adds the ban changes that precede the decision store. Returns false if the labels do not have them yet. */
    private boolean addUnrecordedDecisions(List<byte[]> keys, Map<ByteBuffer, BanDecision> decisions) {
        long version = log.getLastUnrecordedBanVersion();
        if (version == 0) {
            return true;
        }
        if (!follower.hasApplied(version)) {
            follower.waitForVersion(version, roundTask::runSoon);
            return false;
        }
        LabelIndex labels = follower.getLabels().getIndex(version);
        keys.forEach(key ->
                decisions.merge(ByteBuffer.wrap(key), labels.findLastBanChanges(key, version), BanDecision::mergeWith));
        return true;
    }

    /** Adds the removals of the round's nodes. Returns false if the labels do not have them yet. */
    private boolean addRemovals(List<Waiter> round, Map<ByteBuffer, BanDecision> decisions) {
        long version = round.stream()
                .mapToLong(waiter -> waiter.write.removalVersion())
                .max()
                .orElse(0);
        if (version == 0) {
            return true;
        }
        if (!follower.hasApplied(version)) {
            follower.waitForVersion(version, roundTask::runSoon);
            return false;
        }
        LabelIndex labels = follower.getLabels().getIndex(version);
        round.stream()
                .flatMap(waiter -> waiter.write.targets().stream())
                .map(BanGroupRequest.Target::key)
                .forEach(key -> decisions.merge(
                        ByteBuffer.wrap(key), labels.findLastBanRemoval(key, version), BanDecision::mergeWith));
        return true;
    }

    private void decideRound(List<Waiter> round, BanRecords records) {
        Map<ByteBuffer, BanDecision> decisions = records.getDecisions();
        // A later attempt may have replaced a waiter while the decisions were read.
        round.removeIf(waiter -> !waiter.equals(waiters.get(waiter.write.writeId())));
        Map<ByteBuffer, Lock> locks = new HashMap<>();
        for (Waiter waiter : round) {
            List<BanDecision> previous = waiter.keys.stream()
                    .map(key -> decisions.getOrDefault(key, BanDecision.NONE))
                    .toList();
            boolean banned = waiter.write.banned();
            long basedOnVersion = waiter.write.basedOnVersion().orElse(Long.MAX_VALUE);
            if (basedOnVersion < log.getBanDecisions().getOldestVersion()) {
                // The decisions, receipts and removals since then may be purged.
                removeWaiter(waiter);
                waiter.caller.sendStatus(CallResponse.Status.VERSION_EXPIRED, 0);
                continue;
            }
            List<Integer> skippedIndexes = IntStream.range(0, previous.size())
                    .filter(index -> previous.get(index).getVersion(!banned) > basedOnVersion)
                    .boxed()
                    .toList();
            if (!skippedIndexes.isEmpty()) {
                removeWaiter(waiter);
                new BanGroupRequest.Refusal(BanGroupRequest.NO_TICKET, skippedIndexes).sendTo(waiter.caller);
                continue;
            }
            Lock lock = banned ? Lock.BAN : Lock.UNBAN;
            boolean isAdmitted = waiter.isConfirmed()
                    && waiter.keys.stream().allMatch(key -> locks.getOrDefault(key, lock) == lock)
                    && waiter.receiptKeys.stream().noneMatch(locks::containsKey);
            for (int index = 0; index < previous.size(); index++) {
                boolean isExclusive = !isAdmitted
                        || previous.get(index).isBanned() != banned
                        || waiter.needsNote(index, previous.get(index), records);
                locks.merge(
                        waiter.keys.get(index),
                        isExclusive ? Lock.EXCLUSIVE : lock,
                        (held, added) -> held == added ? held : Lock.EXCLUSIVE);
            }
            if (isAdmitted) {
                waiter.receiptKeys.forEach(key -> locks.put(key, Lock.EXCLUSIVE));
                removeWaiter(waiter);
                uncommittedWriteIds.add(waiter.write.writeId());
                appendWrite.accept(waiter.caller, createBatch(waiter, previous, records));
            }
        }
    }

    private WriteBatch createBatch(Waiter waiter, List<BanDecision> previous, BanRecords records) {
        BanGroupRequest write = waiter.write;
        var changes = new ByteWriter();
        List<byte[]> keys = new ArrayList<>();
        List<WriteBatch.NotedKey> notedKeys = new ArrayList<>();
        for (int index = 0; index < previous.size(); index++) {
            if (waiter.isCopy(index, records.getDecisions())) {
                continue;
            }
            BanGroupRequest.Target target = write.targets().get(index);
            if (previous.get(index).isBanned() != write.banned()) {
                Bytes.wrap(target.change()).appendTo(changes);
            }
            if (waiter.needsNote(index, previous.get(index), records)) {
                notedKeys.add(
                        new WriteBatch.NotedKey(keys.size(), previous.get(index).isBanned() == write.banned()));
            }
            keys.add(target.key());
            if (!waiter.receiptKeys.isEmpty()) {
                keys.add(BanDecisionStore.createReceiptKey(write.requestHash(), target.key()));
            }
        }
        return new WriteBatch(
                // A write that changes nothing rests on the nodes' states too, so it can expire like any other.
                write.resolvedVersion(),
                Bytes.wrap(changes),
                Bytes.EMPTY,
                new WriteBatch.BanWrite(write.writeId(), write.banned(), keys, write.note(), notedKeys));
    }

    private void removeWaiter(Waiter waiter) {
        waiters.remove(waiter.write.writeId());
        queuedBytes -= waiter.byteCount;
    }
}
