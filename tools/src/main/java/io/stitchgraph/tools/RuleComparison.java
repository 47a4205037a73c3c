package io.stitchgraph.tools;

import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.SyntheticGraph;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks payments, and scores two rules against the generator's ring labels: a ban anywhere in the component, and a ban
 * within the limits of a search. Payments of accounts that are already banned need no rule, and are not scored.
 */
final class RuleComparison {
    private static final int CONCURRENT_PAYMENTS = 100;

    private static final class Score {
        long flaggedCount;
        long flaggedRingCount;

        void recordPayment(boolean isFlagged, boolean isInRing) {
            flaggedCount += isFlagged ? 1 : 0;
            flaggedRingCount += isFlagged && isInRing ? 1 : 0;
        }
    }

    private final StitchgraphClient client;
    private final SyntheticGraph graph;
    private final SearchOptions limits;
    private final Score componentScore = new Score();
    private final Score distanceScore = new Score();
    private long paymentCount;
    private long ringPaymentCount;
    private @Nullable GraphPath longestRingPath;

    RuleComparison(StitchgraphClient client, SyntheticGraph graph, SearchOptions limits) {
        this.client = client;
        this.graph = graph;
        this.limits = limits;
    }

    /** Writes the payments at the positions [startPosition, endPosition). Throws if a search fails. */
    void checkPayments(long startPosition, long endPosition) {
        for (long start = startPosition; start < endPosition; start += CONCURRENT_PAYMENTS) {
            List<Payment> payments = LongStream.range(start, Math.min(endPosition, start + CONCURRENT_PAYMENTS))
                    .mapToObj(graph::getPayment)
                    .toList();
            List<String> bannedKeys = payments.stream()
                    .flatMap(payment -> payment.bans().stream())
                    .map(graph.getKeyCodec()::formatKey)
                    .toList();
            if (!bannedKeys.isEmpty()) {
                client.writeBans(bannedKeys, true);
            }
            List<CompletableFuture<CheckResult>> results =
                    payments.stream().map(this::startCheck).toList();
            for (int index = 0; index < payments.size(); index++) {
                scorePayment(getAccount(payments.get(index)), results.get(index).join());
            }
        }
    }

    void printScores(PrintWriter output) {
        output.printf("   %-42s %8s %10s %7s%n", "Rule", "flagged", "precision", "recall");
        printScore(output, "Any ban in the component", componentScore);
        printScore(
                output,
                "A ban within %d hops, degree at most %d".formatted(limits.maxHops(), limits.maxDegree()),
                distanceScore);
        output.printf(
                Locale.ROOT,
                "   %,d of %,d payments were by rings. The labels are generated, so your figures will differ.%n",
                ringPaymentCount,
                paymentCount);
    }

    /** Returns the longest path that flagged a ring's payment in the giant. */
    GraphPath getLongestRingPath() {
        if (longestRingPath == null) {
            throw new IllegalStateException("no search flagged a ring in the giant component");
        }
        return longestRingPath;
    }

    private CompletableFuture<CheckResult> startCheck(Payment payment) {
        KeyCodec codec = graph.getKeyCodec();
        List<Edge> edges = payment.edges().stream()
                .map(edge -> new Edge(codec.formatKey(edge.source()), codec.formatKey(edge.target()), edge.getType()))
                .toList();
        return client.async().writeEdges(edges, List.of(codec.formatKey(getAccount(payment))), limits, ReadMode.FRESH);
    }

    private void scorePayment(Node account, CheckResult result) {
        Component component = result.components().getFirst();
        if (!(result.nearestBans().getFirst() instanceof NearestBan.Answer answer)) {
            throw new IllegalStateException(
                    "the search from %s failed: %s".formatted(component.node(), result.nearestBans()));
        }
        if (component.banned()) {
            return;
        }
        GraphPath path = answer.path();
        boolean isInRing = account.component().isInRing(account.index());
        paymentCount++;
        ringPaymentCount += isInRing ? 1 : 0;
        componentScore.recordPayment(component.bannedCount() > 0, isInRing);
        distanceScore.recordPayment(path.isFound(), isInRing);
        if (isInRing
                && account.component().isGiant()
                && path.edges().size() > (longestRingPath == null ? 0 : longestRingPath.getHopCount())) {
            longestRingPath = path;
        }
    }

    private void printScore(PrintWriter output, String rule, Score score) {
        output.printf(
                Locale.ROOT,
                "   %-42s %7.1f%% %9.1f%% %6.1f%%%n",
                rule,
                100.0 * (double) score.flaggedCount / (double) paymentCount,
                100.0 * (double) score.flaggedRingCount / (double) score.flaggedCount,
                100.0 * (double) score.flaggedRingCount / (double) ringPaymentCount);
    }

    private static Node getAccount(Payment payment) {
        return payment.edges().getLast().source();
    }
}
