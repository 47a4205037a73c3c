package io.stitchgraph.protocol;

import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.storage.DeltaHistory;

/**
 * Binds the files of release 0.3.0 to their cluster, server and group, at the first start on a data directory. The file
 * {@code bound} then marks the directory, so that an unbound file which appears later is not adopted.
 */
final class DataUpgrade {
    private static final String MARKER_FILE = "bound";
    private static final int FORMAT_VERSION = 1;

    private DataUpgrade() {}

    /** Blocks. Each step is atomic and leaves bound files as they are, so a crash only repeats the upgrade. */
    static void bindFiles(Platform platform, int serverId, Placement foundingPlacement) {
        Directory dataDirectory = platform.dataDirectory();
        if (dataDirectory.listNames().contains(MARKER_FILE)) {
            return;
        }
        // This comes first: 0.3.0 refuses the new placement before it opens, and would discard, any other file.
        new PlacementFile(platform, serverId).bindFile(foundingPlacement);
        ReplicationHost.bindFiles(platform, serverId);
        Directory histories = dataDirectory.openDirectory(LocalReplicas.HISTORY_DIRECTORY);
        for (int shardId = 0; shardId < foundingPlacement.shards().size(); shardId++) {
            if (histories.listNames().contains(Integer.toString(shardId))) {
                DeltaHistory.bindFile(
                        histories.openDirectory(Integer.toString(shardId)),
                        FileBinding.computeForShard(platform, shardId));
            }
        }
        CheckedFiles.writeFile(dataDirectory, MARKER_FILE, FORMAT_VERSION, new byte[0]);
    }
}
