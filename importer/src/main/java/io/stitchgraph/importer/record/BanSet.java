package io.stitchgraph.importer.record;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BanOptions;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The final ban state of each node in the input. Exports only add: a node is banned if any export has it banned at its
 * version. A row of a ban list is a new decision, and so follows every export.
 */
public final class BanSet {
    /**
     * What the input says about one node.
     *
     * @param listRow the deciding row of the ban lists
     * @param exportBan the newest of the node's last changes in the exports that is a ban
     * @param hasExportUnban true if its last change in some export is an unban
     * @param createsNode true if the node must exist even if it ends unbanned
     */
    public record State(
            @Nullable BanChange listRow, @Nullable BanChange exportBan, boolean hasExportUnban, boolean createsNode) {
        public boolean isFromExport() {
            return listRow == null;
        }

        public boolean banned() {
            return listRow != null ? listRow.banned() : hasExportBan();
        }

        public boolean hasExportBan() {
            return exportBan != null;
        }

        /** Returns the reason, the reference and the origin of the deciding row or line. */
        public BanOptions getOptions() {
            BanChange change = listRow != null ? listRow : exportBan;
            return change == null ? BanOptions.NONE : change.toOptions();
        }

        private State mergeWith(State later) {
            return new State(
                    later.listRow != null ? later.listRow : listRow,
                    exportBan == null || later.exportBan == null
                            ? (exportBan == null ? later.exportBan : exportBan)
                            : NEWEST_BAN.apply(exportBan, later.exportBan),
                    hasExportUnban || later.hasExportUnban,
                    createsNode || later.createsNode);
        }
    }

    /** The lines of an export have no order. */
    private static final BinaryOperator<BanChange> LAST_CHANGE =
            BinaryOperator.maxBy(Comparator.comparingLong(BanChange::version).thenComparing(BanChange::banned));

    /** A salvage can have the same ban as an export, without its time. */
    private static final BinaryOperator<BanChange> NEWEST_BAN = BinaryOperator.maxBy(
            Comparator.comparingLong(BanChange::version).thenComparing(change -> change.time() != null));

    private final Map<String, State> states = new LinkedHashMap<>();
    private final Map<String, BanChange> openExportChanges = new LinkedHashMap<>();

    /** Returns true if change is the last one of its node in the open export. */
    boolean hasExportChange(BanChange change) {
        return change.equals(openExportChanges.get(change.node()));
    }

    /** A change from an export counts once {@link #closeExport} has followed it. */
    void addChange(BanChange change, boolean isFromExport) {
        if (isFromExport) {
            openExportChanges.merge(change.node(), change, LAST_CHANGE);
        } else {
            addState(change.node(), new State(change, null, false, change.banned()));
        }
    }

    void closeExport() {
        openExportChanges.forEach((node, change) ->
                addState(node, new State(null, change.banned() ? change : null, !change.banned(), true)));
        openExportChanges.clear();
    }

    void addAll(BanSet later) {
        later.states.forEach(this::addState);
    }

    public State getState(String node) {
        return Objects.requireNonNull(states.get(node));
    }

    public List<String> getBannedNodes() {
        return selectNodes(State::banned);
    }

    /** Returns the nodes that a ban list unbans. An export unbans none. */
    public List<String> getUnbannedNodes() {
        return selectNodes(state -> !state.isFromExport() && !state.banned());
    }

    public List<String> selectNodes(Predicate<State> filter) {
        return states.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void addState(String node, State state) {
        states.merge(node, state, State::mergeWith);
    }
}
