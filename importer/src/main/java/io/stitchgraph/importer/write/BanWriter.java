package io.stitchgraph.importer.write;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SourceExport;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.read.BanSet;
import io.stitchgraph.importer.read.ExportSummary;
import io.stitchgraph.importer.read.RecordSink;
import io.stitchgraph.protocol.api.HistoryId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Writes the ban states of an import. The shards decide which states an export's replace. Owned by the parsing thread.
 */
final class BanWriter {
    /** The limit of the API for one request. */
    private static final int MAX_CHECK_COUNT = 1_000;

    private static final int BATCH_SIZE = 5_000;

    /** The changes of source between two gaps of its history. */
    private record ExportEpoch(BanSet.Source source, long endVersion) {
        static ExportEpoch createFor(BanSet.ExportChange change) {
            return new ExportEpoch(change.source(), change.findEpochEndVersion());
        }
    }

    private final StitchgraphClient listClient;
    private final StitchgraphClient exportClient;
    private final RestoreSession session;
    private final LongConsumer versionListener;
    private final Set<String> skippedNodes = new LinkedHashSet<>();
    private final Set<String> replacedUnbanNodes = new LinkedHashSet<>();
    private long version;

    BanWriter(
            StitchgraphClient listClient,
            StitchgraphClient exportClient,
            RestoreSession session,
            LongConsumer versionListener) {
        this.versionListener = versionListener;
        this.listClient = listClient;
        this.exportClient = exportClient;
        this.session = session;
    }

    static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream().gather(Gatherers.<T>windowFixed(BATCH_SIZE)).toList();
    }

    /** Writes the states in sink that are from exports and equal banned. The exports must be from one cluster. */
    void writeExportStates(RecordSink sink, boolean banned) {
        BanSet bans = sink.getBans();
        String clusterId = sink.getExports().getCompleteFiles().stream()
                .map(ExportSummary::findClusterId)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        Function<String, BanSet.ExportChange> toChange =
                node -> Objects.requireNonNull(bans.getState(node).findChangeToWrite(banned));
        Map<ExportEpoch, List<String>> nodesByEpoch =
                bans.selectNodes(state -> state.findChangeToWrite(banned) != null).stream()
                        .collect(Collectors.groupingBy(
                                toChange.andThen(ExportEpoch::createFor), LinkedHashMap::new, Collectors.toList()));
        nodesByEpoch.forEach((epoch, nodes) -> {
            HistoryId historyId = epoch.source().historyId();
            boolean isRestore = session.beginBans(epoch.source().version()) != null;
            BiFunction<List<String>, Boolean, BanResult> writeBatch =
                    (batch, keepsLaterUnbans) -> exportClient.writeExportBans(
                            batch,
                            banned,
                            new SourceExport(
                                    clusterId,
                                    epoch.source().version(),
                                    ClusterWriter.isExact(sink),
                                    isRestore,
                                    historyId == null ? null : historyId.formatText(),
                                    epoch.endVersion(),
                                    batch.stream()
                                            .map(node -> bans.getState(node).findMinVersion(toChange.apply(node)))
                                            .toList(),
                                    keepsLaterUnbans));
            for (List<String> batch : splitIntoBatches(nodes)) {
                BanResult result = writeBatch.apply(batch, banned);
                if (banned && !result.skippedNodes().isEmpty()) {
                    // Only the first request skips a salvage's later unban, so the difference is the nodes that had
                    // one.
                    List<String> keptNodes = result.skippedNodes();
                    versionListener.accept(result.version());
                    result = writeBatch.apply(keptNodes, false);
                    Set<String> stillSkippedNodes = Set.copyOf(result.skippedNodes());
                    keptNodes.stream()
                            .filter(node -> !stillSkippedNodes.contains(node))
                            .forEach(replacedUnbanNodes::add);
                }
                recordResult(result);
            }
        });
    }

    /** Each batch uses the first of basedOnVersions that the cluster accepts. */
    void writeListStates(List<String> nodes, boolean banned, List<Long> basedOnVersions) {
        splitIntoBatches(nodes).forEach(batch -> recordResult(changeBans(batch, banned, basedOnVersions)));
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

    /** Returns the nodes whose ban has replaced an earlier run's unban that may be newer. */
    List<String> getReplacedUnbanNodes() {
        return List.copyOf(replacedUnbanNodes);
    }

    long getVersion() {
        return version;
    }

    private BanResult changeBans(List<String> nodes, boolean banned, List<Long> basedOnVersions) {
        try {
            return listClient.changeBans(nodes, banned, basedOnVersions.getFirst());
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT || basedOnVersions.size() == 1) {
                throw exception;
            }
            return changeBans(nodes, banned, basedOnVersions.subList(1, basedOnVersions.size()));
        }
    }

    private void recordResult(BanResult result) {
        version = Math.max(version, result.version());
        versionListener.accept(result.version());
        skippedNodes.addAll(result.skippedNodes());
    }

    private Set<String> selectBannedNodes(List<String> nodes, ReadMode mode) {
        Set<String> bannedNodes = new LinkedHashSet<>();
        for (List<String> batch : nodes.stream()
                .gather(Gatherers.<String>windowFixed(MAX_CHECK_COUNT))
                .toList()) {
            List<Boolean> states = exportClient.readRestoreBans(batch, mode);
            IntStream.range(0, batch.size())
                    .filter(states::get)
                    .mapToObj(batch::get)
                    .forEach(bannedNodes::add);
        }
        return bannedNodes;
    }
}
