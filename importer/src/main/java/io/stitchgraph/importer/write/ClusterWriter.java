package io.stitchgraph.importer.write;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.record.BanSet;
import io.stitchgraph.importer.record.RecordSink;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an import's records to the cluster: first the bans, then the edges, and then the unbans, so that no version approves a
 * node that the input bans. Only an export's records may have placeholder keys. Owned by the parsing thread.
 */
public final class ClusterWriter implements RecordSink.EdgeConsumer, AutoCloseable {
    /**
     * What an import has done.
     *
     * @param version the last version written, or 0
     * @param skippedNodes the nodes for which the cluster keeps its decision against a ban list
     * @param incompleteRestore the restore that is still in progress
     */
    public record Result(
            long version,
            List<String> skippedNodes,
            ExportConflicts conflicts,
            @Nullable RestoreStatus incompleteRestore) {}

    private final StitchgraphClient client;
    private final StitchgraphClient placeholderClient;
    private final StitchgraphClient exportClient;
    private final EdgeWriter plainWriter;
    private final EdgeWriter exportWriter;
    private final RestoreSession session;
    private final AcknowledgedVersions acknowledgedVersions;
    private final BanWriter banWriter;
    private final InputOptions inputOptions;
    private final PrintWriter errorWriter;
    private final ImportedEdges importedEdges = new ImportedEdges();
    private EdgeWriter writer;

    /** The edges that the other writer had sent before writer took over. */
    private volatile long otherWriterEdgeCount;

    private boolean isInsideExport;
    private boolean hasCheckedBanLists;
    private long version;
    private long edgeVersion;
    private @Nullable Long pinnedVersion;
    /** Null until the bans are written. */
    private @Nullable ExportConflicts conflicts;

    /**
     * Changes options.
     *
     * @param expectsEveryShard true if the input stands for a whole backup
     */
    public ClusterWriter(
            ClientOptions options,
            int batchSize,
            int concurrency,
            InputOptions input,
            RestoreSession.Mode mode,
            boolean expectsEveryShard,
            PrintWriter errorWriter) {
        this.errorWriter = errorWriter;
        inputOptions = input;
        client = new StitchgraphClient(options);
        session = new RestoreSession(client, input, mode, expectsEveryShard, this::addAcknowledgedVersion);
        placeholderClient = new StitchgraphClient(options.setAllowPlaceholders(true));
        exportClient = placeholderClient.withRestore(session::getExactRestoreId);
        acknowledgedVersions = new AcknowledgedVersions(this::hasWrites, session::beginAgain);
        plainWriter = requireEarlierWrites(client).createEdgeWriter(batchSize, concurrency);
        exportWriter = requireEarlierWrites(exportClient).createEdgeWriter(batchSize, concurrency);
        writer = plainWriter;
        plainWriter.setVersionListener(acknowledgedVersions::addVersion);
        exportWriter.setVersionListener(acknowledgedVersions::addVersion);
        banWriter = new BanWriter(client, exportClient, this::observeVersion);
    }

    public RestoreSession getSession() {
        return session;
    }

    @Override
    public void beginExport() {
        isInsideExport = true;
    }

    @Override
    public void endExport() {
        isInsideExport = false;
    }

    @Override
    public void acceptEdge(Edge edge) {
        EdgeWriter nextWriter = isInsideExport ? exportWriter : plainWriter;
        acknowledgedVersions.verifyEarlierRanges();
        if (!nextWriter.equals(writer)) {
            flush(); // The acknowledged edges must stay a prefix of the input.
            otherWriterEdgeCount = writer.getAcknowledgedCount();
            writer = nextWriter;
        }
        writer.write(edge);
        importedEdges.addEdge(edge);
    }

    public void flush() {
        edgeVersion = Math.max(edgeVersion, writer.flush());
        observeVersion(edgeVersion);
    }

    /** Records the version of edges that were stored in another way. */
    public void observeVersion(long storedVersion) {
        version = Math.max(version, storedVersion);
        acknowledgedVersions.addVersion(storedVersion);
    }

    /** Throws IllegalStateException if the cluster has lost a write of this run, or the beginning of its restore. */
    public void verifyWrites() {
        acknowledgedVersions.verifyEarlierRanges();
        acknowledgedVersions.verifyAll();
    }

