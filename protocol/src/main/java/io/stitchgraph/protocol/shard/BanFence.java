package io.stitchgraph.protocol.shard;

import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The recent ban writes of one shard. The leader admits a ban write only if no other write to one of its keys is
 * pending or newer than the state that the gateway read. So a node's ban state changes at most once in a version, a
 * delayed write cannot undo a later one, and a retry with the same writeId takes effect once. Owned by the event loop.
 */
final class BanFence {
    private static final int MAX_REMEMBERED_KEYS = 65_536;

    private final Set<Long> pendingWriteIds = new HashSet<>();
    private final Set<ByteBuffer> pendingKeys = new HashSet<>();
    private final Map<Long, Long> versionsByWriteId = new HashMap<>();
    private final Map<ByteBuffer, Long> versionsByKey = new HashMap<>();
    private final ArrayDeque<WriteBatch.BanWrite> versionedWrites = new ArrayDeque<>();
    private int rememberedKeyCount;
    /** Every write with a later version is remembered. */
    private long floorVersion;

    private long lastVersion;

    BanFence(long floorVersion) {
        this.floorVersion = floorVersion;
        this.lastVersion = floorVersion;
    }

    long getLastVersion() {
        return lastVersion;
    }

    void addPending(WriteBatch.BanWrite write) {
        pendingWriteIds.add(write.writeId());
        write.keys().forEach(key -> pendingKeys.add(ByteBuffer.wrap(key)));
    }

    void removePending(WriteBatch.BanWrite write) {
        pendingWriteIds.remove(write.writeId());
        write.keys().forEach(key -> pendingKeys.remove(ByteBuffer.wrap(key)));
    }

    void addVersioned(WriteBatch.BanWrite write, long version) {
        lastVersion = version;
        versionsByWriteId.put(write.writeId(), version);
        write.keys().forEach(key -> versionsByKey.put(ByteBuffer.wrap(key), version));
        versionedWrites.addLast(write);
        rememberedKeyCount += write.keys().size();
        while (rememberedKeyCount > MAX_REMEMBERED_KEYS) {
            WriteBatch.BanWrite oldest = versionedWrites.removeFirst();
            long oldestVersion = Objects.requireNonNull(versionsByWriteId.remove(oldest.writeId()));
            oldest.keys().forEach(key -> versionsByKey.remove(ByteBuffer.wrap(key), oldestVersion));
            rememberedKeyCount -= oldest.keys().size();
            floorVersion = oldestVersion;
        }
    }

    /** Returns true if write may be appended, and otherwise answers caller. */
    boolean admitWrite(WriteBatch.BanWrite write, long resolvedVersion, Caller caller) {
        Long version = versionsByWriteId.get(write.writeId());
        if (version != null) {
            caller.sendResult(version, Bytes.EMPTY);
        } else if (pendingWriteIds.contains(write.writeId())) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (write.firstResolvedVersion() < floorVersion) {
            caller.sendStatus(CallResponse.Status.OUTCOME_UNKNOWN, 0);
        } else if (write.keys().stream()
                .map(ByteBuffer::wrap)
                .anyMatch(key -> pendingKeys.contains(key) || versionsByKey.getOrDefault(key, 0L) > resolvedVersion)) {
            caller.sendStatus(CallResponse.Status.RESOLVE_AGAIN, lastVersion);
        } else {
            return true;
        }
        return false;
    }
}
