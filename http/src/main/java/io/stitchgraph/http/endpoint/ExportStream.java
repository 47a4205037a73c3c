package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockList;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Streams one export as JSON Lines. It fetches one chunk ahead of the one that the socket has not accepted yet. The status
 * is sent after the first chunk, so an early failure is an ordinary error response. A later
 * failure closes the connection before the last line. Owned by the exchange's HTTP thread.
 */
final class ExportStream {
    private static final String CONTENT_TYPE = "application/x-ndjson";
    private static final int BLOCKS_PER_CHUNK = 2048;

    enum Content {
        GRAPH,
        COMPONENTS,
        KEYS,
        SALVAGE
    }

    private final GraphService service;
    private final Exchange exchange;
    private final long timeoutMillis;
    private final ClusterIdentity cluster;
    private final @Nullable Integer shardId;
    private final @Nullable Increment increment;
    private Content content = Content.GRAPH;

    /** Only a pinned export continues without the root's times, since it may be the only way to save the data. */
    private boolean needsBanTimes;

    /** For the last line. A salvage has the highest version of its lines. */
    private long version;

    /** The edges or the nodes so far. */
    private long itemCount;

    private long blockCount;

    /** The lines so far, which an increment's last line states. */
    private long recordCount;

    private long outputMillis;

    /** Null unless this is a salvage for which the root has answered. */
    private @Nullable SalvageBlocks salvageBlocks;

    ExportStream(
            GraphService service,
            Exchange exchange,
            long timeoutMillis,
            ClusterIdentity cluster,
            @Nullable Integer shardId,
            @Nullable Increment increment) {
        this.increment = increment;
        this.cluster = cluster;
        this.shardId = shardId;
        this.service = service;
        this.exchange = exchange;
        this.timeoutMillis = timeoutMillis;
    }

    void start(Content requestedContent, ReadMode mode) {
        content = requestedContent;
        needsBanTimes = content == Content.GRAPH && !(mode instanceof ReadMode.Pinned);
        exchange.<ExportChunk>callService(
                callback -> {
                    switch (content) {
                        case GRAPH -> {
                            if (increment == null) {
                                service.startExport(shardId, mode, timeoutMillis, callback);
                            } else {
                                service.startIncrement(increment, shardId, mode, timeoutMillis, callback);
                            }
                        }
                        case COMPONENTS -> service.startComponentExport(shardId, mode, timeoutMillis, callback);
                        case KEYS ->
                            service.startKeyExport(
                                    increment == null ? 0 : increment.afterVersion(),
                                    shardId,
                                    mode,
                                    timeoutMillis,
                                    callback);
                        case SALVAGE ->
                            service.startSalvage(Objects.requireNonNull(shardId), mode, timeoutMillis, callback);
                    }
                },
                chunk -> {
                    exchange.startStream(CONTENT_TYPE, timeoutMillis);
                    if (content == Content.SALVAGE) {
                        readSalvageBlocks(chunk);
                    } else if (increment == null || content == Content.KEYS) {
                        sendChunk(chunk);
                    } else {
                        startIncrement(increment, chunk);
                    }
                });
    }

    /** The changes of the blocks belong to the head, so they precede the chunks. */
    private void startIncrement(Increment selection, ExportChunk firstChunk) {
        version = firstChunk.version();
        recordCount++;
        Runnable sendFirstChunk = () -> sendChunk(firstChunk);
        exchange.serializeJson(
                1,
                json -> {
                    json.writeStartObject();
                    json.writeBooleanField("increment", true);
                    json.writeNumberField("afterVersion", selection.afterVersion());
                    json.writeNumberField("version", version);
                    json.writeStringField("clusterId", cluster.clusterId());
                    if (!selection.hasHead() || !selection.hasTail()) {
                        json.writeStringField("part", selection.hasHead() ? "head" : "tail");
                    }
                    json.writeEndObject();
                    json.writeRaw('\n');
                },
                line -> exchange.writeStream(
                        line,
                        selection.hasHead()
                                ? () -> sendBlockChanges(selection.afterVersion(), sendFirstChunk)
                                : sendFirstChunk));
    }

