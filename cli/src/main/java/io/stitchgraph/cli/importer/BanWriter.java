package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    BanWriter(StitchgraphClient listClient, StitchgraphClient exportClient, RestoreSession session) {
        this.listClient = listClient;
        this.exportClient = exportClient;
        this.session = session;
    }

    static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream().gather(Gatherers.<T>windowFixed(BATCH_SIZE)).toList();
    }

    /** Writes the states of bans that are from exports and equal banned. isExact is false if bans may lack changes. */
    void writeExportStates(BanSet bans, boolean banned, boolean isExact) {
        Map<Long, List<String>> nodesByVersion =
                bans.selectNodes(state -> state.isFromExport() && state.banned() == banned).stream()
                        .collect(Collectors.groupingBy(
                                node -> bans.getState(node).exportVersion(), TreeMap::new, Collectors.toList()));
        nodesByVersion.forEach((exportVersion, nodes) -> {
            RestoreStatus restore = session.beginBans(exportVersion, isExact);
            Set<String> skipped = new LinkedHashSet<>(writeExportNodes(nodes, banned, BEFORE_ALL_DECISIONS));
            if (restore != null && isExact) {
                replaceOlderStates(bans, skipped, banned, exportVersion);
            }
            skippedNodes.addAll(skipped);
        });
    }

    void writeListStates(List<String> nodes, boolean banned, long basedOnVersion) {
        for (List<String> batch : splitIntoBatches(nodes)) {
            BanResult result = listClient.changeBans(batch, banned, basedOnVersion);
            version = Math.max(version, result.version());
            skippedNodes.addAll(result.skippedNodes());
        }
    }

    /** Forgets the skipped nodes that have the input's state anyway. The cluster must answer reads. */
    void dropEqualStates(BanSet bans) {
        for (List<String> batch : splitIntoBatches(List.copyOf(skippedNodes))) {
            for (Component node :
                    exportClient.readComponents(batch, ReadMode.FRESH).components()) {
                if (node.banned() == bans.getState(node.node()).banned()) {
                    skippedNodes.remove(node.node());
                }
            }
        }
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
     * Writes those of skipped again that another run can have given the opposite state, and removes them from skipped. A
     * run that has not finished may still be writing, but it writes each node once, so the loop ends.
     */
    private void replaceOlderStates(BanSet bans, Set<String> skipped, boolean banned, long exportVersion) {
        long basedOnVersion = BEFORE_ALL_DECISIONS;
        while (!skipped.isEmpty()) {
            // A newer export that the next step does not show writes its states after this version, so they stay.
            long currentVersion = exportClient.readVersion();
            RestoreStatus restore = session.beginBans(exportVersion, true);
            if (restore == null || findNewestVersion(restore) > exportVersion) {
                return;
            }
            List<RestoreStatus.BanWrite> olderWrites = restore.banWrites().stream()
                    .filter(write -> !Objects.equals(write.runId(), session.getRunId())
                            && (write.exportVersion() < exportVersion || !write.exact()))
                    .toList();
            long endVersion = olderWrites.stream()
                    .mapToLong(write -> Objects.requireNonNullElse(write.endVersion(), currentVersion))
                    .max()
                    .orElse(BEFORE_ALL_DECISIONS);
            List<String> nodes = skipped.stream()
                    .filter(node -> olderWrites.stream()
                            .anyMatch(write -> bans.getState(node).isOppositeAt(write.exportVersion(), write.exact())))
                    .toList();
            if (nodes.isEmpty() || endVersion <= basedOnVersion) {
                return;
            }
            basedOnVersion = endVersion;
            Set<String> writtenNodes = new LinkedHashSet<>(nodes);
            writeExportNodes(nodes, banned, basedOnVersion).forEach(writtenNodes::remove);
            skipped.removeAll(writtenNodes);
            replacedNodes.addAll(writtenNodes);
        }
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