    /** Returns a version that contains the writes up to the last {@link #verifyWrites}, or 0. It does not block. */
    long getRequiredVersion() {
        return acknowledgedVersions.getRequiredVersion();
    }

    /** Runs {@link #verifyWrites} if failure may be the refusal of a required version. */
    public void verifyAfterFailure(StitchgraphException failure) {
        if (failure.getCode() == ErrorCode.INVALID_ARGUMENT
                && String.valueOf(failure.getMessage()).contains("version=")) {
            verifyWrites();
        }
    }

    /** Returns N such that the first N edges are acknowledged. Any thread may call it. */
    public long getAcknowledgedCount() {
        return plainWriter.getAcknowledgedCount() + exportWriter.getAcknowledgedCount();
    }

    /** listener gets, on any thread, the index of each edge that names a blocked node, before that edge counts as acknowledged. */
    void setSkipListener(LongConsumer listener) {
        plainWriter.setSkipListener(index -> listener.accept(otherWriterEdgeCount + index));
        exportWriter.setSkipListener(index -> listener.accept(otherWriterEdgeCount + index));
    }

    @Nullable
    Long findCheckpointVersion() {
        return acknowledgedVersions.findOnlyVersion();
    }

    /** Returns false if the cluster has lost version, as in a restore of its disks. It also works during a restore. */
    boolean hasVersion(long version) {
        return findReadRefusal(version) == null;
    }

    /** Writes edge outside the counted stream, and returns true if the cluster has skipped it for a blocked node. */
    boolean writeAndCheckSkipped(Edge edge) {
        return !requireEarlierWrites(exportClient)
                .writeEdgesSkippingInvalid(List.of(edge), List.of())
                .skippedEdges()
                .isEmpty();
    }

    boolean isConnected(Edge edge) {
        return client.readConnected(edge.source(), edge.target(), ReadMode.FRESH)
                .connected();
    }

    /** Unlike isConnected, it is false after the edge's removal also if other edges connect its nodes. */
    boolean hasEdge(Edge edge) {
        SearchOptions options = SearchOptions.DEFAULT.withMaxHops(1).withEdgeTypes(List.of(edge.type()));
        return client.findPath(List.of(edge.source()), edge.target(), options, ReadMode.FRESH)
                .path()
                .isFound();
    }

    Optional<OperationStatus> findRemovalOfEdges(long afterVersion) {
        return client.listOperations().stream()
                .filter(operation -> operation.counts().getOrDefault("removedEdgeCount", 0L) > 0
                        && !operation.name().startsWith("dry run ")
                        && Objects.requireNonNullElse(operation.version(), 0L) > afterVersion)
                .findFirst();
    }

    /** Keeps the unwritten rows of ban lists from undoing any decision after basedOnVersion. Only the first call counts. */
    void pinBasedOnVersion(long basedOnVersion) {
        if (pinnedVersion == null) {
            pinnedVersion = basedOnVersion;
        }
    }

    /** Keeps the unbans, which follow all edges, from lifting a ban that is acknowledged after this call. */
    public void pinCurrentVersion() {
        pinBasedOnVersion(client.readVersion());
    }

    public long readVersion() {
        return client.readVersion();
    }

    /** Runs {@link BanListCheck} once. */
    void checkBanLists(RecordSink sink) {
        if (!hasCheckedBanLists) {
            hasCheckedBanLists = true;
            new BanListCheck(client, inputOptions).checkNodes(sink);
        }
    }

    /** Writes the blocks and bans of sink, whose exports the session has admitted. It precedes every visible edge. */
    public ExportConflicts writeBans(RecordSink sink) {
        BanSet bans = sink.getBans();
        checkBanLists(sink);
        new ExportBlocks(exportClient, sink, errorWriter).writeBlocks(this::observeVersion);
        conflicts = banWriter.writeExportBans(bans, errorWriter);
        writeListStates(bans, bans.selectNodes(state -> !state.isFromExport() && state.banned()), true);
        verifyWrites();
        return conflicts;
    }

