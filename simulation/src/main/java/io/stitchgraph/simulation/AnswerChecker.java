package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.simulation.History.Answer;
import io.stitchgraph.simulation.History.ConnectedAnswer;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.ListingAnswer;
import io.stitchgraph.simulation.History.NodeAnswer;
import io.stitchgraph.simulation.ReferenceGraph.Component;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Compares each answer with the reference graph at the answer's version. */
final class AnswerChecker {
    private final ExportAnswer finalExport;
    private final ToIntFunction<String> getShardId;
    private final ReferenceGraph graph;

    private AnswerChecker(ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        this.finalExport = finalExport;
        this.getShardId = getShardId;
        graph = new ReferenceGraph(finalExport);
    }

    static void checkAnswers(List<Answer> answers, ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        var checker = new AnswerChecker(finalExport, getShardId);
        answers.stream().sorted(Comparator.comparingLong(Answer::version)).forEachOrdered(checker::checkAnswer);
    }

    private void checkAnswer(Answer answer) {
        checkThat(
                answer.version() <= finalExport.version(),
                "%s has version=%d, above the final version=%d",
                answer.origin(),
                answer.version(),
                finalExport.version());
        graph.advanceToVersion(answer.version());
        switch (answer) {
            case ConnectedAnswer connected -> checkConnected(connected);
            case NodeAnswer node -> checkNode(node);
            case ListingAnswer listing -> checkListing(listing);
            case ExportAnswer export -> checkExport(export);
        }
    }

    private void checkConnected(ConnectedAnswer answer) {
        Component component = graph.findComponent(answer.first());
        boolean expected = component != null && component.equals(graph.findComponent(answer.second()));
        checkThat(answer.connected() == expected, "wrong connectivity: %s", answer);
    }

    private void checkNode(NodeAnswer answer) {
        Component component = checkComponent(answer, answer.key(), answer.componentId(), answer.size());
        int expectedCount = component == null ? 0 : component.getBannedMembers().size();
        checkThat(answer.banned() == graph.isBanned(answer.key()), "wrong ban state: %s", answer);
        checkThat(answer.bannedCount() == expectedCount, "expected bannedCount=%d: %s", expectedCount, answer);
    }

    private void checkListing(ListingAnswer answer) {
        Component component = checkComponent(answer, answer.key(), answer.componentId(), answer.size());
        Collection<?> expectedItems = component == null
                ? List.of()
                : switch (answer.kind()) {
                    case MEMBERS -> component.getMembers();
                    case BANNED_MEMBERS -> component.getBannedMembers();
                    case EDGES -> component.getEdges();
                };
        checkItems(answer, answer.items(), expectedItems, answer.isComplete());
    }

    private void checkExport(ExportAnswer answer) {
        checkItems(
                answer,
                answer.edges(),
                finalExport.edges().stream()
                        .filter(edge -> isExported(answer, edge.edge().source(), edge.version()))
                        .toList(),
                answer.isComplete());
        checkItems(
                answer,
                answer.bans(),
                finalExport.bans().stream()
                        .filter(ban -> isExported(answer, ban.key(), ban.version()))
                        .toList(),
                answer.isComplete());
    }

    private boolean isExported(ExportAnswer export, String owningKey, long version) {
        Integer shardId = export.shardId();
        return version <= export.version() && (shardId == null || shardId == getShardId.applyAsInt(owningKey));
    }

    private @Nullable Component checkComponent(Answer answer, String key, @Nullable String componentId, long size) {
        Component component = graph.findComponent(key);
        int expectedSize = component == null ? 0 : component.getMembers().size();
        checkThat(size == expectedSize, "expected size=%d: %s", expectedSize, answer);
        checkThat((componentId == null) == (component == null), "wrong existence: %s", answer);
        if (component != null && componentId != null && !graph.observeId(component, componentId)) {
            throw new ViolationError("expected componentId in " + component.describeCandidateIds() + ": " + answer);
        }
        return component;
    }

    private static void checkItems(Answer answer, List<?> items, Collection<?> expectedItems, boolean isComplete) {
        Set<?> remainingItems = new HashSet<>(expectedItems);
        for (Object item : items) {
            checkThat(
                    remainingItems.remove(item),
                    "%s has a wrong or repeated item at version=%d: %s",
                    answer.origin(),
                    answer.version(),
                    item);
        }
        checkThat(
                !isComplete || remainingItems.isEmpty(),
                "%s omits items at version=%d: %s",
                answer.origin(),
                answer.version(),
                remainingItems);
    }
}
