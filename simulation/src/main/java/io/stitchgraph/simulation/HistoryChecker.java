package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.oracle.AnswerChecker;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.FinalGraph;
import io.stitchgraph.oracle.Findings;
import io.stitchgraph.oracle.ItemChecker;
import io.stitchgraph.oracle.Oracle;
import io.stitchgraph.oracle.Removal;
import io.stitchgraph.oracle.StoredHistory;
import io.stitchgraph.simulation.History.Answer;
import io.stitchgraph.simulation.History.AuditAnswer;
import io.stitchgraph.simulation.History.ConnectedAnswer;
import io.stitchgraph.simulation.History.EdgeWrite;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.ListingAnswer;
import io.stitchgraph.simulation.History.NodeAnswer;
import io.stitchgraph.simulation.History.StoredEdge;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Passes a history to the {@link Oracle}, and throws at its first violation. */
final class HistoryChecker {
    private static final Findings FINDINGS = (_, description, evidence) -> {
        throw new ViolationError(description + ": " + evidence);
    };

    private HistoryChecker() {}

    static void checkHistory(History history, ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        Oracle oracle = createOracle(history, finalExport, getShardId);
        for (History.Skip skip : history.skips()) {
            oracle.checkSkippedEdges(
                    skip.edges().stream().map(HistoryChecker::convertEdge).toList(), skip.outcome(), skip.outcome());
        }
        for (EdgeWrite write : history.edgeWrites()) {
            oracle.checkEdgeWrite(
                    write.edges().stream().map(HistoryChecker::convertEdge).toList(), write.outcome(), write.outcome());
        }
        history.banWrites().forEach(write -> oracle.checkBanWrite(write, write));
        history.loads().forEach(load -> oracle.checkBulkLoad(load, "load with version=" + load.version()));
        oracle.finishWriteChecks();
        checkAnswers(oracle, history.answers(), finalExport);
    }

    /** Takes finalExport as correct, for a history whose writes may have been lost. */
    static void checkAnswers(History history, ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        checkAnswers(createOracle(history, finalExport, getShardId), history.answers(), finalExport);
    }

    private static void checkAnswers(Oracle oracle, List<Answer> answers, ExportAnswer finalExport) {
        for (Answer answer : answers) {
            checkThat(
                    answer.version() <= finalExport.version(),
                    "%s has version=%d, above the final version=%d",
                    answer.origin(),
                    answer.version(),
                    finalExport.version());
            checkAnswer(oracle, answer);
        }
        oracle.finishAnswerChecks();
        for (Answer answer : answers) {
            if (answer instanceof History.FeedAnswer feed) {
                oracle.checkFeed(
                        feed.afterVersion(), feed.version(), feed.oldestVersion(), feed.events(), feed.origin());
            }
        }
    }

    /** The answers must have a whole export of the version before each removal. */
    private static Oracle createOracle(History history, ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        NavigableMap<Long, List<Removal>> removalsByVersion = history.removals().stream()
                .collect(Collectors.groupingBy(Removal::getVersion, TreeMap::new, Collectors.toList()));
        LongFunction<FinalGraph> findSegmentEnd = startVersion -> {
            Long nextVersion = removalsByVersion.higherKey(startVersion);
            return convertExport(nextVersion == null ? finalExport : findExport(history, nextVersion - 1), getShardId);
        };
        var stored = new StoredHistory(findSegmentEnd.apply(0));
        removalsByVersion.forEach((version, removals) -> stored.addRemovals(removals, findSegmentEnd.apply(version)));
        history.unblocks().forEach(unblock -> stored.addUnblock(unblock.keys(), unblock.version()));
        return new Oracle(stored, FINDINGS);
    }

    private static ExportAnswer findExport(History history, long version) {
        return history.answers().stream()
                .flatMap(answer -> answer instanceof ExportAnswer export ? Stream.of(export) : Stream.empty())
                .filter(export -> export.version() == version && export.shardId() == null && export.isComplete())
                .findFirst()
                .orElseThrow();
    }

    private static FinalGraph convertExport(ExportAnswer export, ToIntFunction<String> getShardId) {
        var graph = new FinalGraph(FINDINGS);
        export.edges()
                .forEach(stored -> graph.addEdge(
                        getShardId.applyAsInt(stored.edge().source()), convertEdge(stored.edge()), stored.version()));
        export.bans()
                .forEach(ban ->
                        graph.addBanChange(getShardId.applyAsInt(ban.key()), ban.key(), ban.banned(), ban.version()));
        return graph;
    }

    private static void checkAnswer(Oracle oracle, Answer answer) {
        AnswerChecker checker = oracle.getAnswerChecker();
        long version = answer.version();
        switch (answer) {
            case ConnectedAnswer pair ->
                checker.checkConnected(pair.first(), pair.second(), version, pair.connected(), pair);
            case History.SearchAnswer search -> search.check().accept(oracle.getPathChecker(), search.origin());
            case History.DryRunAnswer dryRun ->
                oracle.checkDryRun(dryRun.selector(), version, dryRun.edgeCount(), dryRun);
            case History.FeedAnswer _ -> {} // It needs the ids of all other answers.
            case AuditAnswer audit -> checker.checkTotals(version, audit.totals(), audit);
            case NodeAnswer node -> {
                checker.checkComponent(node.key(), version, node.componentId(), node.size(), node);
                checker.checkBans(node.key(), version, node.banned(), node.bannedCount(), node);
            }
            case ListingAnswer listing -> {
                checker.checkComponent(listing.key(), version, listing.componentId(), listing.size(), listing);
                ItemChecker items = checker.startListing(listing.key(), listing.kind(), version);
                for (Object item : listing.items()) {
                    if (item instanceof StoredEdge stored) {
                        items.checkEdge(convertEdge(stored.edge()), stored.version(), listing.origin());
                    } else {
                        items.checkMember((String) item, listing.origin());
                    }
                }
                if (listing.isComplete()) {
                    items.checkCompleteness(listing.origin());
                }
            }
            case ExportAnswer export -> {
                ItemChecker items = checker.startExport(export.shardId(), version);
                export.edges()
                        .forEach(stored ->
                                items.checkEdge(convertEdge(stored.edge()), stored.version(), export.origin()));
                export.bans()
                        .forEach(ban -> items.checkBanChange(ban.key(), ban.banned(), ban.version(), export.origin()));
                if (export.isComplete()) {
                    items.checkCompleteness(export.origin());
                }
            }
        }
    }

    static Edge convertEdge(TextEdge edge) {
        return new Edge(edge.source(), edge.target(), edge.type());
    }
}
