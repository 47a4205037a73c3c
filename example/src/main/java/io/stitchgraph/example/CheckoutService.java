package io.stitchgraph.example;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records each payment's card and device, and searches for the nearest ban in the same call. Thread-safe. */
public final class CheckoutService {
    public static final Duration CHECK_TIMEOUT = Duration.ofMillis(50);

    /** A node with more edges is a hub, such as a shop's terminal, whose users are strangers. No path passes it. */
    private static final SearchOptions LIMITS =
            SearchOptions.DEFAULT.withMaxHops(4).withMaxDegree(30);

    /** The search sees every ban and the payment's own edges. It need not wait for other payments' newest edges, because
     * {@link RecheckService#addApprovedAccount} searches again with those. */
    private static final ReadMode EDGE_MODE = ReadMode.stale(2000);

    private static final int MAX_DECLINED_HOPS = 2;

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
        // A missing or malformed device id must not cost the payment its check.
        return graph.writeEdgesSkippingInvalid(edges, List.of(user), LIMITS, EDGE_MODE)
                .thenApply(CheckoutService::decidePayment)
                .exceptionally(failure -> Decision.UNCHECKED);
    }

    /** The component's bannedCount decides nothing: hubs join most honest users into one component that has bans. */
    private static Decision decidePayment(CheckResult result) {
        // A user that does not exist after its payment has had all of its edges skipped, so nothing was checked.
        if (!result.components().get(0).exists()
                || !(result.nearestBans().get(0) instanceof NearestBan.Answer answer)) {
            return Decision.UNCHECKED;
        }
        if (!answer.path().isFound()) {
            return Decision.APPROVE;
        }
        return answer.path().getHopCount() <= MAX_DECLINED_HOPS ? Decision.DECLINE : Decision.REVIEW;
    }
}
