package io.stitchgraph.protocol.shard.ban;

import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/** The ids of the recent ban writes in one shard's log, so that a retry takes effect once. Owned by the event loop. */
public final class BanFence {
    static final int MAX_REMEMBERED_WRITES = 65_536;

    private final Set<Long> pendingWriteIds = new HashSet<>();
    /** In version order. */
    private final LinkedHashMap<Long, Long> versionsByWriteId = new LinkedHashMap<>();
    /** Every write with a later version is remembered. */
    private long floorVersion;

    private long lastVersion;

    public BanFence(long floorVersion) {
        this.floorVersion = floorVersion;
        this.lastVersion = floorVersion;
    }

    public long getLastVersion() {
        return lastVersion;
    }

    /** Returns true if the log has a ban write without an assignment. */
    public boolean hasPendingWrites() {
        return !pendingWriteIds.isEmpty();
    }

    public boolean isPending(long writeId) {
        return pendingWriteIds.contains(writeId);
    }

    public void addPending(long writeId) {
        pendingWriteIds.add(writeId);
    }

    public void removePending(long writeId) {
        pendingWriteIds.remove(writeId);
    }

    public void addVersioned(long writeId, long version) {
        lastVersion = version;
        versionsByWriteId.put(writeId, version);
        if (versionsByWriteId.size() > MAX_REMEMBERED_WRITES) {
            floorVersion = versionsByWriteId.pollFirstEntry().getValue();
        }
    }

    /** Returns true if no earlier attempt of write is pending or has taken effect, and otherwise answers caller. */
    public boolean admitWrite(BanGroupRequest write, Caller caller) {
        Long version = versionsByWriteId.get(write.writeId());
        if (version != null) {
            caller.sendResult(version, Bytes.EMPTY);
        } else if (pendingWriteIds.contains(write.writeId())) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (write.firstResolvedVersion() < floorVersion) {
            caller.sendStatus(CallResponse.Status.OUTCOME_UNKNOWN, 0);
        } else {
            return true;
        }
        return false;
    }
}
