package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stitcher's rankings. One follows from the root's log alone, and runs short when its components merge. The root's
 * leader then begins another, which gets every later change, and from each shard's {@link RankingScan} the components that have
 * not changed since. Neither a delta nor a checkpoint depends on that one. Single-threaded.
 */
final class ComponentRanking {
    final LargestComponents replicated = new LargestComponents();

    private final BitSet pendingShardIds = new BitSet();
    private @Nullable LargestComponents scanned;
    private @Nullable LargestComponents scanning;
    private long scanStartVersion;

    void addComponent(long label, long size, long bannedCount) {
        replicated.addComponent(label, size, bannedCount);
        if (scanned != null) {
            scanned.addComponent(label, size, bannedCount);
        }
        if (scanning != null) {
            scanning.addComponent(label, size, bannedCount);
        }
    }

    void removeComponent(long label, long size) {
        replicated.removeComponent(label, size);
        if (scanned != null) {
            scanned.removeComponent(label, size);
        }
        if (scanning != null) {
            scanning.removeComponent(label, size);
        }
    }

    /** A switch does not name every component that it adds or changes. */
    void handleSwitch() {
        replicated.recordOmission(Long.MAX_VALUE);
        scanned = null;
        scanning = null;
    }

    List<HeavyUpdate> listProvenRanks() {
        return (scanned != null ? scanned : replicated).listProvenRanks();
    }

    boolean isScanning() {
        return scanning != null;
    }

    void startScan(long version, int shardCount) {
        scanning = new LargestComponents();
        scanStartVersion = version;
        pendingShardIds.set(0, shardCount);
    }

    List<RankingScan.Request> listScanRequests() {
        return pendingShardIds.stream()
                .mapToObj(shardId -> new RankingScan.Request(shardId, scanStartVersion))
                .filter(this::isPending)
                .toList();
    }

    boolean isPending(RankingScan.Request request) {
        return scanning != null && request.startVersion() == scanStartVersion && pendingShardIds.get(request.shardId());
    }

    /** Takes a pending shard's components with their current totals. */
    void addScanResult(int shardId, List<HeavyUpdate> components, long maxOmittedSize) {
        LargestComponents ranking = Objects.requireNonNull(scanning);
        ranking.recordOmission(maxOmittedSize);
        for (HeavyUpdate component : components) {
            ranking.removeComponent(component.label(), component.size());
            ranking.addComponent(component.label(), component.size(), component.bannedCount());
        }
        pendingShardIds.clear(shardId);
        if (pendingShardIds.isEmpty()) {
            scanned = ranking;
            scanning = null;
        }
    }
}
