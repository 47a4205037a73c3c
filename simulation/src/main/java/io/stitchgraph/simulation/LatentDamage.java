package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawElement;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Damages files without telling their server, and tracks the disk that may still hold such damage. A disk counts as
 * intact again once its server has scrubbed it and reports no unrepaired file. Damage that the scrubber misses therefore
 * accumulates on several disks.
 */
final class LatentDamage {
    private static final Logger LOGGER = LoggerFactory.getLogger(LatentDamage.class);
    private static final int NO_SERVER = -1;
    private static final String CHECKPOINT_PREFIX = "raft/checkpoints/";
    private static final Pattern REFUSAL =
            Pattern.compile("file (raft/log-\\S+) in the data directory belongs to another cluster or server");

    /** A misplaced file comes from the same kind, so that its own checksums and format fit. */
    private static final List<String> FILE_KINDS = List.of(
            "placement",
            "history/.*/deltas",
            "history/.*/snapshot",
            "raft/log-.*",
            "raft/archive/group-[0-9-]+",
            CHECKPOINT_PREFIX + ".*/manifest",
            CHECKPOINT_PREFIX + ".*/root",
            CHECKPOINT_PREFIX + ".*/stitcher.*",
            CHECKPOINT_PREFIX + ".*/shard",
            CHECKPOINT_PREFIX + ".*/(edges|bans)",
            CHECKPOINT_PREFIX + ".*/shared-backlog-.*",
            "(raft/checkpoints|history)/.*/shared-labels-.*",
            CHECKPOINT_PREFIX + ".*/shared-\\p{XDigit}+-.*");

    private final GraphCluster cluster;
    private final SplittableRandom random;
    private final Set<Integer> everDamagedIds = new HashSet<>();
    private final Map<Integer, String> refusedPaths = new HashMap<>();
    private int damagedServerId = NO_SERVER;
    private GraphCluster.@Nullable Incarnation observedProcess;
    private long observedPassCount;

    LatentDamage(GraphCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Returns the server whose disk may hold latent damage, or an id that no server has. */
    int getDamagedServerId() {
        return damagedServerId;
    }

    boolean isRepaired() {
        return !cluster.getServerIds().contains(damagedServerId);
    }

    void markDamaged(int serverId) {
        everDamagedIds.add(serverId);
        damagedServerId = serverId;
        observedProcess = null;
    }

    /** An earlier state of a disk may bring back damage that has been repaired. */
    void handleOldDisk(int serverId) {
        if (everDamagedIds.contains(serverId)) {
            markDamaged(serverId);
        }
    }

    void flipBit(int serverId) {
        List<String> paths = listSealedPaths(serverId, drawElement(random, FILE_KINDS));
        LOGGER.info("flipped a bit in {}", prepareDisk(serverId).flipRandomBit(paths::contains));
    }

    /** Overwrites a file with another one of its kind, from any server. */
    void misplaceFile(int serverId) {
        String kind = drawElement(random, FILE_KINDS);
        int sourceId = drawElement(random, cluster.getServerIds());
        List<String> targetPaths = listSealedPaths(serverId, kind);
        List<String> sourcePaths = listSealedPaths(sourceId, kind);
        if (!targetPaths.isEmpty() && !sourcePaths.isEmpty()) {
            String targetPath = drawElement(random, targetPaths);
            String sourcePath = drawElement(random, sourcePaths);
            LOGGER.info("overwriting {} with {} of serverId={}", targetPath, sourcePath, sourceId);
            byte[] content = new DiskEditor(cluster.getServer(sourceId).getDisk()).readFile(sourcePath);
            new DiskEditor(prepareDisk(serverId)).writeFile(targetPath, content);
        }
    }

    /** Returns true if failure is a server's refusal to start with a file that was misplaced on its disk. */
    boolean acceptRefusal(int serverId, Throwable failure) {
        Matcher matcher = REFUSAL.matcher(String.valueOf(failure.getMessage()));
        boolean isRefusal = everDamagedIds.contains(serverId) && matcher.find();
        if (isRefusal) {
            refusedPaths.put(serverId, matcher.group(1));
        }
        return isRefusal;
    }

    /** Does what the refusal has told the operator to do. */
    void removeRefusedFile(int serverId) {
        String path = refusedPaths.remove(serverId);
        if (path != null) {
            SimulatedDisk disk = cluster.getServer(serverId).getDisk();
            disk.clearFaults();
            new DiskEditor(disk).deleteFile(path);
        }
    }

    /** Waits for two passes of one process, because the first may have begun before the damage. */
    void observeRepair() {
        ServerStatus status =
                isRepaired() ? null : cluster.findStatus(damagedServerId).orElse(null);
        if (status == null) {
            return;
        }
        long passCount = status.counters().getOrDefault("scrub_passes", 0L);
        if (!cluster.getIncarnation(damagedServerId).equals(observedProcess)) {
            observedProcess = cluster.getIncarnation(damagedServerId);
            observedPassCount = passCount;
        } else if (passCount >= observedPassCount + 2
                && status.ready()
                && status.gauges().getOrDefault("unrepaired_files", 0L) == 0) {
            LOGGER.info("serverId={} has no damage left", damagedServerId);
            damagedServerId = NO_SERVER;
        }
    }

    /** Cancels the disk's other faults, which would otherwise hit the edit. */
    private SimulatedDisk prepareDisk(int serverId) {
        markDamaged(serverId);
        SimulatedDisk disk = cluster.getServer(serverId).getDisk();
        disk.clearFaults();
        return disk;
    }

    /** Leaves out the checkpoints that are still being written. */
    private List<String> listSealedPaths(int serverId, String kind) {
        Set<String> paths = cluster.getServer(serverId).getDisk().getFileSizes().keySet();
        return paths.stream()
                .filter(path -> path.matches(kind))
                .filter(path -> !path.startsWith(CHECKPOINT_PREFIX)
                        || paths.contains(path.substring(0, path.lastIndexOf('/')) + "/manifest"))
                .toList();
    }
}
