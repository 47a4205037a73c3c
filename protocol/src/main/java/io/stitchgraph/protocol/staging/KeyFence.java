package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.message.StageRequest;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The key fence of one attempt, seen from its coordinator: writes that name its keys wait until the stage ends. docs/internals/splits.md has
 * the rules. Owned by the event loop.
 */
public final class KeyFence {
    private static final long MAX_GRACE_NANOS = 500 * MILLISECOND;
    private static final long MAX_FIRST_TIMEOUT_NANOS = 30_000 * MILLISECOND;
    private static final int MAX_TIMEOUT_FACTOR = 8;

    /** A plan that must wait for shipping takes about five times as long as an append to every shard. */
    private static final int TIMEOUT_APPEND_COUNT = 10;

    private final ServerContext context;
    private final StageCalls calls;
    private final StagingAttempt attempt;
    private final long stageId;
    private final long graceNanos;
    private final long timeoutNanos;
    private final LongSet keyHashes = new LongLinkedOpenHashSet();
    private int number;

    /** planNanos is the duration of the first plan, and appendNanos that of an append to every shard. */
    KeyFence(
            ServerContext context,
            StageCalls calls,
            StagingAttempt attempt,
            long stageId,
            int attemptNumber,
            long planNanos,
            long appendNanos) {
        this.context = context;
        this.calls = calls;
        this.attempt = attempt;
        this.stageId = stageId;
        graceNanos = Math.min(appendNanos, MAX_GRACE_NANOS);
        timeoutNanos = Math.min(attemptNumber, MAX_TIMEOUT_FACTOR)
                * Math.clamp(
                        2 * planNanos + TIMEOUT_APPEND_COUNT * appendNanos,
                        SwitchPolicy.NORMAL_TIMEOUT_MILLIS * MILLISECOND,
                        MAX_FIRST_TIMEOUT_NANOS);
    }

    /** Returns the number of changes so far, which names the current fence. */
    public int getNumber() {
        return number;
    }

    public boolean containsKeys(List<byte[]> keys) {
        return keys.stream()
                .allMatch(key -> keyHashes.contains(context.partitioner().hashKey(key)));
    }

    /**
     * Passes a version after which no write names one of keys or of the earlier ones. The attempt ends unless the switch or another change of
     * the fence follows within the timeout.
     */
    public void addKeys(List<byte[]> keys, LongConsumer next) {
        keys.forEach(key -> keyHashes.add(context.partitioner().hashKey(key)));
        // The writes that were resolved before the fence have their versions after the grace period, so the enforcement
        // expires few.
        sendKeys(() -> attempt.runLater(graceNanos, () -> enforceFence(next)));
        int timedNumber = number;
        attempt.runLater(timeoutNanos, () -> {
            if (number == timedNumber) {
                attempt.abortSwitch("its keys were fenced for timeoutMillis=%d without a switch"
                        .formatted(timeoutNanos / MILLISECOND));
            }
        });
    }

    /** Passes the newest version. A repeat changes nothing. */
    public void enforceFence(LongConsumer next) {
        calls.changeFence(
                new StageRequest.EnforceFence(stageId), attempt::isClosed, attempt.createCallback(next::accept));
    }

    public void removeKeys(Runnable next) {
        keyHashes.clear();
        sendKeys(next);
    }

    private void sendKeys(Runnable next) {
        List<List<Long>> hashesByShard = Stream.<List<Long>>generate(ArrayList::new)
                .limit(context.settings().shardCount())
                .toList();
        for (long hash : keyHashes.toLongArray()) {
            hashesByShard.get(context.partitioner().getShard(hash)).add(hash);
        }
        calls.changeFence(
                new StageRequest.SetFence(stageId, ++number, hashesByShard),
                attempt::isClosed,
                attempt.createCallback(_ -> next.run()));
    }
}
