package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The final ban state of each node in the input. A row of a ban list is a new decision, and so follows every change in an
 * export. The changes of exports arrive in any order, and the highest version wins.
 */
final class BanSet {
    /** One change, and those of its node that were read before it. */
    record Change(long version, boolean banned, @Nullable Change previous) {}

    /**
     * @param listRow the deciding row of the ban lists
     * @param history the changes in exports
     * @param exportVersion the version of the newest export that has one of history
     * @param createsNode true if the node must exist even if it ends unbanned
     */
    record State(@Nullable Change listRow, @Nullable Change history, long exportVersion, boolean createsNode) {
        boolean isFromExport() {
            return listRow == null;
        }

        /**
         * Returns true if the node's changes in exports include a ban. The first change of a node is one, so an unban
         * without it is a bare node in a file that the command of 0.3.0 wrote, and no decision.
         */
        boolean hasExportBan() {
            return streamChanges().anyMatch(Change::banned);
        }

        boolean banned() {
            return Objects.requireNonNull(listRow != null ? listRow : findChange())
                    .banned();
        }

        private @Nullable Change findChange() {
            return streamChanges()
                    .reduce((newest, change) -> change.version() > newest.version() ? change : newest)
                    .orElse(null);
        }

        /** A salvage's last version can have a request that failed. If it took effect, a newer export has it too. */
        private Stream<Change> streamUnrefutedChanges(State other) {
            return streamChanges()
                    .filter(change -> change.version() < exportVersion || other.exportVersion <= exportVersion);
        }

        private Stream<Change> streamChanges() {
            return Stream.iterate(history, Objects::nonNull, Change::previous);
        }
    }

    private final Map<String, State> states = new LinkedHashMap<>();
    private final Map<String, Change> openExportChanges = new LinkedHashMap<>();
    private @Nullable String contradictedNode;

    /** A change from an export counts once {@link #closeExport} has followed it. */
    void addChange(BanChange change, boolean isFromExport) {
        if (isFromExport) {
            openExportChanges.compute(
                    change.node(), (_, previous) -> new Change(change.version(), change.banned(), previous));
        } else {
            var row = new Change(change.version(), change.banned(), null);
            addState(change.node(), new State(row, null, 0, change.banned()));
        }
    }

    void closeExport(long exportVersion) {
        openExportChanges.forEach((node, history) -> addState(node, new State(null, history, exportVersion, true)));
        openExportChanges.clear();
    }

    void addAll(BanSet later) {
        later.states.forEach(this::addState);
        contradictedNode = contradictedNode != null ? contradictedNode : later.contradictedNode;
    }

    /** Returns a node to which two exports of one version give opposite states, or null. */
    @Nullable
    String findContradictedNode() {
        return contradictedNode;
    }

    State getState(String node) {
        return Objects.requireNonNull(states.get(node));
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

    private void addState(String node, State state) {
        states.merge(node, state, (old, added) -> {
            if (old.isFromExport()
                    && added.isFromExport()
                    && old.exportVersion() == added.exportVersion()
                    && old.banned() != added.banned()) {
                contradictedNode = node;
            }
            Change history = null;
            for (Change change : Stream.concat(
                            old.streamUnrefutedChanges(added).toList().reversed().stream(),
                            added.streamUnrefutedChanges(old))
                    .toList()) {
                history = new Change(change.version(), change.banned(), history);
            }
            return new State(
                    selectListRow(old.listRow(), added.listRow()),
                    history,
                    Math.max(old.exportVersion(), added.exportVersion()),
                    old.createsNode() || added.createsNode());
        });
    }

    /** The later row wins, unless both have a version and its version is lower. */
    private static @Nullable Change selectListRow(@Nullable Change earlier, @Nullable Change later) {
        return later == null || (earlier != null && later.version() > 0 && later.version() < earlier.version())
                ? earlier
                : later;
    }
}
