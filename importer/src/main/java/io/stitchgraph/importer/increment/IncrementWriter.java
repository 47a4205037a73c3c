package io.stitchgraph.importer.increment;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.BareNode;
import io.stitchgraph.client.Block;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Applies one increment to a cluster: first every record of its head, then {@link #finishHead}, then its tail. So no version has
 * an edge without the bans of its increment. After a failure, a new instance applies the same increment again. One thread
 * writes the head, and any number write the tail.
 */
public final class IncrementWriter {
    /** A gateway starts a batch of this size at once, instead of slicing it. */
    private static final int BATCH_SIZE = 1000;

    private static final int MAX_CONCURRENT_REQUESTS = 32;
    private static final int MAX_CONCURRENT_BAN_REQUESTS = 128;
    private static final long MAX_IMPORT_ID = 1L << 53;

    private final long importId = new SecureRandom().nextLong(1, MAX_IMPORT_ID);
    private final IncrementRecord.Start start;
    private final StitchgraphClient client;
    private final EdgeWriter edges;

    /** Has all acknowledged writes. Each call requires it, so that none outlives a restore of disks that has lost them. */
    private final AtomicLong version = new AtomicLong();

    private final RemovalWriter removals;
    private final Map<String, List<String>> blocksBySecret = new LinkedHashMap<>();
    private final Map<String, List<String>> unblocksBySecret = new LinkedHashMap<>();
    private final Map<String, BanChange> lastBanChanges = new LinkedHashMap<>();
    private final List<String> bareNodes = new ArrayList<>();

    /** target must allow placeholders, because the source may have stored some. noteListener gets lines for the operator. */
    public IncrementWriter(StitchgraphClient target, IncrementRecord.Start start, Consumer<String> noteListener) {
        this.start = start;
        client = target.withImport(importId, version::get);
        removals = new RemovalWriter(client, start, this::observeVersion, noteListener);
        edges = client.createEdgeWriter(BATCH_SIZE, MAX_CONCURRENT_REQUESTS);
        edges.setVersionListener(this::observeVersion);
    }

    public static boolean isTail(ExportRecord record) {
        return record instanceof VersionedEdge || record instanceof BareNode;
    }

    public long getImportId() {
        return importId;
    }

    /** Returns a version of the cluster with all acknowledged writes. */
    public long getVersion() {
        return version.get();
    }

    /** The parameters are those of {@link StitchgraphClient#beginIncrement}. */
    public void beginIncrement(boolean isStandby, long readTimeMillis) {
        observeVersion(client.beginIncrement(importId, start, isStandby, readTimeMillis)
                .version());
    }

    public void writeRecord(ExportRecord record) {
        switch (record) {
            case VersionedEdge edge -> edges.write(new Edge(edge.source(), edge.target(), edge.type()));
            case BareNode node -> addBareNode(node.node());
            case BanChange change ->
                lastBanChanges.merge(
                        change.node(), change, BinaryOperator.maxBy(Comparator.comparingLong(BanChange::version)));
            case Block block ->
                blocksBySecret
                        .computeIfAbsent(block.secret(), _ -> new ArrayList<>())
                        .add(block.hash());
            case IncrementRecord.Unblock unblock ->
                unblocksBySecret
                        .computeIfAbsent(unblock.secret(), _ -> new ArrayList<>())
                        .add(unblock.hash());
            case IncrementRecord.RemovedNode removed -> removals.removeNode(removed.node());
            case IncrementRecord.RemovedEdge removed -> removals.removeEdge(removed.edge());
            case IncrementRecord.Start _ -> {}
        }
    }

    /** A node must be removed before its block, and unblocked before its ban. */
    public void finishHead() {
        removals.finishRemovals();
        unblocksBySecret.forEach((secret, hashes) ->
                splitIntoBatches(hashes).forEach(batch -> observeVersion(client.removeBlocks(secret, batch))));
        blocksBySecret.forEach((secret, hashes) -> splitIntoBatches(hashes)
                .forEach(batch -> removals.runWithinLimit(
                        () -> observeVersion(client.addBlocks(secret, batch, /* basedOnVersion= */ 0)))));
        writeBanChanges(true);
        writeBanChanges(false);
        // An unban creates no node, and one that was only banned and unbanned has no other line.
        lastBanChanges.values().stream()
                .filter(change -> !change.banned())
                .forEach(change -> addBareNode(change.node()));
    }

    /** Returns once every record so far is stored. */
    public void flushTail() {
        writeBareNodes();
        edges.flush();
        if (edges.getSkippedCount() > 0) {
            throw new IllegalStateException(
                    "the cluster has skipped %d edges of the increment for a blocked node, so it is no exact copy"
                            .formatted(edges.getSkippedCount()));
        }
    }

    /** The parameters are those of {@link StitchgraphClient#finishIncrement}. */
    public ReplicationStatus finishIncrement(boolean continues, long sourceOldestVersion) {
        flushTail();
        ReplicationStatus status = client.finishIncrement(importId, continues, sourceOldestVersion);
        if (status.sourceVersion() < start.version()) {
            throw new StitchgraphException(
                    ErrorCode.FAILED_PRECONDITION,
                    "another import or a promotion has ended the increment up to version " + start.version());
        }
        return status;
    }

    /** A request has one reason and one time, so there can be many small ones. */
    private void writeBanChanges(boolean banned) {
        long basedOnVersion = version.get();
        lastBanChanges.values().stream()
                .filter(change -> change.banned() == banned)
                .collect(Collectors.groupingBy(
                        BanChange::toOptions,
                        LinkedHashMap::new,
                        Collectors.mapping(BanChange::node, Collectors.toList())))
                .entrySet()
                .stream()
                .flatMap(group -> splitIntoBatches(group.getValue()).map(nodes -> Map.entry(group.getKey(), nodes)))
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_BAN_REQUESTS,
                        batch -> changeBans(batch.getValue(), banned, basedOnVersion, batch.getKey())))
                .forEach(result -> {
                    if (!result.skippedNodes().isEmpty()) {
                        throw new IllegalStateException("the cluster has skipped %d ban changes of the increment"
                                .formatted(result.skippedNodes().size()));
                    }
                    observeVersion(result.version());
                });
    }

    /** A retention may pass basedOnVersion. Any later version is as safe, because only this import can write. */
    private BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion, BanOptions options) {
        try {
            return client.changeBans(nodes, banned, basedOnVersion, options);
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
                throw failure;
            }
            return client.changeBans(nodes, banned, client.readVersion(), options);
        }
    }

    private synchronized void addBareNode(String node) {
        bareNodes.add(node);
        if (bareNodes.size() == BATCH_SIZE) {
            writeBareNodes();
        }
    }

    private synchronized void writeBareNodes() {
        if (!bareNodes.isEmpty()) {
            observeVersion(client.writeNodes(bareNodes));
            bareNodes.clear();
        }
    }

    private void observeVersion(long newVersion) {
        version.accumulateAndGet(newVersion, Math::max);
    }

    private static Stream<List<String>> splitIntoBatches(List<String> items) {
        return items.stream().gather(Gatherers.windowFixed(BATCH_SIZE));
    }
}
