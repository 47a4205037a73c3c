package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ExportFile;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.protocol.api.RestoreStep;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Writes an import's records to the cluster: edges as they arrive, and bans at the end. An export is announced before
 * its first edge, which makes an empty cluster refuse checks, and is reported as loaded after its last ban. Only an
 * export's records may have placeholder keys. Owned by the parsing thread.
 */
final class ClusterWriter implements RecordSink.EdgeConsumer, AutoCloseable {
    static final long NO_RESTORE = 0;

    private static final int NODE_BATCH_SIZE = 5_000;

    /**
     * What an import has done.
     *
     * @param version the last version written, or 0
     * @param banCount the nodes of the input that are now banned
     * @param skippedNodes the nodes that keep the cluster's opposite ban decision
     * @param incompleteRestore the restore, if it needs more files
     */
    record Result(
            long version,
            int banCount,
            List<String> skippedNodes,
            @Nullable RestoreStatus incompleteRestore) {}

    private final StitchgraphClient client;
    private final StitchgraphClient exportClient;
    private final EdgeWriter plainWriter;
    private final EdgeWriter exportWriter;
    private final boolean canBeginRestore;
    private final Set<String> skippedNodes = new LinkedHashSet<>();
    private @Nullable RestoreStatus restore;
    private EdgeWriter writer;
    private boolean isInsideExport;
    private long version;
    private @Nullable Long unbanVersion;
    private boolean hasEarlyBans;

    /** Changes options. */
    ClusterWriter(ClientOptions options, int batchSize, int concurrency, boolean canBeginRestore) {
        this.canBeginRestore = canBeginRestore;
        client = new StitchgraphClient(options);
        exportClient = new StitchgraphClient(options.setAllowPlaceholders(true));
        plainWriter = client.createEdgeWriter(batchSize, concurrency);
        exportWriter = exportClient.createEdgeWriter(batchSize, concurrency);
        writer = plainWriter;
    }

    @Override
    public void beginExport(long fileId) {
        isInsideExport = true;
        if (canBeginRestore) {
            restore = client.beginRestoreFile(fileId).orElse(null);
        }
    }

    @Override
    public void endExport() {
        isInsideExport = false;
    }

    @Override
    public void acceptEdge(Edge edge) {
        EdgeWriter nextWriter = isInsideExport ? exportWriter : plainWriter;
        if (!nextWriter.equals(writer)) {
            flush(); // The acknowledged edges must stay a prefix of the input.
            writer = nextWriter;
        }
        writer.write(edge);
    }

    void flush() {
        version = Math.max(version, writer.flush());
    }

    /** Records the version of edges that were stored in another way. */
    void observeVersion(long storedVersion) {
        version = Math.max(version, storedVersion);
    }

    /** Returns N such that the first N edges are acknowledged. Any thread may call it. */
    long getAcknowledgedCount() {
        return plainWriter.getAcknowledgedCount() + exportWriter.getAcknowledgedCount();
    }

    /** Returns the id of the restore that this import is part of, or NO_RESTORE. */
    long getRestoreId() {
        return restore == null ? NO_RESTORE : restore.id();
    }

    boolean isConnected(Edge edge) {
        return client.readConnected(edge.source(), edge.target(), ReadMode.FRESH)
                .connected();
    }

    /** Keeps the unbans of {@link #finishImport} from undoing any ban that follows this call, such as another part's. */
    void pinUnbanVersion() {
        unbanVersion = client.readVersion();
    }

    /** Writes the bans of sink, without its unbans, for edges that are not visible yet. */
    void writeEarlyBans(RecordSink sink) {
        writeExportBans(sink.getBans(), sink.getExports().getCompleteFiles());
        writeListStates(sink.getBans(), true);
        hasEarlyBans = true;
    }

