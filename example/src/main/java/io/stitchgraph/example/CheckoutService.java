package io.stitchgraph.example;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.Edge;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records each payment's card and device, and checks the user's component in the same call. Thread-safe. */
public final class CheckoutService {
    public static final Duration CHECK_TIMEOUT = Duration.ofMillis(50);

    private final AsyncStitchgraph graph;

    public CheckoutService(AsyncStitchgraph graph) {
        this.graph = graph.withTimeout(CHECK_TIMEOUT);
    }

    /**
     * The future completes within {@link #CHECK_TIMEOUT}, on an I/O thread of the client. The client has already retried
     * and hedged by then, so a failure is not retried here.
     */
    public CompletableFuture<Decision> checkPayment(Payment payment) {
        String user = "user:" + payment.userId();
        List<Edge> edges = List.of(
                new Edge(user, "card:" + payment.cardId(), "paid_with"),
                new Edge(user, "device:" + payment.deviceId(), "used"));
        return graph.writeEdges(edges, List.of(user))
                .thenApply(result -> result.components().get(0).bannedCount() > 0 ? Decision.DECLINE : Decision.APPROVE)
                .exceptionally(failure -> Decision.UNCHECKED);
    }
}
