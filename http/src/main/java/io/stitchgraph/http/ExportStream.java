package io.stitchgraph.http;

import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ReadMode;
import org.jspecify.annotations.Nullable;

/**
 * Streams one export as JSON Lines. It holds one chunk at a time and fetches the next only after the socket has accepted
 * the previous one. The status is sent after the first chunk, so an early failure is an ordinary error response. A later
 * failure closes the connection before the last line. Owned by the exchange's HTTP thread.
 */
final class ExportStream {
    private static final String CONTENT_TYPE = "application/x-ndjson";

    private final GraphService service;
    private final ScanQueue queue;
    private final Exchange exchange;
    private final long timeoutMillis;
    private long edgeCount;

    ExportStream(GraphService service, ScanQueue queue, Exchange exchange, long timeoutMillis) {
        this.service = service;
        this.queue = queue;
        this.exchange = exchange;
        this.timeoutMillis = timeoutMillis;
    }

    void start(@Nullable Integer shardId, ReadMode mode) {
        exchange.<ExportChunk>callService(
                callback -> queue.submitScan(
                        timeoutMillis,
                        callback,
                        (millis, receiver) -> service.startExport(shardId, mode, millis, receiver)),
                chunk -> {
                    exchange.startStream(CONTENT_TYPE, timeoutMillis);
                    sendChunk(chunk);
                });
    }

    private void sendChunk(ExportChunk chunk) {
        edgeCount += chunk.edges().size();
        ExportChunk.Position next = chunk.next();
        exchange.serializeJson(
                chunk.edges().size() + chunk.banChanges().size(),
                json -> GraphJson.writeExportLines(json, chunk, edgeCount),
                lines -> exchange.writeStream(lines, () -> fetchChunk(next)));
    }

    private void fetchChunk(ExportChunk.@Nullable Position position) {
        if (position == null) {
            exchange.endStream();
        } else {
            exchange.callService(
                    callback -> queue.submitScan(
                            timeoutMillis,
                            callback,
                            (millis, receiver) -> service.continueExport(position, millis, receiver)),
                    this::sendChunk);
        }
    }
}
