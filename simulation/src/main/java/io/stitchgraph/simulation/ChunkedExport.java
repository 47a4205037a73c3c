package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.StoredBan;
import io.stitchgraph.simulation.History.StoredEdge;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one fresh or pinned export from one server, and records its chunks together. */
final class ChunkedExport {
    private static final long TIMEOUT_MILLIS = RecordingClient.DEFAULT_TIMEOUT_MILLIS;

    private final RecordingClient client;
    private final int serverId;
    private final @Nullable Integer shardId;
    private final List<StoredEdge> edges = new ArrayList<>();
    private final List<StoredBan> bans = new ArrayList<>();
    private Call<ExportChunk> lastCall;
    private long version;
    private boolean isComplete;
    private long remainingChunkCount = Long.MAX_VALUE;

    /** Sends the first request. */
    ChunkedExport(RecordingClient client, int serverId, @Nullable Integer shardId, ReadMode mode) {
        this.client = client;
        this.serverId = serverId;
        this.shardId = shardId;
        Call<ExportChunk> firstCall = client.sendRead(
                "export",
                serverId,
                mode,
                TIMEOUT_MILLIS,
                (service, callback) -> service.startExport(shardId, mode, TIMEOUT_MILLIS, callback));
        lastCall = firstCall;
        firstCall.addSuccessHandler(chunk -> {
            version = chunk.version();
            var stamp = new ReadStamp(version, mode instanceof ReadMode.Fresh ? 0 : ReadStamp.NO_LAG);
            client.checkRead(firstCall, mode, stamp, List.of());
            client.addAnswer(this::getAnswer);
            handleChunk(chunk);
        });
    }

    /** Runs the cluster until an export without a limit of chunks ends, and returns its last call, which succeeded if it is complete. */
    Call<ExportChunk> waitForLastCall() {
        Call<ExportChunk> call;
        do {
            call = client.waitForCall(lastCall);
        } while (call.isSuccessful() && !isComplete);
        return call;
    }

    /** Requests at most chunkCount further chunks. If the export has more, its answer is checked as an incomplete one. */
    void limitRemainingChunks(int chunkCount) {
        remainingChunkCount = Math.min(remainingChunkCount, chunkCount);
    }

    boolean isComplete() {
        return isComplete;
    }

    boolean hasFailed() {
        return lastCall.isDone() && !lastCall.isSuccessful();
    }

    ExportAnswer getAnswer() {
        return new ExportAnswer("export on serverId=" + serverId, version, shardId, edges, bans, isComplete);
    }

    private void handleChunk(ExportChunk chunk) {
        checkThat(chunk.version() == version, "%s has version=%d, expected %d", lastCall, chunk.version(), version);
        chunk.edges().forEach(edge -> edges.add(StoredEdge.decodeEdge(edge)));
        chunk.banChanges().forEach(change -> bans.add(StoredBan.decodeBan(change)));
        ExportChunk.Position next = chunk.next();
        if (next == null) {
            // Like the HTTP export, which ends with the blocks of its version.
            lastCall = client.<ExportChunk>sendCall(
                            "readBlocks",
                            serverId,
                            TIMEOUT_MILLIS,
                            (service, callback) -> service.getOperations()
                                    .readBlocks(
                                            version,
                                            TIMEOUT_MILLIS,
                                            Callback.create(
                                                    _ -> callback.handleSuccess(chunk), callback::handleFailure)))
                    .addSuccessHandler(_ -> isComplete = true);
            return;
        }
        if (remainingChunkCount == 0) {
            return;
        }
        remainingChunkCount--;
        lastCall = client.<ExportChunk>sendCall(
                        "continueExport",
                        serverId,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.continueExport(next, TIMEOUT_MILLIS, callback))
                .addSuccessHandler(this::handleChunk);
    }
}
