package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.http.request.GraphRequests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the ban states of an import. A state from an export yields to any opposite decision in the cluster, except one
 * that the restore in progress may have written from an older or damaged file. Owned by the parsing thread.
 */
final class BanWriter {
    private static final int BATCH_SIZE = 5_000;

    /** Makes the cluster skip each node for which it has any opposite decision. */
    private static final long BEFORE_ALL_DECISIONS = 0;

    private final StitchgraphClient listClient;
    private final StitchgraphClient exportClient;
    private final RestoreSession session;
    private final Set<String> skippedNodes = new LinkedHashSet<>();
    private final List<String> replacedNodes = new ArrayList<>();
    private long version;
    private long exportBanVersion;
    private boolean hasWrittenUnbans;

    BanWriter(StitchgraphClient listClient, StitchgraphClient exportClient, RestoreSession session) {
        this.listClient = listClient;
        this.exportClient = exportClient;
        this.session = session;
    }

    static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream().gather(Gatherers.<T>windowFixed(BATCH_SIZE)).toList();
    }

    /**
     * Writes the states of bans that are from exports and equal banned. isExact is false if bans may lack changes. In a
     * restore the unbans follow the bans at once, so that no row of a ban list is between this run's versions.
     */
    void writeExportStates(BanSet bans, boolean banned, boolean isExact) {
        if (!banned && hasWrittenUnbans) {
            return;
        }
        Map<Long, List<String>> nodesByVersion =
                bans
                        .selectNodes(state -> state.isFromExport() && state.hasExportBan() && state.banned() == banned)
                        .stream()
                        .collect(Collectors.groupingBy(
                                node -> bans.getState(node).exportVersion(), TreeMap::new, Collectors.toList()));
        nodesByVersion.forEach((exportVersion, allNodes) -> {
            RestoreStatus restore = session.beginBans(exportVersion, isExact);
            List<String> nodes =
                    restore != null && banned ? omitBannedNodes(bans, allNodes, restore, exportVersion) : allNodes;
            Set<String> skipped = new LinkedHashSet<>(writeExportNodes(nodes, banned, BEFORE_ALL_DECISIONS));
            if (restore != null && isExact) {
                replaceOlderStates(bans, skipped, banned, exportVersion);
            }
            skippedNodes.addAll(skipped);
        });
        if (banned && session.getRestoreId() != RestoreSession.NO_RESTORE) {
            writeExportStates(bans, false, isExact);
            hasWrittenUnbans = true;
        }
    }

    void writeListStates(List<String> nodes, boolean banned, long basedOnVersion) {
        for (List<String> batch : splitIntoBatches(nodes)) {
            BanResult result = listClient.changeBans(batch, banned, basedOnVersion);
            version = Math.max(version, result.version());
            skippedNodes.addAll(result.skippedNodes());
        }
    }

    /** Forgets the skipped nodes that have the input's state anyway. */
    void dropEqualStates(BanSet bans) {
        Set<String> bannedNodes = selectBannedNodes(List.copyOf(skippedNodes), ReadMode.FRESH);
        skippedNodes.removeIf(
                node -> bannedNodes.contains(node) == bans.getState(node).banned());
    }

    /** Returns the nodes that keep the cluster's decision. */
    Set<String> getSkippedNodes() {
        return skippedNodes;
    }

    /** Returns the nodes whose state from an older or damaged file has given way. */
    List<String> getReplacedNodes() {
        return replacedNodes;
    }

    long getVersion() {
        return version;
    }

    /** Returns the version of the last state from an export. Every later decision is no export's. */
    long getExportBanVersion() {
        return exportBanVersion;
    }

    /**
     * A second ban would hide who has decided the first. It is needed only to keep out the unban of an older run that may
     * still be replacing states.
     */
    private List<String> omitBannedNodes(BanSet bans, List<String> nodes, RestoreStatus restore, long exportVersion) {
        List<RestoreStatus.BanWrite> runningWrites = selectOlderWrites(restore, exportVersion).stream()
                .filter(write -> write.exact() && write.endVersion() == null)
                .toList();
        Set<String> bannedNodes = selectBannedNodes(nodes, ReadMode.FRESH);
        return nodes.stream()
                .filter(node -> !bannedNodes.contains(node)
                        || runningWrites.stream().anyMatch(write -> isOpposite(bans, node, write)))
                .toList();
    }

    /**
     * Writes those of skipped again that another run has given the opposite state, and removes them from skipped. A run
     * that has not finished may still be writing, but it writes each node once, so the loop ends.
     */
    private void replaceOlderStates(BanSet bans, Set<String> skipped, boolean banned, long exportVersion) {
        boolean wasOvertaken = true;
        while (wasOvertaken && !skipped.isEmpty()) {
            wasOvertaken = false;
            // A newer export that the next step does not show writes its states after this version, so they stay.
            long currentVersion = exportClient.readVersion();
            RestoreStatus restore = session.beginBans(exportVersion, true);
            if (restore == null || findNewestVersion(restore) > exportVersion) {
                return;
            }
            ToLongFunction<RestoreStatus.BanWrite> getEndVersion =
                    write -> Objects.requireNonNullElse(write.endVersion(), currentVersion);
            List<RestoreStatus.BanWrite> olderWrites = selectOlderWrites(restore, exportVersion).stream()
                    .sorted(Comparator.comparingLong(getEndVersion).reversed())
                    .toList();
            Set<String> remainingNodes = new LinkedHashSet<>(skipped);
            for (RestoreStatus.BanWrite write : olderWrites) {
                long endVersion = getEndVersion.applyAsLong(write);
                List<String> nodes = remainingNodes.stream()
                        .filter(node -> isOpposite(bans, node, write))
                        .toList();
                // An unban leaves no trace in the states, so only the bans of a run can be told from other decisions.
                Set<String> writtenNodes =
                        banned ? new LinkedHashSet<>(nodes) : selectBannedNodes(nodes, ReadMode.pinned(endVersion));
                if (!banned) {
                    writtenNodes.removeAll(
                            selectBannedNodes(List.copyOf(writtenNodes), ReadMode.pinned(write.startVersion())));
                }
                remainingNodes.removeAll(writtenNodes);
                List<String> keptNodes = writeExportNodes(List.copyOf(writtenNodes), banned, endVersion);
                keptNodes.forEach(writtenNodes::remove);
                skipped.removeAll(writtenNodes);
                replacedNodes.addAll(writtenNodes);
                wasOvertaken |= !keptNodes.isEmpty() && write.endVersion() == null;
            }
        }
    }

    private List<RestoreStatus.BanWrite> selectOlderWrites(RestoreStatus restore, long exportVersion) {
        return restore.banWrites().stream()
                .filter(write -> !Objects.equals(write.runId(), session.getRunId())
                        && (write.exportVersion() < exportVersion || !write.exact()))
                .toList();
    }

    private static boolean isOpposite(BanSet bans, String node, RestoreStatus.BanWrite write) {
        return bans.getState(node).isOppositeAt(write.exportVersion(), write.exact());
    }

    private Set<String> selectBannedNodes(List<String> nodes, ReadMode mode) {
        Set<String> bannedNodes = new LinkedHashSet<>();
        for (List<String> batch : nodes.stream()
                .gather(Gatherers.<String>windowFixed(GraphRequests.MAX_CHECK_COUNT))
                .toList()) {
            List<Boolean> states = exportClient.readRestoreBans(batch, mode);
            IntStream.range(0, batch.size())
                    .filter(states::get)
                    .mapToObj(batch::get)
                    .forEach(bannedNodes::add);
        }
        return bannedNodes;
    }

    /** Returns the skipped nodes. */
    private List<String> writeExportNodes(List<String> nodes, boolean banned, long basedOnVersion) {
        List<String> skipped = new ArrayList<>();
        for (List<String> batch : splitIntoBatches(nodes)) {
            BanResult result = exportClient.changeBans(batch, banned, basedOnVersion);
            exportBanVersion = Math.max(exportBanVersion, result.version());
            version = Math.max(version, result.version());
            skipped.addAll(result.skippedNodes());
        }
        return skipped;
    }

    static long findNewestVersion(RestoreStatus restore) {
        return Stream.concat(
                        restore.exportVersions().stream(),
                        restore.banWrites().stream().map(RestoreStatus.BanWrite::exportVersion))
                .reduce(0L, Math::max);
    }
}
