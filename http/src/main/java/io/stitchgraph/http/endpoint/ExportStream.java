package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ReadMode;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams one export as JSON Lines. It holds one chunk at a time and fetches the next only after the socket has accepted
 * the previous one. The status is sent after the first chunk, so an early failure is an ordinary error response. A later
 * failure closes the connection before the last line. Owned by the exchange's HTTP thread.
 */
final class ExportStream {
    private static final String CONTENT_TYPE = "application/x-ndjson";

    enum Content {
        GRAPH,
        COMPONENTS,
        SALVAGE
    }

    private final GraphService service;
    private final Exchange exchange;
    private final long timeoutMillis;
    private final ClusterIdentity cluster;
    private final @Nullable Integer shardId;
    private Content content = Content.GRAPH;

    /** For the last line. A salvage has the highest version of its lines. */
    private long version;

    /** The edges or the nodes so far. */
    private long itemCount;

    private long outputMillis;

    ExportStream(
            GraphService service,
            Exchange exchange,
            long timeoutMillis,
            ClusterIdentity cluster,
            @Nullable Integer shardId) {
        this.cluster = cluster;
        this.shardId = shardId;
        this.service = service;
        this.exchange = exchange;
        this.timeoutMillis = timeoutMillis;
    }

    void start(Content requestedContent, ReadMode mode) {
        content = requestedContent;
        exchange.<ExportChunk>callService(
                callback -> {
                    switch (content) {
                        case GRAPH -> service.startExport(shardId, mode, timeoutMillis, callback);
                        case COMPONENTS -> service.startComponentExport(shardId, mode, timeoutMillis, callback);
                        case SALVAGE ->
                            service.startSalvage(Objects.requireNonNull(shardId), mode, timeoutMillis, callback);
                    }
                },
                chunk -> {
                    exchange.startStream(CONTENT_TYPE, timeoutMillis);
                    sendChunk(chunk);
                });
    }

    private void sendChunk(ExportChunk chunk) {
        exchange.recheckAccess();
        itemCount += chunk.edges().size() + chunk.nodes().size();
        version = content == Content.SALVAGE ? Math.max(version, chunk.findMaxVersion()) : chunk.version();
        ExportChunk.Position next = chunk.next();
        int lineCount = chunk.edges().size()
                + chunk.banChanges().size()
                + chunk.nodes().size()
                + chunk.bareNodes().size();
        boolean isSilent = lineCount == 0 && exchange.getElapsedMillis() - outputMillis >= timeoutMillis / 2;
        if (lineCount > 0 || isSilent) {
            outputMillis = exchange.getElapsedMillis();
        }
        exchange.serializeJson(
                lineCount,
                json -> {
                    if (isSilent) {
                        json.writeRaw(' '); // A long scan that finds nothing must not look like a stall.
                    }
                    GraphJson.writeExportLines(json, chunk);
                    if (next == null) {
                        writeLastLine(json);
                    }
                },
                lines -> exchange.writeStream(lines, () -> fetchChunk(next)));
    }

    private void writeLastLine(JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeBooleanField("end", true);
        json.writeNumberField("version", version);
        json.writeNumberField(content == Content.COMPONENTS ? "nodeCount" : "edgeCount", itemCount);
        json.writeStringField("clusterId", cluster.clusterId());
        if (shardId != null) {
            json.writeNumberField("shard", shardId);
        }
        json.writeNumberField("shardCount", cluster.shardCount());
        json.writeEndObject();
        json.writeRaw('\n');
    }

    private void fetchChunk(ExportChunk.@Nullable Position position) {
        if (position == null) {
            exchange.endStream();
        } else {
            exchange.callService(
                    callback -> service.continueExport(position, timeoutMillis, callback), this::sendChunk);
        }
    }
}