    /** Stores what sink has collected, after all input has been read. Repeating it after a failure is safe. */
    Result finishImport(RecordSink sink) {
        flush();
        for (List<Edge> edges : splitIntoBatches(sink.getExports().getPlaceholderEdges())) {
            version = Math.max(version, exportClient.writeEdges(edges));
        }
        List<ExportFile> files = sink.getExports().getCompleteFiles();
        writeBans(sink.getBans(), files);
        writeNodes(sink.getBareNodes());
        // A bad row may have been a ban.
        if (restore != null && !files.isEmpty() && sink.getBadRowCount() == 0) {
            restore = finishFiles(restore.id(), files, sink);
            if (restore == null) {
                version = client.readVersion(); // The versions of the restore cannot be read.
            }
        }
        int banCount = (int) sink.getBans().getBannedNodes().stream()
                .filter(node -> !skippedNodes.contains(node))
                .count();
        return new Result(version, banCount, List.copyOf(skippedNodes), restore);
    }

    @Override
    public void close() {
        client.close();
        exportClient.close();
    }

    /** The other shards of a 0.3.0 export count as one more file, which is loaded if sink has them, and otherwise begun. */
    private @Nullable RestoreStatus finishFiles(long restoreId, List<ExportFile> files, RecordSink sink) {
        List<ExportFile> loadedFiles = new ArrayList<>(files);
        files.stream()
                .filter(file -> file.origin() == null)
                .mapToLong(ExportFile::version)
                .max()
                .ifPresent(exportVersion -> {
                    if (sink.hasAllShards(exportVersion)) {
                        loadedFiles.add(new ExportFile(RestoreStep.OTHER_SHARDS_FILE_ID, exportVersion, null));
                    } else {
                        client.beginRestoreFile(RestoreStep.OTHER_SHARDS_FILE_ID);
                    }
                });
        return client.finishRestoreFiles(restoreId, loadedFiles).orElse(null);
    }

    /** Version 0 makes the cluster skip each node for which it has any opposite decision. */
    private void writeExportBans(BanSet bans, List<ExportFile> files) {
        writeStates(
                exportClient,
                bans.selectNodes(state -> state.isFromExport() && state.banned()),
                true,
                supersedesLoadedExports(files) ? client.readVersion() : 0);
    }

    private void writeListStates(BanSet bans, boolean banned) {
        List<String> nodes = bans.selectNodes(state -> !state.isFromExport() && state.banned() == banned);
        if (!nodes.isEmpty()) {
            writeStates(client, nodes, banned, banned || unbanVersion == null ? client.readVersion() : unbanVersion);
        }
    }

    private void writeBans(BanSet bans, List<ExportFile> files) {
        if (!hasEarlyBans) {
            writeExportBans(bans, files);
            writeListStates(bans, true);
        }
        writeStates(exportClient, bans.selectNodes(state -> state.isFromExport() && !state.banned()), false, 0);
        writeListStates(bans, false);
        // A node that only a removed ban named still exists.
        List<String> unbannedNodes =
                new ArrayList<>(bans.selectNodes(state -> state.wasEverBanned() && !state.banned()));
        unbannedNodes.removeAll(skippedNodes);
        writeNodes(unbannedNodes);
    }

    private void writeNodes(List<String> nodes) {
        for (List<String> batch : splitIntoBatches(nodes)) {
            version = Math.max(version, exportClient.writeNodes(batch));
        }
    }

    /** In a restore that has loaded an older export, that export's unbans must not keep out the newer bans. */
    private boolean supersedesLoadedExports(List<ExportFile> files) {
        long newestVersion = files.stream().mapToLong(ExportFile::version).max().orElse(0);
        return restore != null
                && restore.exportVersions().stream().anyMatch(loadedVersion -> loadedVersion < newestVersion);
    }

    private void writeStates(StitchgraphClient banClient, List<String> nodes, boolean banned, long basedOnVersion) {
        for (List<String> batch : splitIntoBatches(nodes)) {
            BanResult result = banClient.changeBans(batch, banned, basedOnVersion);
            version = Math.max(version, result.version());
            skippedNodes.addAll(result.skippedNodes());
        }
    }

    private static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream().gather(Gatherers.<T>windowFixed(NODE_BATCH_SIZE)).toList();
    }
}
