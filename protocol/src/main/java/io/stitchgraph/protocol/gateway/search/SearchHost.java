package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the searches of all gateways of one server share. Each gateway calls it on its own loop. */
public interface SearchHost {
    /** Returns null unless this server has a replica of shardId that may answer, and has cached neighborhoods. */
    @Nullable
    CachedNeighborhoods findNeighborhoods(int shardId);

    BanFilter getBanFilter();

    /** Runs {@link BanFilter#loadMissingBans} on the protocol loop. */
    void loadMissingBans();

    /** Passes on the counts of the searches that have needed the ball filter. */
    void addBallDemands(List<BallMessage.Demand> demands);
}
