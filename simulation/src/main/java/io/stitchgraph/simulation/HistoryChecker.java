package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.simulation.History.EdgeWrite;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.StoredEdge;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The oracle. The final export says which version each write received. It is first checked against what clients sent
 * and had acknowledged, and then defines the graph that every answer must match.
 */
final class HistoryChecker {
    private HistoryChecker() {}

    static void checkHistory(History history, ExportAnswer finalExport, ToIntFunction<String> getShardId) {
        checkEdges(history.edgeWrites(), finalExport.edges());
        BanChecker.checkBans(history.banWrites(), finalExport.bans());
        AnswerChecker.checkAnswers(history.answers(), finalExport, getShardId);
    }

    private static void checkEdges(List<EdgeWrite> writes, List<StoredEdge> storedEdges) {
        Map<TextEdge, Long> storedVersions = new HashMap<>();
        for (StoredEdge stored : storedEdges) {
            checkThat(storedVersions.put(stored.edge(), stored.version()) == null, "stored twice: %s", stored);
        }
        Map<TextEdge, Long> versionsBeforeFirstWrite = new HashMap<>();
        for (EdgeWrite write : writes) {
            for (TextEdge edge : write.edges()) {
                versionsBeforeFirstWrite.merge(edge, write.outcome().priorObservedVersion(), Math::min);
                checkThat(
                        storedVersions.getOrDefault(edge, History.UNACKNOWLEDGED)
                                <= write.outcome().version(),
                        "lost write: %s has storedVersion=%s after %s",
                        edge,
                        storedVersions.get(edge),
                        write.outcome());
            }
        }
        for (StoredEdge stored : storedEdges) {
            checkThat(
                    stored.version() > versionsBeforeFirstWrite.getOrDefault(stored.edge(), Long.MAX_VALUE),
                    "%s was not sent before its version existed",
                    stored);
        }
    }
}
