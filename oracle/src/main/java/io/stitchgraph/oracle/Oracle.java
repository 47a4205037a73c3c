package io.stitchgraph.oracle;

import java.util.List;

/**
 * The rules for a history. The final export says which version each write received. It is checked against what clients
 * sent and had acknowledged, and defines the graph that every answer must match. This module shares no code with the
 * product.
 */
public final class Oracle {
    private final ReferenceGraph referenceGraph;
    private final EdgeWriteChecker edgeWriteChecker;
    private final BanChecker banChecker;
    private final IdChecker idChecker;
    private final AnswerChecker answerChecker;

    /** Takes the graph once the whole final export has been added to it. */
    public Oracle(FinalGraph graph, Findings findings) {
        referenceGraph = new ReferenceGraph(graph);
        edgeWriteChecker = new EdgeWriteChecker(graph, findings);
        banChecker = new BanChecker(graph, findings);
        idChecker = new IdChecker(findings);
        answerChecker = new AnswerChecker(graph, referenceGraph, idChecker, findings);
    }

    public ReferenceGraph getReferenceGraph() {
        return referenceGraph;
    }

    public AnswerChecker getAnswerChecker() {
        return answerChecker;
    }

    /** Takes every valid edge write, whatever its outcome, in any order. */
    public void checkEdgeWrite(List<Edge> edges, Outcome outcome, Object evidence) {
        edgeWriteChecker.checkWrite(edges, outcome, evidence);
    }

    /**
     * Takes every bulk load, whatever its outcome, in any order. The rules for ids need nothing more, because a load is
     * one version like any other.
     */
    public void checkBulkLoad(BulkLoad load, Object evidence) {
        edgeWriteChecker.checkLoad(load, evidence);
    }

    /** Takes every valid ban write, whatever its outcome, in any order. */
    public void checkBanWrite(BanWrite write, Object evidence) {
        banChecker.addWrite(write, evidence);
    }

    /** Applies the rules that need every write. */
    public void finishWriteChecks() {
        edgeWriteChecker.checkUnexplainedEdges();
        banChecker.checkNodes();
    }

    /** Applies the rules that need every answer. */
    public void finishAnswerChecks() {
        idChecker.checkPeriods(referenceGraph.getPeriods());
    }
}
