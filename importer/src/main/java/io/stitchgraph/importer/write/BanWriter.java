package io.stitchgraph.importer.write;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.BanStates;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.record.BanSet;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;

/** Writes the ban states of an import. Owned by the parsing thread. */
final class BanWriter {
    private static final int BATCH_SIZE = 5_000;
    private static final int READ_BATCH_SIZE = 1_000;

    private final StitchgraphClient listClient;
    private final StitchgraphClient exportClient;
    private final LongConsumer versionListener;
    private final Set<String> skippedNodes = new LinkedHashSet<>();
    private final Set<String> blockedNodes = new LinkedHashSet<>();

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
     * later run could not find it again.
     */
    ExportConflicts writeExportBans(BanSet bans, PrintWriter errorWriter) {
        ExportConflicts conflicts = ExportConflicts.readConflicts(exportClient, bans);
        conflicts.printLists(errorWriter);
        Set<String> overriddenUnbans = new LinkedHashSet<>(conflicts.overriddenUnbans());
        for (List<String> batch : splitIntoBatches(bans.selectNodes(state -> state.isFromExport() && state.banned()))) {
            long basedOnVersion = conflicts.version();
            for (List<String> nodes = batch; !nodes.isEmpty(); ) {
                BanResult result = changeBans(exportClient, nodes, true, basedOnVersion);
                versionListener.accept(result.version());
                // These nodes were unbanned after the comparison.
                nodes = result.skippedNodes();
                basedOnVersion = result.version();
                new ExportConflicts(
                                basedOnVersion,
                                nodes.stream().filter(overriddenUnbans::add).toList(),
                                List.of())
                        .printLists(errorWriter);
            }
        }
        return new ExportConflicts(conflicts.version(), List.copyOf(overriddenUnbans), conflicts.keptBans());
    }

    /** Skips each node with an opposite decision after basedOnVersion, or with any if the cluster has lost that version. */
    void writeListStates(List<String> nodes, boolean banned, long basedOnVersion) {
        for (List<String> batch : splitIntoBatches(nodes)) {
            BanResult result;
            try {
                result = changeBans(listClient, batch, banned, basedOnVersion);
            } catch (StitchgraphException exception) {
                if (exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw exception;
                }
                result = changeBans(listClient, batch, banned, 0);
            }
            versionListener.accept(result.version());
            skippedNodes.addAll(result.skippedNodes());
        }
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

    Set<String> getBlockedNodes() {
        return blockedNodes;
    }

    /** Records the blocked nodes. The result's skippedNodes are only those with an opposite decision. */
    private BanResult changeBans(StitchgraphClient client, List<String> nodes, boolean banned, long basedOnVersion) {
        try {
            BanResult result = client.changeBans(nodes, banned, basedOnVersion);
            blockedNodes.addAll(result.blockedNodes());
            return new BanResult(
                    result.version(),
                    result.skippedNodes().stream()
                            .filter(node -> !blockedNodes.contains(node))
                            .toList());
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT
                    || !String.valueOf(exception.getMessage()).contains("only blocked nodes")) {
                throw exception;
            }
            blockedNodes.addAll(nodes);
            return new BanResult(0, List.of());
        }
    }
}
