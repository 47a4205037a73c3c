package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.VersionMarkers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that recent searches have found above their maxDegree. A degree only grows until a removal takes one of the
 * node's edges, so later searches need not read those nodes, which are both the most often visited and the slowest to read.
 * Owned by the event loop.
 */
final class HubCache {
    /** The memory of an entry besides its key. */
    private static final int ENTRY_BYTES = 96;

    /** key has at least minDegree edges at version. */
    private record Hub(byte[] key, long minDegree, long version) {}

    private final Services gateway;
    private final EdgeVersions versions;
    private final long maxBytes;
    /** By the key's hash, oldest first. Reordering on each hit would cost more than reading an evicted hub again. */
    private final Long2ObjectLinkedOpenHashMap<Hub> hubs = new Long2ObjectLinkedOpenHashMap<>();

    private long byteCount;
    private long removalVersion;

    /** The newest version whose last removal is known to be removalVersion. */
    private long knownVersion;

    /** No removal up to this version has taken an edge that an entry counts. */
    private long checkedVersion;

    private @Nullable ReducedNodeRead removalRead;
    private boolean hasHitSinceRemoval;

    HubCache(Services gateway, EdgeVersions versions, long maxBytes) {
        this.gateway = gateway;
        this.versions = versions;
        this.maxBytes = maxBytes;
    }

    /** Drops the entries that a new removal may invalidate, which include the key of each erased node. */
    void handleMarkers(VersionMarkers markers) {
        if (markers.lastRemovalVersion() > removalVersion) {
            removalVersion = markers.lastRemovalVersion();
            if (removalRead != null) {
                removalRead.cancel();
                dropHubs(null);
            } else if (hasHitSinceRemoval
                    && gateway.context().view().getClusterVersion() >= ClusterVersionRange.RELEASE_070) {
                removalRead =
                        new ReducedNodeRead(gateway.context(), gateway.dispatcher(), removalVersion, this::dropHubs);
                removalRead.start(knownVersion);
            } else {
                dropHubs(null);
            }
            hasHitSinceRemoval = false;
        }
        knownVersion = Math.max(knownVersion, markers.version());
    }

    /** Returns true only if key has more than maxDegree edges at version. */
    boolean containsHub(byte[] key, long keyHash, long maxDegree, long version) {
        Hub hub = hubs.get(keyHash);
        boolean isHit = hub != null
                && hub.minDegree() > maxDegree
                && Arrays.equals(hub.key(), key)
                && versions.keepsEdges(Math.max(hub.version(), checkedVersion), version)
                && (hub.version() >= checkedVersion
                        || !gateway.metadataBarrier().isSkipped(hub.version()));
        hasHitSinceRemoval |= isHit;
        return isHit;
    }

    void addHub(byte[] key, long keyHash, long minDegree, long version) {
        if (version < removalVersion) {
            return;
        }
        Hub replaced = hubs.putAndMoveToLast(keyHash, new Hub(key, minDegree, version));
        byteCount += key.length + (replaced == null ? ENTRY_BYTES : -replaced.key().length);
        while (byteCount > maxBytes) {
            byteCount -= hubs.removeFirst().key().length + ENTRY_BYTES;
        }
    }

    /** Drops all hubs if keyHashes is null. */
    private void dropHubs(@Nullable LongList keyHashes) {
        removalRead = null;
        checkedVersion = removalVersion;
        if (keyHashes == null) {
            hubs.clear();
            byteCount = 0;
            return;
        }
        keyHashes.forEach(keyHash -> {
            Hub dropped = hubs.remove(keyHash);
            byteCount -= dropped == null ? 0 : dropped.key().length + ENTRY_BYTES;
        });
    }
}
