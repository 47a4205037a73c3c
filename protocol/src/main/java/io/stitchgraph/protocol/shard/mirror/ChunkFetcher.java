package io.stitchgraph.protocol.shard.mirror;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MirrorMessage;
import io.stitchgraph.protocol.shard.label.FetchLimiter;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the chunks of a stage from a shard's replicas to a mirror, with one fetch in flight. Owned by the event loop. */
final class ChunkFetcher {
    private static final long TIMEOUT_NANOS = 1000 * MILLISECOND;
    private static final long MAX_UNWRITTEN_BYTES = 8 << 20;

    private record Fetch(MirrorMessage.FetchChunks request, int sourceId, long sentNanos) {}

    private final ServerContext context;
    private final int shardId;
    private final ChunkStore chunks;
    private final FetchLimiter limiter;
    private @Nullable Fetch fetch;
    private int sourceIndex;

    ChunkFetcher(ServerContext context, int shardId, ChunkStore chunks, FetchLimiter limiter) {
        this.context = context;
        this.shardId = shardId;
        this.chunks = chunks;
        this.limiter = limiter;
        sourceIndex = context.serverId();
    }

    /** Asks for the next chunks of stageId, unless an earlier fetch is in flight. It must be called again periodically. */
    void fetchChunks(long stageId) {
        long nowNanos = context.getNanoTime();
        if (fetch != null
                && nowNanos - fetch.sentNanos() > context.getTimeouts().extendTimeout(TIMEOUT_NANOS)) {
            limiter.blockSource(fetch.sourceId());
            fetch = null;
            sourceIndex++;
        }
        List<Integer> hostIds = context.view().getHosts(shardId);
        for (int attempt = 0; attempt < hostIds.size(); attempt++) {
            if (fetch != null || chunks.getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
                return;
            }
            int sourceId = hostIds.get(Math.floorMod(sourceIndex, hostIds.size()));
            if (limiter.admitFetch(sourceId)) {
                var request = new MirrorMessage.FetchChunks(shardId, stageId, chunks.getChunkCount(stageId));
                fetch = new Fetch(request, sourceId, nowNanos);
                context.send(sourceId, request);
            } else {
                sourceIndex++;
            }
        }
    }

    /** Returns true if response has added chunks to the stage expectedStageId. */
    boolean handleResponse(int senderId, MirrorMessage.Chunks response, long expectedStageId) {
        MirrorMessage.FetchChunks request = response.request();
        if (fetch != null && fetch.sourceId() == senderId && fetch.request().equals(request)) {
            fetch = null;
            // That replica may be behind its peers.
            sourceIndex += response.chunks().isEmpty() ? 1 : 0;
        }
        int oldCount = chunks.getChunkCount(expectedStageId);
        if (request.stageId() == expectedStageId) {
            chunks.addChunks(expectedStageId, request.firstIndex(), response.chunks());
        }
        int addedCount = chunks.getChunkCount(expectedStageId) - oldCount;
        context.addCount(Counter.MIRROR_CHUNKS, addedCount);
        return addedCount > 0;
    }
}