    /** A salvage may be the only way to save the data, so it continues without the blocks if the root does not answer. */
    private void readSalvageBlocks(ExportChunk firstChunk) {
        exchange.<Optional<BlockList>>callService(
                callback -> service.getOperations()
                        .readBlocks(
                                firstChunk.version(),
                                Math.max(1, timeoutMillis / 2),
                                Callback.create(
                                        list -> callback.handleSuccess(Optional.of(list)),
                                        (_, _) -> callback.handleSuccess(Optional.empty()))),
                list -> {
                    salvageBlocks = list.map(blocks ->
                                    new SalvageBlocks(blocks, Math.max(firstChunk.version(), blocks.getVersion())))
                            .orElse(null);
                    sendChunk(firstChunk);
                });
    }

    private void sendChunk(ExportChunk chunk) {
        SalvageBlocks blocks = salvageBlocks;
        if (blocks == null || blocks.list().isEmpty()) {
            sendLines(chunk);
        } else {
            exchange.compute(true, () -> blocks.removeBlockedNodes(chunk), this::sendLines);
        }
    }

    private void sendLines(ExportChunk chunk) {
        exchange.recheckAccess();
        if (needsBanTimes && chunk.banTimes().contains(BanNote.NO_TIME)) {
            exchange.fail(new ApiException(
                    ApiError.UNAVAILABLE,
                    "the root group, which has the times of the bans, has no reachable majority"));
            return;
        }
        itemCount += chunk.edges().size() + chunk.nodes().size();
        version = content == Content.SALVAGE ? Math.max(version, chunk.findMaxVersion()) : chunk.version();
        ExportChunk.Position next = chunk.next();
        int lineCount = chunk.countLines();
        recordCount += lineCount;
        boolean isSilent = lineCount == 0 && exchange.getElapsedMillis() - outputMillis >= timeoutMillis / 2;
        if (lineCount > 0 || isSilent) {
            outputMillis = exchange.getElapsedMillis();
        }
        Runnable onWritten = next == null ? this::finishExport : prefetchChunk(next);
        exchange.serializeJson(
                lineCount,
                json -> {
                    if (isSilent) {
                        json.writeRaw(' '); // A long scan that finds nothing must not look like a stall.
                    }
                    GraphJson.writeExportLines(json, chunk);
                },
                lines -> exchange.writeStream(lines, onWritten));
    }

    private void finishExport() {
        Runnable sendLastLine = () ->
                exchange.serializeJson(1, this::writeLastLine, line -> exchange.writeStream(line, exchange::endStream));
        if (content == Content.GRAPH && increment == null) {
            sendBlockChanges(0, sendLastLine);
        } else if (salvageBlocks != null) {
            sendBlocks("block", salvageBlocks.list().getGroups(), 0, sendLastLine);
        } else {
            sendLastLine.run();
        }
    }

    /** A block belongs to no shard, so the first shard's export has them all. */
    private void sendBlockChanges(long afterVersion, Runnable onSent) {
        if (shardId != null && shardId != 0) {
            onSent.run();
            return;
        }
        exchange.<BlockList>callService(
                callback -> service.getOperations().readBlocks(version, timeoutMillis, callback),
                blocks -> sendBlockChanges(blocks, afterVersion, onSent));
    }

    private void sendBlockChanges(BlockList blocks, long afterVersion, Runnable onSent) {
        if ((afterVersion == 0 ? version : afterVersion) < blocks.getPurgedVersion()) {
            exchange.fail(new ApiException(
                    ApiError.VERSION_EXPIRED, "retention has deleted the blocks of a version that this export reads"));
            return;
        }
        exchange.compute(
                blocks.getVersion() > afterVersion,
                () -> List.of(
                        blocks.findChange(afterVersion, version, true),
                        blocks.findChange(afterVersion, version, false)),
                changes -> sendBlocks(
                        "block",
                        changes.getFirst().groups(),
                        0,
                        () -> sendBlocks("unblock", changes.getLast().groups(), 0, onSent)));
    }

