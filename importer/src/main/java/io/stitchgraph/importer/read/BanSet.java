package io.stitchgraph.importer.read;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.protocol.api.HistoryId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The final ban state of each node in the input. A row of a ban list is a new decision, and so follows every change in an
 * export. The changes of exports arrive in any order, and the highest version wins.
 */
public final class BanSet {
    record Change(long version, boolean banned) {}

    /**
     * An export in the input.
     *
     * @param historyId null if its last line has none, as in a salvage
     * @param isExact false if it may lack ban changes
     */
    public record Source(long version, @Nullable HistoryId historyId, boolean isExact) {}

    /** One change in source, and those of its node that were read before it. */
    public record ExportChange(
            Change change, Source source, @Nullable ExportChange previous) {
        /** Returns the last version of source before the gap that follows change. */
        public long findEpochEndVersion() {
            HistoryId historyId = source.historyId();
            return historyId == null
                    ? source.version()
                    : Math.min(source.version(), historyId.findEpochEndVersion(change.version()));
        }

        /** The version of a salvage is only a lower bound, so it can equal that of a backup that lacks its last changes. */
        private boolean contradictsChange(ExportChange other) {
            return change.banned() != other.change.banned()
                    && source.version() == other.source.version()
                    && (source.historyId() == null) == (other.source.historyId() == null);
        }
    }

    /**
     * What the inputs say about one node.
     *
     * @param listRow the deciding row of the ban lists
     * @param history the changes in exports
     * @param createsNode true if the node must exist even if it ends unbanned
     */
    public record State(@Nullable Change listRow, @Nullable ExportChange history, boolean createsNode) {
        public boolean isFromExport() {
            return listRow == null;
        }

        /**
         * Returns true if the node's changes in exports include a ban. The first change of a node is one, so an unban
         * without it is a bare node in a file that the command of 0.3.0 wrote, and no decision.
         */
        boolean hasExportBan() {
            return streamChanges().anyMatch(item -> item.change().banned());
        }

        public boolean banned() {
            return (listRow != null ? listRow : findChange().change()).banned();
        }

        /** Returns the deciding change of history, from the newest export that has it. */
        ExportChange findChange() {
            return streamChanges().max(CHANGE_ORDER).orElseThrow();
        }

        /**
         * Returns the change to send to the shard for the state banned, or null. A node has both if an export that is newer
         * than its deciding unban still bans it. The shard then skips the unban, as it does in separate runs.
         * A ban is sent with the newest export that has that state.
         */
        @Nullable
        public ExportChange findChangeToWrite(boolean banned) {
            if (!isFromExport() || !hasExportBan()) {
                return null;
            }
            ExportChange deciding = findChange();
            if (!banned) {
                return deciding.change().banned() ? null : deciding;
            }
            Map<Source, ExportChange> lastChanges = streamChanges()
                    .collect(Collectors.toMap(ExportChange::source, item -> item, BinaryOperator.maxBy(CHANGE_ORDER)));
            return lastChanges.values().stream()
                    .filter(item -> item.change().banned())
                    .filter(item -> deciding.change().banned()
                            || item.change().version() >= findMinVersion(deciding)
                            || (item.source().isExact() && item.source().version() > deciding.findEpochEndVersion()))
                    .max(Comparator.comparingLong(item -> item.source().version()))
                    .map(item -> deciding.change().banned()
                            ? new ExportChange(deciding.change(), item.source(), null)
                            : item)
                    .orElse(null);
        }

        /**
         * Returns the version by which the shard orders candidate. An unban that is the node's first change after a gap may
         * have been in flight in a disk copy, and so precede the bans that the gap has lost.
         */
        public long findMinVersion(ExportChange candidate) {
            long version = candidate.change().version();
            return candidate.change().banned()
                    ? version
                    : streamChanges()
                            .filter(item -> item.source().equals(candidate.source())
                                    && item.change().version() < version)
                            .max(CHANGE_ORDER)
                            .map(previous -> Math.min(version, previous.findEpochEndVersion() + 1))
                            .orElse(version);
        }

        private Stream<ExportChange> streamChanges() {
            return Stream.iterate(history, Objects::nonNull, ExportChange::previous);
        }
    }

    private static final Comparator<ExportChange> CHANGE_ORDER = Comparator.<ExportChange>comparingLong(
                    item -> item.change().version())
            .thenComparing(item -> item.change().banned())
            .thenComparingLong(item -> item.source().version());

    private final Map<String, State> states = new LinkedHashMap<>();
    private final Map<String, List<Change>> openExportChanges = new LinkedHashMap<>();
    private @Nullable String contradictedNode;

    /** A change from an export counts once {@link #closeExport} has followed it. */
    void addChange(BanChange change, boolean isFromExport) {
        var row = new Change(change.version(), change.banned());
        if (isFromExport) {
            openExportChanges
                    .computeIfAbsent(change.node(), _ -> new ArrayList<>(1))
                    .add(row);
        } else {
            addState(change.node(), new State(row, null, change.banned()));
        }
    }

    void closeExport(Source source) {
        openExportChanges.forEach((node, changes) -> {
            ExportChange history = null;
            for (Change change : changes) {
                history = new ExportChange(change, source, history);
            }
            addState(node, new State(null, history, true));
        });
        openExportChanges.clear();
    }

    void addAll(BanSet later) {
        later.states.forEach(this::addState);
        contradictedNode = contradictedNode != null ? contradictedNode : later.contradictedNode;
    }

    /** Returns a node to which two exports of one version give opposite states, or null. */
    @Nullable
    public String findContradictedNode() {
        return contradictedNode;
    }

    public State getState(String node) {
        return Objects.requireNonNull(states.get(node));
    }

    public List<String> getBannedNodes() {
        return selectNodes(state -> state.banned() || state.findChangeToWrite(true) != null);
    }

    public List<String> selectNodes(Predicate<State> filter) {
        return states.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void addState(String node, State state) {
        states.merge(node, state, (old, added) -> {
            if (old.isFromExport() && added.isFromExport() && old.findChange().contradictsChange(added.findChange())) {
                contradictedNode = node;
            }
            ExportChange history = old.history();
            for (ExportChange item : added.streamChanges().toList()) {
                history = new ExportChange(item.change(), item.source(), history);
            }
            return new State(
                    selectListRow(old.listRow(), added.listRow()), history, old.createsNode() || added.createsNode());
        });
    }

    /** The later row wins, unless both have a version and its version is lower. */
    private static @Nullable Change selectListRow(@Nullable Change earlier, @Nullable Change later) {
        return later == null || (earlier != null && later.version() > 0 && later.version() < earlier.version())
                ? earlier
                : later;
    }
}
