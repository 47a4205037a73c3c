package io.stitchgraph.protocol.shard.leader;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.protocol.api.RequestOrigin;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.shard.ban.BanFence;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * The connections that made a leader's recent ban decisions. A request's predecessors on its connection are older than it,
 * however late they took effect, so a delayed request may override them. A decision without an entry counts as another
 * connection's. Owned by the event loop.
 */
final class BanOriginCache {
    /** The heap that an entry takes besides the bytes of its key. */
    private static final int ENTRY_OVERHEAD_BYTES = 224;

    private record DecisionKey(ByteBuffer key, boolean banned) {
        long countBytes() {
            return ENTRY_OVERHEAD_BYTES + (long) key.capacity();
        }
    }

    /** Each decision after baseVersion, up to that of writeId, is from origin or one of its predecessors. */
    private record Entry(RequestOrigin origin, long writeId, long baseVersion) {}

    private final BanFence fence;
    private final long maxBytes;
    /** Oldest first. */
    private final LinkedHashMap<DecisionKey, Entry> entries = new LinkedHashMap<>();

    private long byteCount;

    BanOriginCache(BanFence fence, long maxBytes) {
        this.fence = fence;
        this.maxBytes = maxBytes;
    }

    /** Returns a version after which only predecessors of origin have requested banned for key, whose record is stored. */
    long findBaseVersion(RequestOrigin origin, ByteBuffer key, boolean banned, BanDecision stored) {
        long lastVersion = stored.getVersion(banned);
        Entry entry = entries.get(new DecisionKey(key, banned));
        return entry != null && entry.origin().isPredecessorOf(origin) && fence.hasVersion(entry.writeId(), lastVersion)
                ? entry.baseVersion()
                : lastVersion;
    }

    /** Records that write is the next decision for key after stored. */
    void addDecision(BanGroupRequest write, ByteBuffer key, BanDecision stored) {
        long baseVersion = findBaseVersion(write.origin(), key, write.banned(), stored);
        removeDecision(key, write.banned());
        var decisionKey = new DecisionKey(key, write.banned());
        entries.put(decisionKey, new Entry(write.origin(), write.writeId(), baseVersion));
        byteCount += decisionKey.countBytes();
        while (byteCount > maxBytes) {
            byteCount -= entries.pollFirstEntry().getKey().countBytes();
        }
    }

    /** Must be called when a second request shares the version of the last decision for key and banned. */
    void removeDecision(ByteBuffer key, boolean banned) {
        var decisionKey = new DecisionKey(key, banned);
        if (entries.remove(decisionKey) != null) {
            byteCount -= decisionKey.countBytes();
        }
    }
}