    /** Sends the hashes of groups from startIndex in the first one, each in a field with name. */
    private void sendBlocks(String name, List<BlockGroup> groups, int startIndex, Runnable onSent) {
        if (groups.isEmpty()) {
            onSent.run();
            return;
        }
        BlockGroup group = groups.getFirst();
        int endIndex = Math.min(group.getCount(), startIndex + BLOCKS_PER_CHUNK);
        blockCount += name.equals("block") ? endIndex - startIndex : 0;
        recordCount += endIndex - startIndex;
        long blockVersion = salvageBlocks == null ? version : salvageBlocks.version();
        boolean isGroupSent = endIndex == group.getCount();
        exchange.serializeJson(
                endIndex - startIndex,
                json -> {
                    for (int index = startIndex; index < endIndex; index++) {
                        json.writeStartObject();
                        json.writeStringField(name, group.getHash(index).toString());
                        json.writeStringField("secret", group.getSecret().toString());
                        json.writeNumberField("version", blockVersion);
                        json.writeEndObject();
                        json.writeRaw('\n');
                    }
                },
                lines -> exchange.writeStream(
                        lines,
                        () -> sendBlocks(
                                name,
                                groups.subList(isGroupSent ? 1 : 0, groups.size()),
                                isGroupSent ? 0 : endIndex,
                                onSent)));
    }

    private void writeLastLine(JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeBooleanField("end", true);
        json.writeNumberField("version", version);
        json.writeNumberField(
                content == Content.COMPONENTS || content == Content.KEYS ? "nodeCount" : "edgeCount", itemCount);
        if (increment != null) {
            json.writeNumberField("afterVersion", increment.afterVersion());
            json.writeNumberField("recordCount", recordCount);
        }
        if (blockCount > 0) {
            json.writeNumberField("blockCount", blockCount);
        }
        if (content == Content.SALVAGE) {
            json.writeBooleanField("salvage", true);
            if (salvageBlocks == null) {
                json.writeBooleanField("lacksBlocks", true);
            }
        }
        json.writeStringField("clusterId", cluster.clusterId());
        if (shardId != null) {
            json.writeNumberField("shard", shardId);
        }
        json.writeNumberField("shardCount", cluster.shardCount());
        json.writeEndObject();
        json.writeRaw('\n');
    }

    /** Returns the task that sends the chunk at position once it has arrived. A failure also waits for that task. */
    private Runnable prefetchChunk(ExportChunk.Position position) {
        var prefetch = new Prefetch();
        exchange.<Runnable>callService(
                callback -> service.continueExport(position, timeoutMillis, new Callback<>() {
                    @Override
                    public void handleSuccess(ExportChunk chunk) {
                        callback.handleSuccess(() -> sendChunk(chunk));
                    }

                    @Override
                    public void handleFailure(ErrorCode code, String message) {
                        callback.handleSuccess(
                                () -> exchange.fail(new ApiException(ApiError.fromErrorCode(code), message)));
                    }

                    @Override
                    public boolean isAbandoned() {
                        return callback.isAbandoned();
                    }
                }),
                prefetch::handleArrival);
        return prefetch::handleWritten;
    }

    /** Runs a step once it has arrived and the previous chunk is written, in either order. */
    private final class Prefetch {
        private @Nullable Runnable step;
        private boolean isWritten;

        void handleArrival(Runnable arrivedStep) {
            step = arrivedStep;
            if (isWritten) {
                arrivedStep.run();
            }
        }

        void handleWritten() {
            isWritten = true;
            try {
                if (step != null) {
                    step.run();
                }
            } catch (RuntimeException failure) {
                exchange.fail(failure);
            }
        }
    }
}
