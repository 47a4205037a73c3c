package io.stitchgraph.workload.load;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.workload.check.AnswerChecker;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WriteLedger.Claim;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.graph.GraphShape;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.SyntheticEdge;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.report.Measure;
import io.stitchgraph.workload.search.SearchAnswer;
import io.stitchgraph.workload.search.SearchLimits;
import io.stitchgraph.workload.search.SearchSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the write requests of one worker. */
final class Writes {
    private static final List<Measure> PLAIN_MEASURES = List.of(Measure.WRITE_CHECK);
    private static final List<Measure> MERGING_MEASURES = List.of(Measure.WRITE_CHECK, Measure.WRITE_CHECK_MERGING);

    private final SyntheticGraph graph;
    private final KeyCodec keyCodec;
    private final AnswerChecker checker;
    private final @Nullable SearchLimits search;
    private final SearchSample searchSample;

    /** True to check an edge's source instead of its target, which may be a hub that no checkout would search from. */
    private final boolean checksAccount;

    Writes(SyntheticGraph graph, AnswerChecker checker, @Nullable SearchLimits search, SearchSample searchSample) {
        this.search = search;
        this.searchSample = searchSample;
        checksAccount = search != null || graph.getParameters().shape() == GraphShape.HUBS;
        this.graph = graph;
        this.keyCodec = graph.getKeyCodec();
        this.checker = checker;
    }

    /** Builds a claim's requests a few payments at a time, so that a large batch does not hold up other requests. */
    final class Builder {
        private static final int PAYMENTS_PER_CALL = 16;

        final long scheduledNanos;
        private final Claim claim;
        private final List<Node> bans = new ArrayList<>(0);
        private final List<Edge> edges = new ArrayList<>();
        private long position;
        private int mergingEdgeCount;
        private int repeatedEdgeCount;

        /** An end of the last edge, or of the last merging edge if there is one. */
        private @Nullable Node checkedNode;

        private Builder(Claim claim, long scheduledNanos) {
            this.claim = claim;
            this.scheduledNanos = scheduledNanos;
            position = claim.start();
        }

        /** Adds the next payments, and returns true if none remains. */
        boolean addPayments() {
            for (long end = Math.min(claim.end(), position + PAYMENTS_PER_CALL); position < end; position++) {
                Payment payment = graph.getPayment(position);
                int count = payment.edges().size();
                payment.edges().forEach(edge -> edges.add(formatEdge(edge)));
                bans.addAll(payment.bans());
                mergingEdgeCount += payment.kind() == Payment.Kind.MERGE ? count : 0;
                repeatedEdgeCount += payment.kind() == Payment.Kind.REPEAT ? count : 0;
                if (mergingEdgeCount == 0 || payment.kind() == Payment.Kind.MERGE) {
                    SyntheticEdge edge = payment.edges().getLast();
                    checkedNode = checksAccount ? edge.source() : edge.target();
                }
            }
            return position == claim.end();
        }

        /** Returns the request with the claim's edges, followed by one with its bans if it has any. */
        List<Request> createRequests() {
            ClaimState state = new ClaimState(claim);
            List<Measure> measures = mergingEdgeCount > 0 ? MERGING_MEASURES : PLAIN_MEASURES;
            EdgeWrite write = new EdgeWrite(measures, state, edges, Objects.requireNonNull(checkedNode));
            write.mergingEdgeCount = mergingEdgeCount;
            write.repeatedEdgeCount = repeatedEdgeCount;
            return bans.isEmpty() ? List.of(write) : List.of(write, new BanWrite(state, bans));
        }
    }

    Builder createBuilder(Claim claim, long scheduledNanos) {
        return new Builder(claim, scheduledNanos);
    }

    /** Returns the write that joins the two giants. */
    Request createBridge() {
        Node target = graph.getGiant(1).getNode(0);
        Edge edge = formatEdge(new SyntheticEdge(graph.getGiant(0).getNode(0), target, 0));
        return new EdgeWrite(List.of(Measure.HUGE_MERGE), new ClaimState(Claim.EMPTY), List.of(edge), target) {
            @Override
            Snapshot takeSnapshot(WriteLedger ledger) {
                ledger.markBridgeSent();
                return super.takeSnapshot(ledger).withBridge();
            }

            @Override
            void acknowledge(WriteLedger ledger) {
                ledger.acknowledgeBridge();
            }
        };
    }

    private Edge formatEdge(SyntheticEdge edge) {
        return new Edge(keyCodec.formatKey(edge.source()), keyCodec.formatKey(edge.target()), edge.getType());
    }

    /** A claim is acknowledged once all of its requests are. */
    static final class ClaimState {
        final Claim claim;
        int pendingRequestCount;

        ClaimState(Claim claim) {
            this.claim = claim;
        }
    }

    abstract static class Write extends Request {
        final ClaimState state;

        Write(List<Measure> measures, Operation operation, ClaimState state) {
            super(measures, operation);
            this.state = state;
            state.pendingRequestCount++;
        }

        @Override
        boolean isWrite() {
            return true;
        }

        @Override
        void acknowledge(WriteLedger ledger) {
            if (--state.pendingRequestCount == 0) {
                ledger.acknowledgeClaim(state.claim);
            }
        }
    }

    /** A write of edges with a check of one key. */
    class EdgeWrite extends Write {
        private final Node checkedNode;
        private final List<Edge> edges;
        final int edgeCount;
        int mergingEdgeCount;
        int repeatedEdgeCount;

        @Nullable
        SearchAnswer searchAnswer;

        private EdgeWrite(List<Measure> measures, ClaimState state, List<Edge> edges, Node checkedNode) {
            super(measures, new Operation.WriteEdges(edges, keyCodec.formatKey(checkedNode), search), state);
            this.edges = edges;
            this.checkedNode = checkedNode;
            edgeCount = edges.size();
        }

        @Override
        Snapshot takeSnapshot(WriteLedger ledger) {
            return ledger.takeSnapshot(state.claim);
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) throws WrongAnswerException {
            Component component = answer.getComponent();
            isNegative = component.bannedCount() == 0;
            checker.checkComponent(checkedNode, component, answer.getVersion(), snapshot, 2);
            searchErrorCode = answer.getSearchErrorCode();
            if (search != null && searchErrorCode == null) {
                searchAnswer = answer.getSearchAnswer(edges);
                searchAnswer.checkConsistency(search, component.bannedCount());
                searchSample.offerAnswer(searchAnswer, component);
            }
            return true;
        }
    }

    /** The stream never removes a ban, so a late duplicate is harmless and a retry is safe. */
    private final class BanWrite extends Write {
        BanWrite(ClaimState state, List<Node> nodes) {
            super(
                    List.of(Measure.BAN),
                    new Operation.WriteBans(
                            nodes.stream().map(keyCodec::formatKey).toList()),
                    state);
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) {
            return true;
        }
    }
}
