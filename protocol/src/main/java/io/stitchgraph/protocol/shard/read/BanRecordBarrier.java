package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.shipping.EdgeReadBarrier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds a read of one key's ban notes until this replica has stored those of its version. They reach the store with
 * their assignment, after the labels. Unlike a read of edges, it normally needs no other shard and no wait. Owned by the
 * event loop.
 */
public final class BanRecordBarrier {
    private static final int MAX_WAITERS = 1024;

    private record Waiter(byte[] key, long cutIndex, Runnable task) {}

    private final ShardLog log;
    private final EdgeReadBarrier edgeBarrier;
    private final Runnable logAssignments;
    private final SequencedMap<Caller, Waiter> waiters = new LinkedHashMap<>();

    // The shard's entries up to cutIndex have every write of lastVersion.
    private long lastVersion;
    private long cutIndex;

    /** logAssignments makes this replica, if it leads, log its assignments without delay. */
    public BanRecordBarrier(ShardLog log, EdgeReadBarrier edgeBarrier, Runnable logAssignments) {
        this.log = log;
        this.edgeBarrier = edgeBarrier;
        this.logAssignments = logAssignments;
    }

    public void handleUpdate(ShardUpdate update) {
        if (update.version() > lastVersion && update.cutIndex() != ShardUpdate.UNKNOWN_CUT) {
            lastVersion = update.version();
            cutIndex = update.cutIndex();
        }
    }

    public void handleLogProgress() {
        if (!waiters.isEmpty()) {
            List<Runnable> tasks = new ArrayList<>();
            waiters.values()
                    .removeIf(
                            waiter -> log.hasAssignedBans(waiter.key(), waiter.cutIndex()) && tasks.add(waiter.task()));
            tasks.forEach(Runnable::run);
        }
    }

    /** Runs task once the store has the notes of key up to version, or never: the caller's gateway asks again. */
    void runWhenStored(Caller caller, byte[] key, long version, Runnable task) {
        if (version > lastVersion || version <= edgeBarrier.getEdgeVersion()) {
            edgeBarrier.runWhenStored(caller, version, task);
        } else if (log.hasAssignedBans(key, cutIndex)) {
            task.run();
        } else {
            waiters.putIfAbsent(caller, new Waiter(key, cutIndex, task));
            if (waiters.size() > MAX_WAITERS) {
                waiters.pollFirstEntry();
            }
            logAssignments.run();
        }
    }
}
