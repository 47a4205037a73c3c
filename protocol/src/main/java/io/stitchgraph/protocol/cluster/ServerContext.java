package io.stitchgraph.protocol.cluster;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.replication.Timeouts;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The settings of a server, and the services that all of its roles use. State that only one role needs belongs in that
 * role's package. Each event loop has its own, and owns it.
 *
 * @param loopIndex 0 for the protocol loop, and above that for a loop that has only a gateway for checks
 * @param gatewayCount the gateways that share the server's limits on checks with this loop's
 */
public record ServerContext(
        int serverId,
        Platform platform,
        ClusterSettings settings,
        Partitioner partitioner,
        Messenger messenger,
        ClusterView view,
        long[] counters,
        int loopIndex,
        int gatewayCount) {
    private static final int MIN_STAGE_ENTRY_BYTES = 128 << 10;

    private static final int STAGE_ENTRIES_PER_QUEUE = 64;

    /** A stage queue may take this fraction of what the shard's writes may, so that many loaders rarely fill it. */
    private static final int STAGE_QUEUE_DIVISOR = 4;

    /** Payments and small bans do not ask for the disk's space. */
    private static final int MAX_UNCHECKED_LOG_BYTES = 32 << 10;

    /** The stage queues of all shards of a server take at most this fraction of the heap, and one more record each. */
    private static final int STAGE_HEAP_DIVISOR = 16;

    /** One millisecond. All durations in the protocol are in nanoseconds. */
    public static final long MILLISECOND = 1_000_000;

    /** A power of two. */
    public static final int MAX_LOOP_COUNT = 32;

    /** Creates the context of the protocol loop. */
    public ServerContext(
            int serverId,
            Platform platform,
            ClusterSettings settings,
            Partitioner partitioner,
            Messenger messenger,
            ClusterView view,
            long[] counters) {
        this(serverId, platform, settings, partitioner, messenger, view, counters, 0, 1);
    }

    /** Returns the loop that has started the call with callId. */
    public static int getLoopIndex(long callId) {
        return (int) callId & (MAX_LOOP_COUNT - 1);
    }

    /** Returns the id of this loop's call with callNumber. */
    public long createCallId(long callNumber) {
        return callNumber * MAX_LOOP_COUNT + loopIndex;
    }

    /** See {@link io.stitchgraph.platform.Knobs#getValue}. */
    public int getKnob(String name, int minValue, int defaultValue) {
        return platform.knobs().getValue(name, minValue, defaultValue);
    }

    public long getNanoTime() {
        return platform.loop().getNanoTime();
    }

    public Timeouts getTimeouts() {
        return view.getTimeouts();
    }

    public DiskHealth measureDiskHealth() {
        return DiskHealth.classifyCallAge(platform.dataDirectory().measureOldestCallNanos());
    }

    /**
     * Returns whether a leader may log byteCount bytes. A write that was admitted before the disk became full is logged up to four
     * times, and must not use the part of the reserve that elections need, because one waiting batch blocks the log of all groups.
     */
    public boolean hasLogSpace(int byteCount) {
        return byteCount <= MAX_UNCHECKED_LOG_BYTES
                || byteCount <= platform.dataDirectory().getSpace().freeBytes();
    }

    /** Returns the bound on each queue of a replica. */
    public long getMaxQueueBytes() {
        return platform.memory().getBudget().getReplicaQueueBytes();
    }

    /** Returns the bound on the stage records that wait at a shard's leader. */
    public long getStageQueueBytes() {
        return Math.min(
                getMaxQueueBytes() / STAGE_QUEUE_DIVISOR,
                platform.memory().getMaxHeapBytes()
                        / STAGE_HEAP_DIVISOR
                        / Math.max(1, view.getLocalShardIds().size()));
    }

    /**
     * Returns the size of a full stage entry. A payment may wait for one, so it is small while the cluster serves checks.
     * A larger one shares its syncs and round trips among more records: up to 1 MiB.
     */
    public int getStageEntryBytes() {
        return view.hasChecks()
                ? MIN_STAGE_ENTRY_BYTES
                : (int) Math.max(MIN_STAGE_ENTRY_BYTES, getMaxQueueBytes() / STAGE_ENTRIES_PER_QUEUE);
    }

    public void send(int destinationId, Message message) {
        messenger.send(destinationId, message);
    }

    public void sendToAllServers(Message message) {
        view.getPlacement().servers().forEach(server -> send(server.id(), message));
    }

    public void addCount(Counter counter, long count) {
        counters[counter.ordinal()] += count;
    }

    /** Runs work on worker, and then passes its result to onDone on the loop. */
    public <T> void runOnWorker(Executor worker, Supplier<T> work, Consumer<T> onDone) {
        worker.execute(() -> {
            T result = work.get();
            platform.loop().execute(() -> onDone.accept(result));
        });
    }
}
