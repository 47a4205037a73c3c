package io.stitchgraph.protocol.shard.mirror;

import io.stitchgraph.protocol.message.StageRequest.CommitRetention;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.stage.BaseSource;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import java.util.List;

/** The last retention that a mirror has heard of, and how much of its base the mirror has. Owned by the event loop. */
final class MirrorBase implements BaseSource {
    private final LabelStore labels;
    private final ChunkStore chunks;
    private CommitRetention retention = CommitRetention.NONE;

    MirrorBase(LabelStore labels, ChunkStore chunks) {
        this.labels = labels;
        this.chunks = chunks;
    }

    /** Ignores the older retention of a replica that lags. */
    void offerRetention(CommitRetention offered) {
        if (offered.oldestVersion() > retention.oldestVersion()) {
            retention = offered;
        }
    }

    long getBaseId() {
        return retention.baseId();
    }

    boolean isInstalled() {
        return labels.isLoaded() && labels.getBase().version() >= retention.baseVersion();
    }

    boolean needsChunks() {
        return labels.isLoaded() && !isInstalled() && chunks.getChunkCount(retention.baseId()) < retention.chunkCount();
    }

    @Override
    public CommitRetention getRetention() {
        return needsChunks() ? CommitRetention.NONE : retention;
    }

    @Override
    public ChunkStore getChunks() {
        return chunks;
    }

    /** A mirror keeps their chunks only in its history. If those are damaged, it starts empty. */
    @Override
    public List<Long> listCommittedStages() {
        return List.of();
    }
}