    /** Stores the rest of what sink has collected, after its edges. Repeating it after a failure is safe. */
    public Result finishImport(RecordSink sink) {
        flush();
        ExportConflicts foundConflicts = conflicts != null ? conflicts : writeBans(sink);
        for (List<Edge> edges : BanWriter.splitIntoBatches(sink.getExports().getPlaceholderEdges())) {
            acknowledgedVersions.verifyEarlierRanges();
            edgeVersion = requireEarlierWrites(exportClient).writeEdges(edges);
            observeVersion(edgeVersion);
        }
        BanSet bans = sink.getBans();
        // A node that only a removed ban named still exists.
        writeNodes(bans.selectNodes(state -> state.createsNode() && !state.banned()));
        writeNodes(sink.getBareNodes());
        writeListStates(bans, bans.getUnbannedNodes(), false);
        verifyWrites();
        RestoreStatus restore = session.finishFiles(sink, acknowledgedVersions.getRequiredVersion());
        if (restore == null && session.getRestoreId() != RestoreSession.NO_RESTORE) {
            version = client.readVersion(); // The versions of the restore cannot be read.
        }
        acknowledgedVersions.verifyAll(); // A proxy may have dropped the required version.
        return new Result(version, banWriter.readSkippedNodes(bans), foundConflicts, restore);
    }

    /** Returns how many edges were skipped, because they name a blocked node. */
    public long getSkippedEdgeCount() {
        return plainWriter.getSkippedCount() + exportWriter.getSkippedCount();
    }

    /** Returns the nodes that were skipped only because the cluster has lost the version on which their rows are based. */
    public Set<String> getUnorderedNodes() {
        return banWriter.getUnorderedNodes();
    }

    /** Returns the nodes whose bans were skipped, because they are blocked. */
    public Set<String> getBlockedNodes() {
        return banWriter.getBlockedNodes();
    }

    /** Returns the last version with which edges were acknowledged, or 0. */
    public long getEdgeVersion() {
        return edgeVersion;
    }

    /** Returns true only if no other writer has added an edge after startVersion, up to {@link #getEdgeVersion}. */
    public boolean wasOnlyWriter(long startVersion) {
        return importedEdges.readNewEdges(client, startVersion, edgeVersion, (_, isImported) -> isImported);
    }

    /** Passes the edges of this run that are new after startVersion. Returns false if it may have omitted some. */
    public boolean readAddedEdges(long startVersion, Consumer<VersionedEdge> consumer) {
        return importedEdges.readNewEdges(client, startVersion, edgeVersion, (edge, isImported) -> {
            if (isImported) {
                consumer.accept(edge);
            }
            return true;
        });
    }

    @Override
    public void close() {
        client.close();
        placeholderClient.close();
    }

    /** An edge that outlived its bans, or the beginning of its restore, would be served without those bans. */
    private StitchgraphClient requireEarlierWrites(StitchgraphClient edgeClient) {
        return edgeClient.withRequiredVersion(acknowledgedVersions::getRequiredVersion);
    }

    private void addAcknowledgedVersion(long acknowledgedVersion) {
        acknowledgedVersions.addVersion(acknowledgedVersion);
    }

    /** Unlike {@link #hasVersion}, also returns true for a version that only the end of a restore has made unreadable. */
    private boolean hasWrites(long acknowledgedVersion) {
        String refusal = findReadRefusal(acknowledgedVersion);
        return refusal == null || refusal.contains("later versions have its writes");
    }

    private @Nullable String findReadRefusal(long readVersion) {
        return findRefusal(() -> {
            try {
                client.readComponents(List.of(), ReadMode.pinned(readVersion));
            } catch (StitchgraphException exception) {
                if (exception.getCode() != ErrorCode.VERSION_EXPIRED) {
                    throw exception;
                }
                // A retention keeps the writes of the versions that it passes.
                client.withRequiredVersion(() -> readVersion).readVersion();
            }
        });
    }

    private static @Nullable String findRefusal(Runnable call) {
        try {
            call.run();
            return null;
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw exception;
            }
            return String.valueOf(exception.getMessage());
        }
    }

    private void writeListStates(BanSet bans, List<String> nodes, boolean banned) {
        if (!nodes.isEmpty()) {
            banWriter.writeListStates(
                    bans, nodes, banned, pinnedVersion == null ? client.readVersion() : pinnedVersion);
        }
    }

    private void writeNodes(List<String> nodes) {
        for (List<String> batch : BanWriter.splitIntoBatches(nodes)) {
            observeVersion(exportClient.writeNodes(batch));
        }
    }
}
