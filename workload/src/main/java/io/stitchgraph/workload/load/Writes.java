package io.stitchgraph.workload.load;

import io.stitchgraph.client.Component;
import io.stitchgraph.workload.check.AnswerChecker;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WriteLedger.Claim;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.SyntheticEdge;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.report.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates the write requests of one worker. Keys and edge types need no escaping, so bodies are concatenated. */
final class Writes {
    private static final List<Measure> PLAIN_MEASURES = List.of(Measure.WRITE_CHECK);
    private static final List<Measure> MERGING_MEASURES = List.of(Measure.WRITE_CHECK, Measure.WRITE_CHECK_MERGING);

    private final SyntheticGraph graph;
    private final KeyCodec keyCodec;
    private final AnswerChecker checker;

    /** The body under construction. One Builder at a time uses it. */
    private final StringBuilder json = new StringBuilder();

    Writes(SyntheticGraph graph, AnswerChecker checker) {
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
        private long position;
        private int edgeCount;
        private int mergingEdgeCount;
        private int repeatedEdgeCount;

        /** The last edge's target, or that of the last merging edge if there is one. */
        private @Nullable Node checkedNode;

        private Builder(Claim claim, long scheduledNanos) {
            this.claim = claim;
            this.scheduledNanos = scheduledNanos;
            position = claim.start();
            json.setLength(0);
        }

        /** Adds the next payments, and returns true if none remains. */
        boolean addPayments() {
            for (long end = Math.min(claim.end(), position + PAYMENTS_PER_CALL); position < end; position++) {
                Payment payment = graph.getPayment(position);
                int count = payment.edges().size();
                payment.edges().forEach(Writes.this::appendEdge);
                bans.addAll(payment.bans());
                edgeCount += count;
                mergingEdgeCount += payment.kind() == Payment.Kind.MERGE ? count : 0;
                repeatedEdgeCount += payment.kind() == Payment.Kind.REPEAT ? count : 0;
                if (mergingEdgeCount == 0 || payment.kind() == Payment.Kind.MERGE) {
                    checkedNode = payment.edges().getLast().target();
                }
            }
            return position == claim.end();
        }

        /** Returns the request with the claim's edges, followed by one with its bans if it has any. */
        List<Request> createRequests() {
            ClaimState state = new ClaimState(claim);
            List<Measure> measures = mergingEdgeCount > 0 ? MERGING_MEASURES : PLAIN_MEASURES;
            EdgeWrite write = new EdgeWrite(measures, state, edgeCount, Objects.requireNonNull(checkedNode));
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
        json.setLength(0);
        appendEdge(new SyntheticEdge(graph.getGiant(0).getNode(0), target, 0));
        return new EdgeWrite(List.of(Measure.HUGE_MERGE), new ClaimState(Claim.EMPTY), 1, target) {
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

    private void appendEdge(SyntheticEdge edge) {
        json.append(json.isEmpty() ? "{\"edges\":[" : ",");
        json.append("{\"source\":\"").append(keyCodec.formatKey(edge.source()));
        json.append("\",\"target\":\"").append(keyCodec.formatKey(edge.target()));
        json.append("\",\"type\":\"").append(edge.getType()).append("\"}");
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

        Write(List<Measure> measures, ClaimState state) {
            super(measures);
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

    /** POST /v1/edges with a check of one key. */
    class EdgeWrite extends Write {
        private final Node checkedNode;
        final int edgeCount;
        int mergingEdgeCount;
        int repeatedEdgeCount;

        /** Takes the edges that have been appended to json. */
        private EdgeWrite(List<Measure> measures, ClaimState state, int edgeCount, Node checkedNode) {
            super(measures, state);
            this.checkedNode = checkedNode;
            this.edgeCount = edgeCount;
            requestLinePrefix = "POST /v1/edges?";
            setBody(json.append("],\"check\":[\"")
                    .append(keyCodec.formatKey(checkedNode))
                    .append("\"]}"));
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
            return true;
        }
    }

    /** POST /v1/bans. The stream never removes a ban, so a late duplicate is harmless and a retry is safe. */
    private final class BanWrite extends Write {
        BanWrite(ClaimState state, List<Node> nodes) {
            super(List.of(Measure.BAN), state);
            requestLinePrefix = "POST /v1/bans?";
            setBody(nodes.stream()
                    .map(keyCodec::formatKey)
                    .collect(Collectors.joining("\",\"", "{\"nodes\":[\"", "\"],\"banned\":true}")));
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) {
            return true;
        }
    }
}
