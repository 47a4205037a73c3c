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
import java.util.stream.Collectors;

/** Creates the write requests of one worker. Keys and edge types need no escaping, so bodies are concatenated. */
final class Writes {
    private static final List<Measure> PLAIN_MEASURES = List.of(Measure.WRITE_CHECK);
    private static final List<Measure> MERGING_MEASURES = List.of(Measure.WRITE_CHECK, Measure.WRITE_CHECK_MERGING);

    private final SyntheticGraph graph;
    private final KeyCodec keyCodec;
    private final AnswerChecker checker;
    private final StringBuilder json = new StringBuilder();

    Writes(SyntheticGraph graph, AnswerChecker checker) {
        this.graph = graph;
        this.keyCodec = graph.getKeyCodec();
        this.checker = checker;
    }

    /**
     * Returns the request with the claim's edges, followed by one with its bans if it has any. The check names the last
     * edge's target, or that of the last merging edge if there is one.
     */
    List<Request> createRequests(Claim claim) {
        boolean isMerging = claim.startMerge() < claim.endMerge();
        ClaimState state = new ClaimState(claim);
        List<SyntheticEdge> edges = new ArrayList<>();
        List<Node> bans = new ArrayList<>(0);
        int mergingEdgeCount = 0;
        int repeatedEdgeCount = 0;
        int checkedEdgeIndex = 0;
        for (long position = claim.start(); position < claim.end(); position++) {
            Payment payment = graph.getPayment(position);
            edges.addAll(payment.edges());
            bans.addAll(payment.bans());
            mergingEdgeCount +=
                    payment.kind() == Payment.Kind.MERGE ? payment.edges().size() : 0;
            repeatedEdgeCount +=
                    payment.kind() == Payment.Kind.REPEAT ? payment.edges().size() : 0;
            if (!isMerging || payment.kind() == Payment.Kind.MERGE) {
                checkedEdgeIndex = edges.size() - 1;
            }
        }
        EdgeWrite write = new EdgeWrite(isMerging ? MERGING_MEASURES : PLAIN_MEASURES, state, edges, checkedEdgeIndex);
        write.mergingEdgeCount = mergingEdgeCount;
        write.repeatedEdgeCount = repeatedEdgeCount;
        return bans.isEmpty() ? List.of(write) : List.of(write, new BanWrite(state, bans));
    }

    /** Returns the write that joins the two giants. */
    Request createBridge() {
        SyntheticEdge edge = new SyntheticEdge(
                graph.getGiant(0).getNode(0), graph.getGiant(1).getNode(0), 0);
        return new EdgeWrite(List.of(Measure.HUGE_MERGE), new ClaimState(Claim.EMPTY), List.of(edge), 0) {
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

        private EdgeWrite(List<Measure> measures, ClaimState state, List<SyntheticEdge> edges, int checkedEdgeIndex) {
            super(measures, state);
            checkedNode = edges.get(checkedEdgeIndex).target();
            edgeCount = edges.size();
            requestLinePrefix = "POST /v1/edges?";
            json.setLength(0);
            json.append("{\"edges\":[");
            for (SyntheticEdge edge : edges) {
                json.append("{\"source\":\"").append(keyCodec.formatKey(edge.source()));
                json.append("\",\"target\":\"").append(keyCodec.formatKey(edge.target()));
                json.append("\",\"type\":\"").append(edge.getType()).append("\"},");
            }
            json.setLength(json.length() - 1);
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
