package io.stitchgraph.importer.write;

import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.BanStates;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.record.BanSet;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Writes the ban states of an import. Owned by the parsing thread. */
final class BanWriter {
    static final int BATCH_SIZE = 5_000;
    private static final int READ_BATCH_SIZE = 1_000;
    private static final int MAX_CONCURRENT_REQUESTS = 128;

    private record Batch(List<String> nodes, BanOptions options) {}

    private final StitchgraphClient listClient;
    private final StitchgraphClient exportClient;
    private final LongConsumer versionListener;
    private final Set<String> skippedNodes = new LinkedHashSet<>();
    private final Set<String> blockedNodes = new LinkedHashSet<>();

    /** The skipped nodes whose opposite decision may be older than their row. The threads of the requests add them. */
    private final Set<String> unorderedNodes = ConcurrentHashMap.newKeySet();

    BanWriter(StitchgraphClient listClient, StitchgraphClient exportClient, LongConsumer versionListener) {
        this.versionListener = versionListener;
        this.listClient = listClient;
        this.exportClient = exportClient;
    }

    static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream().gather(Gatherers.<T>windowFixed(BATCH_SIZE)).toList();
    }

    /** The result has the version of the first read, or 0 if nodes is empty. */
    static BanStates readStates(StitchgraphClient client, List<String> nodes) {
        List<BanStates> batches = nodes.stream()
                .gather(Gatherers.<String>windowFixed(READ_BATCH_SIZE))
                .map(client::readRestoreBans)
                .toList();
        return new BanStates(
                batches.isEmpty() ? 0 : batches.getFirst().version(),
                batches.stream().flatMap(batch -> batch.bannedNodes().stream()).toList(),
                batches.stream()
                        .flatMap(batch -> batch.unbannedNodes().stream())
                        .toList());
    }

    /**
     * Bans every node that an export of bans has banned. It prints each conflict before the ban that hides it, because a
     * later run could not find it again. A node that is banned already keeps its reason and reference, which may be newer.
     */
    ExportConflicts writeExportBans(BanSet bans, PrintWriter errorWriter) {
        BanStates stored = readStates(exportClient, bans.selectNodes(BanSet.State::isFromExport));
        Set<String> bannedNodes = new HashSet<>(stored.bannedNodes());
        ExportConflicts conflicts = ExportConflicts.findConflicts(stored, bans);
        conflicts.printLists(errorWriter);
        Set<String> overriddenUnbans = new LinkedHashSet<>(conflicts.overriddenUnbans());
        long basedOnVersion = conflicts.version();
        for (List<String> nodes = bans.selectNodes(state -> state.isFromExport() && state.banned());
                !nodes.isEmpty(); ) {
            long roundVersion = basedOnVersion;
            BanResult result = writeBatches(
                    node -> bannedNodes.contains(node)
                            ? BanOptions.NONE
                            : bans.getState(node).getOptions(),
                    nodes,
                    batch -> changeBans(exportClient, batch, true, roundVersion));
            // These nodes were unbanned after the comparison.
            nodes = result.skippedNodes();
            nodes.forEach(bannedNodes::remove);
            basedOnVersion = result.version();
            new ExportConflicts(
                            basedOnVersion,
                            nodes.stream().filter(overriddenUnbans::add).toList(),
                            List.of())
                    .printLists(errorWriter);
        }
        return new ExportConflicts(conflicts.version(), List.copyOf(overriddenUnbans), conflicts.keptBans());
    }

    /** Skips each node with an opposite decision after basedOnVersion, or in the opposite state if that version is lost or expired. */
    void writeListStates(BanSet bans, List<String> nodes, boolean banned, long basedOnVersion) {
        BanResult result = writeBatches(node -> bans.getState(node).getOptions(), nodes, batch -> {
            try {
                return changeBans(listClient, batch, banned, basedOnVersion);
            } catch (StitchgraphException exception) {
                if (exception.getCode() != ErrorCode.INVALID_ARGUMENT
                        && exception.getCode() != ErrorCode.VERSION_EXPIRED) {
                    throw exception;
                }
                return changeUndecidedBans(batch, banned);
            }
        });
        skippedNodes.addAll(result.skippedNodes());
    }

    private BanResult changeUndecidedBans(Batch batch, boolean banned) {
        BanStates stored = readStates(exportClient, batch.nodes());
        Set<String> opposedNodes = Set.copyOf(banned ? stored.unbannedNodes() : stored.bannedNodes());
        Map<Boolean, List<String>> nodesByIsOpposed =
                batch.nodes().stream().collect(Collectors.partitioningBy(opposedNodes::contains));
        List<String> skipped = new ArrayList<>(nodesByIsOpposed.getOrDefault(true, List.of()));
        unorderedNodes.addAll(skipped);
        List<String> nodes = nodesByIsOpposed.getOrDefault(false, List.of());
        BanResult result = nodes.isEmpty()
                ? new BanResult(0, List.of())
                : changeBans(listClient, new Batch(nodes, batch.options()), banned, stored.version());
        skipped.addAll(result.skippedNodes());
        return new BanResult(result.version(), skipped, result.blockedNodes());
    }

    /**
     * A request has one reason, and a list may have another in each row, so the requests for each BATCH_SIZE nodes run
     * concurrently. Records the blocked nodes. The result's skippedNodes are only those with an opposite decision.
     */
    private BanResult writeBatches(
            Function<String, BanOptions> getOptions, List<String> nodes, Function<Batch, BanResult> writeBatch) {
        long version = 0;
        List<String> supersededNodes = new ArrayList<>();
        for (List<String> window : splitIntoBatches(nodes)) {
            Map<BanOptions, List<String>> groups =
                    window.stream().collect(Collectors.groupingBy(getOptions, LinkedHashMap::new, Collectors.toList()));
            List<BanResult> results = groups.entrySet().stream()
                    .map(group -> new Batch(group.getValue(), group.getKey()))
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, writeBatch))
                    .toList();
            for (BanResult result : results) {
                versionListener.accept(result.version());
                version = Math.max(version, result.version());
                blockedNodes.addAll(result.blockedNodes());
                result.skippedNodes().stream()
                        .filter(node -> !blockedNodes.contains(node))
                        .forEach(supersededNodes::add);
            }
        }
        return new BanResult(version, supersededNodes);
    }

    /** Returns the nodes that keep the cluster's decision against a row of the ban lists in bans. */
    List<String> readSkippedNodes(BanSet bans) {
        Set<String> bannedNodes =
                Set.copyOf(readStates(exportClient, List.copyOf(skippedNodes)).bannedNodes());
        return skippedNodes.stream()
                .filter(node ->
                        bannedNodes.contains(node) != bans.getState(node).banned())
                .toList();
    }

    Set<String> getUnorderedNodes() {
        return unorderedNodes;
    }

    Set<String> getBlockedNodes() {
        return blockedNodes;
    }

    private static BanResult changeBans(StitchgraphClient client, Batch batch, boolean banned, long basedOnVersion) {
        try {
            return client.changeBans(batch.nodes(), banned, basedOnVersion, batch.options());
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT
                    || !String.valueOf(exception.getMessage()).contains("only blocked nodes")) {
                throw exception;
            }
            return new BanResult(0, batch.nodes(), batch.nodes());
        }
    }
}
