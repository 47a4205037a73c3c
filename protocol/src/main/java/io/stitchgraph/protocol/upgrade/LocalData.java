package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.host.ReplicationHost;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the migration reads of this server. Called on the event loop. */
public interface LocalData {
    ReplicationHost getHost();

    @Nullable
    RootReplica getRoot();

    Map<Integer, ShardReplica> getShards();

    /** Returns the newest placement and the recovery epochs. */
    Announcement createAnnouncement();

    /** Returns true once the root's committed entries are applied and the labels are loaded. */
    boolean hasLoadedVersions();

    /** Returns true if the disk is known to hold nothing from any history of the cluster. */
    boolean hasNoData();
}
