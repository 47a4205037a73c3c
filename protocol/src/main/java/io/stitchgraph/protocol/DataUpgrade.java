package io.stitchgraph.protocol;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.upgrade.MinVersionStore;
import io.stitchgraph.protocol.upgrade.StampStore;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import java.util.function.Predicate;

/**
 * Prepares a data directory at its first start. A new one gets its stamp before any other entry, and an old one is closed to the
 * release that wrote it. The files of release 0.3.0 are bound to their cluster, server and group. The file
 * {@code bound} then marks the directory, so that an unbound file which appears later is not adopted.
 */
final class DataUpgrade {
    private static final String MARKER_FILE = "bound";
    private static final int FORMAT_VERSION = 1;

    private DataUpgrade() {}

    /** Blocks. Each step is atomic and leaves bound files as they are, so a crash only repeats the upgrade. */
    static void prepareDirectory(
            Platform platform, ClusterSettings settings, int serverId, Placement foundingPlacement) {
        Directory dataDirectory = platform.dataDirectory();
        var stamps = new StampStore(dataDirectory);
        if (dataDirectory.listNames().isEmpty()) {
            stamps.writeStamp(Messenger.FOUNDING_STAMP);
        }
        // This refuses a directory of a later release before any file is opened.
        new MinVersionStore(dataDirectory).openRange(ClusterVersionRange.SUPPORTED);
        stamps.repairStamp();
        if (!dataDirectory.listNames().contains(MARKER_FILE)) {
            bindFiles(platform, settings, serverId, foundingPlacement);
        } else if (stamps.readStamp() == Messenger.NO_STAMP) {
            new PlacementFile(platform, serverId).upgradeFile();
            ReplicationHost.deleteArchives(platform);
        }
    }

    private static void bindFiles(
            Platform platform, ClusterSettings settings, int serverId, Placement foundingPlacement) {
        Directory dataDirectory = platform.dataDirectory();
        // This comes first: 0.3.0 refuses the new placement before it opens, and would discard, any other file.
        new PlacementFile(platform, serverId).bindFile(foundingPlacement);
        ReplicationHost.bindFiles(platform, serverId);
        var partitioner = new Partitioner(settings.hashSeed(), settings.shardCount());
        Directory histories = dataDirectory.openDirectory(LocalReplicas.HISTORY_DIRECTORY);
        for (int shardId = 0; shardId < foundingPlacement.shards().size(); shardId++) {
            if (histories.listNames().contains(Integer.toString(shardId))) {
                DeltaHistory.bindFile(
                        histories.openDirectory(Integer.toString(shardId)),
                        FileBinding.computeForShard(platform, shardId),
                        createShardFilter(partitioner, shardId));
            }
        }
        CheckedFiles.writeFile(dataDirectory, MARKER_FILE, FORMAT_VERSION, new byte[0]);
    }

    /**
     * Accepts the blocks whose keys hash to shardId and whose summaries have their home there. That tells a history
     * from one of another shard, and from one of a cluster with another hash seed.
     */
    static Predicate<DeltaBlock> createShardFilter(Partitioner partitioner, int shardId) {
        var batch = new DeltaBatch(partitioner.getShardCount());
        return block -> {
            var reader = new ByteReader(block.deltas());
            batch.beginVersion();
            try {
                while (reader.hasRemaining()) {
                    int count = batch.readRecords(reader);
                    for (int index = 0; index < count; index++) {
                        int ownerId = switch (batch.kinds[index]) {
                            case DeltaWriter.NODE, DeltaBatch.BAN_CHANGE ->
                                partitioner.getShard(partitioner.hashKey(
                                        reader.getArray(), batch.offsets[index], batch.lengths[index]));
                            case DeltaWriter.SUMMARY -> Labels.getHomeShard(batch.labels[index]);
                            default -> shardId;
                        };
                        if (ownerId != shardId) {
                            return false;
                        }
                    }
                }
                return true;
            } catch (CorruptDataException _) {
                return false;
            }
        };
    }
}
