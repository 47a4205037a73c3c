package io.stitchgraph.workload.load;

import io.stitchgraph.client.AsyncStitchgraphClient;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Sends requests through the public client. An attempt is one call, whatever the client repeats inside it, and it ends
 * when the call's future completes on the client's I/O thread.
 */
final class ClientSender implements Sender {
    private static final String DESTINATION = "the client";

    private final AsyncStitchgraphClient client;
    private final Executor eventLoop;
    private final int maxPendingCalls;
    private final Listener listener;
    private int pendingCallCount;

    ClientSender(AsyncStitchgraphClient client, Executor eventLoop, int maxPendingCalls, Listener listener) {
        this.client = client;
        this.eventLoop = eventLoop;
        this.maxPendingCalls = maxPendingCalls;
        this.listener = listener;
    }

    @Override
    public boolean hasCapacity() {
        return pendingCallCount < maxPendingCalls;
    }

    @Override
    public void send(Request request, Snapshot snapshot) {
        pendingCallCount++;
        var attempt = new Attempt(request, snapshot, DESTINATION);
        startCall(request.operation).whenComplete((answer, failure) -> {
            long arrivalNanos = System.nanoTime();
            eventLoop.execute(() -> {
                pendingCallCount--;
                if (failure == null) {
                    listener.handleAnswer(attempt, () -> answer, arrivalNanos);
                } else {
                    reportFailure(attempt, failure);
                }
            });
        });
    }

    private CompletableFuture<Answer> startCall(Operation operation) {
        return switch (operation) {
            case Operation.WriteEdges write
            when write.search() != null ->
                client.writeEdges(
                                write.edges(),
                                List.of(write.checkKey()),
                                write.search().createOptions(),
                                write.search().createEdgeMode())
                        .thenApply(Answer::ofCheck);
            case Operation.WriteEdges write ->
                client.writeEdges(write.edges(), List.of(write.checkKey()))
                        .thenApply(result -> Answer.ofComponent(
                                result.version(), result.components().getFirst()));
            case Operation.WriteBans write ->
                client.changeBans(write.keys(), true).thenApply(result -> Answer.ofVersion(result.version()));
            case Operation.ReadComponent read ->
                client.readComponent(read.key(), ReadMode.FRESH)
                        .thenApply(result -> Answer.ofComponent(result.version(), result.component()));
            case Operation.ReadConnected read ->
                client.readConnected(read.firstKey(), read.secondKey(), ReadMode.FRESH)
                        .thenApply(result -> Answer.ofConnected(result.version(), result.connected()));
            case Operation.ReadFirstMembers read ->
                client.readMemberPage(read.key(), false, read.limit(), ReadMode.FRESH)
                        .thenApply(Answer::ofPage);
            case Operation.ReadNextMembers read ->
                client.readNextMemberPage(read.cursor(), read.limit()).thenApply(Answer::ofPage);
        };
    }

    private void reportFailure(Attempt attempt, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof StitchgraphException exception
                && !exception.getCode().isRejection()) {
            listener.handleFailure(attempt, exception.getCode().name().toLowerCase(Locale.ROOT));
        } else {
            listener.handleRejection("a call of the client failed: " + cause);
        }
    }
}
