package io.stitchgraph.kafka;

import static io.stitchgraph.kafka.RecordWriter.awaitResult;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Writes the edges of records in concurrent requests. Edges are idempotent and have no order, so a request stays queued,
 * and is repeated, until it is acknowledged.
 */
final class EdgeRecordWriter implements RecordWriter {
    private static final int MAX_REQUEST_EDGE_COUNT = 2_000;

    // The writer accepts no more records while either limit is reached.
    private static final int MAX_PENDING_EDGE_COUNT = 32_000;
    private static final int MAX_PENDING_REQUEST_COUNT = 64;

    /** The edge at each index belongs to the record at that index. */
    private record Request(List<Edge> edges, List<SinkRecord> records, CompletableFuture<Long> result) {}

    private final AsyncStitchgraph client;
    private final RecordMapper mapper;
    private final @Nullable ErrantRecordReporter reporter;
    private final Deque<Request> pendingRequests = new ArrayDeque<>();
    private int pendingEdgeCount;

    EdgeRecordWriter(AsyncStitchgraph client, RecordMapper mapper, @Nullable ErrantRecordReporter reporter) {
        this.client = client;
        this.mapper = mapper;
        this.reporter = reporter;
    }

    @Override
    public void writeRecords(Collection<SinkRecord> records) {
        while (!pendingRequests.isEmpty()
                && (pendingRequests.getFirst().result().isDone()
                        || pendingEdgeCount >= MAX_PENDING_EDGE_COUNT
                        || pendingRequests.size() >= MAX_PENDING_REQUEST_COUNT)) {
            finishOldestRequest();
        }
        List<Edge> edges = new ArrayList<>();
        List<SinkRecord> edgeRecords = new ArrayList<>();
        var badRecords = new BadRecords();
        for (SinkRecord record : records) {
            try {
                mapper.mapEdges(record.value(), edge -> {
                    edges.add(edge);
                    edgeRecords.add(record);
                });
            } catch (DataException e) {
                badRecords.addRecord(record, e);
            }
        }
        for (int start = 0; start < edges.size(); start += MAX_REQUEST_EDGE_COUNT) {
            int end = Math.min(edges.size(), start + MAX_REQUEST_EDGE_COUNT);
            pendingRequests.addLast(sendRequest(edges.subList(start, end), edgeRecords.subList(start, end)));
            pendingEdgeCount += end - start;
        }
        badRecords.reportRecords(reporter);
    }

    @Override
    public void flushRecords() {
        while (!pendingRequests.isEmpty()) {
            finishOldestRequest();
        }
    }

    @Override
    public boolean hasUnacknowledgedRecords() {
        return !pendingRequests.isEmpty();
    }

    private Request sendRequest(List<Edge> edges, List<SinkRecord> records) {
        return new Request(edges, records, client.writeEdges(edges));
    }

    private void finishOldestRequest() {
        Request request = pendingRequests.getFirst();
        try {
            awaitResult(request.result());
        } catch (StitchgraphException e) {
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                repeatFailedRequests();
                throw e;
            }
            isolateInvalidEdges(request);
        }
        pendingRequests.removeFirst();
        pendingEdgeCount -= request.edges().size();
    }

    private void repeatFailedRequests() {
        for (int count = pendingRequests.size(); count > 0; count--) {
            Request request = pendingRequests.removeFirst();
            pendingRequests.addLast(
                    request.result().isCompletedExceptionally()
                            ? sendRequest(request.edges(), request.records())
                            : request);
        }
    }

    /**
     * Stores the valid edges of a request that the cluster has refused, as it does if it has further placeholderIds. The
     * skipped edges include those of blocked nodes, so each is sent alone: only an invalid one is then refused.
     */
    private void isolateInvalidEdges(Request request) {
        List<Integer> skippedIndexes = awaitResult(client.writeEdgesSkippingInvalid(request.edges(), List.of()))
                .skippedEdges();
        List<CompletableFuture<Long>> results = skippedIndexes.stream()
                .map(index -> client.writeEdges(List.of(request.edges().get(index))))
                .toList();
        var badRecords = new BadRecords();
        for (int index = 0; index < results.size(); index++) {
            try {
                awaitResult(results.get(index));
            } catch (StitchgraphException e) {
                if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw e;
                }
                badRecords.addRecord(request.records().get(skippedIndexes.get(index)), e);
            }
        }
        badRecords.reportRecords(reporter);
    }
}
