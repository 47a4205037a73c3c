package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** The final ban state of each node in the input. Changes arrive in any order, and the highest version wins. */
final class BanSet {
    private static final int BATCH_SIZE = 5_000;

    private record State(long version, boolean banned, boolean wasEverBanned) {}

    private final Map<String, State> states = new LinkedHashMap<>();

    /** Of two changes with the same version, the later one wins. */
    void addChange(BanChange change) {
        states.merge(change.node(), new State(change.version(), change.banned(), change.banned()), (old, added) -> {
            State newest = added.version() >= old.version() ? added : old;
            return new State(newest.version(), newest.banned(), old.wasEverBanned() || added.wasEverBanned());
        });
    }

    List<String> getBannedNodes() {
        return selectNodes(State::banned);
    }

    /**
     * Gives each node its final state, after the edges are stored. Returns the last version written, or 0. Repeating it
     * after a failure gives the same result.
     */
    long applyChanges(StitchgraphClient client) {
        // A node that only a removed ban named still exists, and only a ban creates a node without an edge.
        List<String> missingNodes = new ArrayList<>();
        for (List<String> batch : splitIntoBatches(selectNodes(state -> state.wasEverBanned() && !state.banned()))) {
            client.readComponents(batch, ReadMode.FRESH).components().stream()
                    .filter(component -> !component.exists())
                    .forEach(component -> missingNodes.add(component.node()));
        }
        long version = writeBans(client, missingNodes, true);
        version = Math.max(version, writeBans(client, selectNodes(state -> !state.banned()), false));
        return Math.max(version, writeBans(client, getBannedNodes(), true));
    }

    private List<String> selectNodes(Predicate<State> filter) {
        return states.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static long writeBans(StitchgraphClient client, List<String> nodes, boolean banned) {
        long version = 0;
        for (List<String> batch : splitIntoBatches(nodes)) {
            version = client.writeBans(batch, banned);
        }
        return version;
    }

    private static List<List<String>> splitIntoBatches(List<String> nodes) {
        return nodes.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList();
    }
}
