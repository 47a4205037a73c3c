package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * The rules for a history. The exports say which version each write received. They are checked against what clients
 * sent and had acknowledged, and define the graph that every answer must match. This module shares no code with the
 * product.
 */
public final class Oracle {
    private final ReferenceGraph referenceGraph;
    private final EdgeWriteChecker edgeWriteChecker;
    private final BanChecker banChecker;
    private final RemovalChecker removalChecker;
    private final IdChecker idChecker;
    private final AnswerChecker answerChecker;
    private final PathChecker pathChecker;
    private final FeedChecker feedChecker;

    /** Takes the history once all exports and operations have been added to it. */
    public Oracle(StoredHistory history, Findings findings) {
        referenceGraph = ReferenceGraph.computeComponents(history);
        edgeWriteChecker = new EdgeWriteChecker(history, findings);
        banChecker = new BanChecker(history, findings);
        removalChecker = new RemovalChecker(history, edgeWriteChecker, findings);
        for (StoredHistory.Segment segment : history.getSegments()) {
            if (!segment.removals().isEmpty()) {
                addImpliedUnbans(history, segment);
            }
        }
        idChecker = new IdChecker(findings);
        answerChecker = new AnswerChecker(history, referenceGraph, idChecker, findings);
        pathChecker = new PathChecker(history, referenceGraph, findings);
        feedChecker = new FeedChecker(history, referenceGraph, findings);
    }

    /** The removal of a banned node is a decision that it is not banned, so a ban that is based on an earlier version skips it. */
    private void addImpliedUnbans(StoredHistory history, StoredHistory.Segment segment) {
        FinalGraph before = history.getExport(segment.startVersion() - 1);
        for (String key : new TreeSet<>(RemovalChecker.findRemovedKeys(before, segment))) {
            Removal removal = segment.removals().stream()
                    .filter(candidate -> candidate.getListedKeys().contains(key))
                    .findFirst()
                    .orElse(segment.removals().getFirst());
            if (history.isBanned(key, removal.getVersion() - 1)) {
                banChecker.addWrite(
                        new BanWrite(List.of(key), false, OptionalLong.empty(), List.of(), removal.outcome()), removal);
            }
        }
    }

    public ReferenceGraph getReferenceGraph() {
        return referenceGraph;
    }

    public AnswerChecker getAnswerChecker() {
        return answerChecker;
    }

    public PathChecker getPathChecker() {
        return pathChecker;
    }

    /** Takes every valid edge write, whatever its outcome, in any order, without the edges that it has skipped. */
    public void checkEdgeWrite(List<Edge> edges, Outcome outcome, Object evidence) {
        edgeWriteChecker.checkWrite(edges, outcome, evidence);
        removalChecker.addEdgeWrite(edges, outcome);
    }

    /** Takes the edges that an acknowledged write has skipped because they name a blocked node. */
    public void checkSkippedEdges(List<Edge> edges, Outcome outcome, Object evidence) {
        edgeWriteChecker.checkSkippedEdges(edges, outcome, evidence);
        removalChecker.addEdgeWrite(edges, outcome.dropAcknowledgement());
    }

    /**
     * Takes every bulk load, whatever its outcome, in any order. The rules for ids need nothing more, because a load is
     * one version like any other.
     */
    public void checkBulkLoad(BulkLoad load, Object evidence) {
        edgeWriteChecker.checkLoad(load, evidence);
        removalChecker.addLoad(load);
        feedChecker.addLoad(load);
    }

    /** Takes every valid ban write, whatever its outcome, in any order. */
    public void checkBanWrite(BanWrite write, Object evidence) {
        banChecker.addWrite(write, evidence);
        removalChecker.addBanWrite(write, evidence);
    }

    /** Takes the count of a dry run that has read version. */
    public void checkDryRun(Removal.Selector selector, long version, long edgeCount, Object evidence) {
        removalChecker.checkDryRun(selector, version, edgeCount, evidence);
    }

    /** Applies the rules that need every write. */
    public void finishWriteChecks() {
        removalChecker.checkRemovals();
        edgeWriteChecker.checkUnexplainedEdges();
        banChecker.checkNodes();
    }

    /** Applies the rules that need every answer. */
    public void finishAnswerChecks() {
        idChecker.checkPeriods(referenceGraph.getPeriods());
    }

    /**
     * Takes all pages that one consumer has read after afterVersion. It must follow every load, and answers that name the id
     * of every component from oldestVersion on, which is 0 without a retention.
     */
    public void checkFeed(
            long afterVersion, long resolvedVersion, long oldestVersion, List<FeedEvent> events, Object evidence) {
        feedChecker.checkFeed(afterVersion, resolvedVersion, oldestVersion, events, evidence);
    }
}
