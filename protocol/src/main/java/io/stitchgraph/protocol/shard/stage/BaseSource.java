package io.stitchgraph.protocol.shard.stage;

import io.stitchgraph.protocol.message.StageRequest;
import java.util.List;

/** What labels need in order to move to the base of a retention. */
public interface BaseSource {
    /** Returns the last retention whose base {@link #getChunks} has. */
    StageRequest.CommitRetention getRetention();

    ChunkStore getChunks();

    /** Returns the activated stages that {@link #getChunks} still has. */
    List<Long> listCommittedStages();
}
