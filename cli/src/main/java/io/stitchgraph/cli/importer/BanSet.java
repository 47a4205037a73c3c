package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The final ban state of each node in the input. Changes arrive in any order, and the highest version wins. */
final class BanSet {
    /** @param isFromExport true for a past decision, and false for a new one, such as a row of a ban list */
    record State(long version, boolean banned, boolean wasEverBanned, boolean isFromExport) {}

    private final Map<String, State> states = new LinkedHashMap<>();

    /** Of two changes with the same version, the later one wins. */
    void addChange(BanChange change, boolean isFromExport) {
        addState(change.node(), new State(change.version(), change.banned(), change.banned(), isFromExport));
    }

    void addAll(BanSet later) {
        later.states.forEach(this::addState);
    }

    private void addState(String node, State state) {
        states.merge(node, state, (old, added) -> {
            State newest = added.version() >= old.version() ? added : old;
            return new State(
                    newest.version(),
                    newest.banned(),
                    old.wasEverBanned() || added.wasEverBanned(),
                    newest.isFromExport());
        });
    }

    List<String> getBannedNodes() {
        return selectNodes(State::banned);
    }

    List<String> selectNodes(Predicate<State> filter) {
        return states.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
