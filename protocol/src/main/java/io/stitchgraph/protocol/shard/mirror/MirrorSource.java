package io.stitchgraph.protocol.shard.mirror;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MirrorMessage;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives the mirrors of a shard their leases and chunks, on any replica that may answer reads. Owned by the event loop. */
public final class MirrorSource {
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final ServerContext context;
    private final Replica replica;
    private final ShardLog log;
    private final ChunkStore chunks;

    /** The last fetch of each server, if it found no chunk. */
    private final Map<Integer, MirrorMessage.FetchChunks> waitingFetches = new TreeMap<>();

    public MirrorSource(ServerContext context, Replica replica, ShardLog log) {
        this.context = context;
        this.replica = replica;
        this.log = log;
        chunks = log.getStages().getChunks();
    }

    public void handleRequest(int senderId, MirrorMessage.Request request) {
        switch (request) {
            case MirrorMessage.RenewLease renewal ->
                context.send(
                        senderId,
                        new MirrorMessage.Lease(
                                renewal,
                                log.isRestored() ? replica.getRemainingContactNanos() : 0,
                                log.getStages().getRetention()));
            case MirrorMessage.FetchChunks fetch
            when hasChunks(fetch) -> {
                waitingFetches.remove(senderId);
                sendChunks(senderId, fetch);
            }
            case MirrorMessage.FetchChunks fetch -> {
                waitingFetches.put(senderId, fetch);
                context.send(senderId, new MirrorMessage.Chunks(fetch, List.of()));
            }
        }
    }

    /** Called when the log may have new chunks. */
    public void handleNewChunks() {
        waitingFetches.entrySet().removeIf(waiting -> {
            boolean isAnswered = hasChunks(waiting.getValue());
            if (isAnswered) {
                sendChunks(waiting.getKey(), waiting.getValue());
            }
            return isAnswered;
        });
    }

    private boolean hasChunks(MirrorMessage.FetchChunks fetch) {
        return log.isRestored()
                && replica.hasMajorityContact()
                && chunks.getChunkCount(fetch.stageId()) > fetch.firstIndex();
    }

    private void sendChunks(int serverId, MirrorMessage.FetchChunks fetch) {
        chunks.readChunks(
                fetch.stageId(),
                fetch.firstIndex(),
                MAX_RESPONSE_BYTES,
                prefix -> context.send(serverId, new MirrorMessage.Chunks(fetch, prefix)));
    }
}
