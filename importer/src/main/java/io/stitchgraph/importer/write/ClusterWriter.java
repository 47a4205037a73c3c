package io.stitchgraph.importer.write;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.read.BanSet;
import io.stitchgraph.importer.read.InputOptions;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.read.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an import's records to the cluster: edges as they arrive, bans as early as they are known, and unbans at the end. The {@link RestoreSession} learns
 * of an export before its first edge, and after its last ban. Only an export's records may have placeholder keys. Owned by
 * the parsing thread.
 */
public final class ClusterWriter implements RecordSink.EdgeConsumer, AutoCloseable {
    /**
     * What an import has done.
     *
     * @param version the last version written, or 0
     * @param banCount the nodes of the input that are now banned
     * @param skippedNodes the nodes for which the cluster has the opposite ban decision
     * @param replacedUnbanNodes the nodes whose ban has replaced an earlier run's unban that may be newer
     * @param hasWithheldBans true if a bad row has kept the ban states of exports out of a restore
     * @param incompleteRestore the restore, if it needs more files
     */
    public record Result(
            long version,
            int banCount,
            List<String> skippedNodes,
            List<String> replacedUnbanNodes,
            boolean hasWithheldBans,
            @Nullable RestoreStatus incompleteRestore) {}

    private final StitchgraphClient client;
    private final StitchgraphClient exportClient;
    private final EdgeWriter plainWriter;
    private final EdgeWriter exportWriter;
    private final RestoreSession session;
    private final AcknowledgedVersions acknowledgedVersions;
    private final BanWriter banWriter;
    private final boolean allowsIncompleteExport;
    private final BanBarrier barrier = new BanBarrier(this::writeListBans);
    private final Set<String> earlyBannedNodes = new HashSet<>();
    private @Nullable RecordSink unwrittenScan;
    private boolean streamsBans;
    private EdgeWriter writer;
    private boolean isInsideExport;
    private long version;
    private @Nullable Long pinnedVersion;
    private boolean hasEarlyBans;

    /** Changes options. */
    public ClusterWriter(ClientOptions options, int batchSize, int concurrency, InputOptions input, boolean isMerge) {
        client = new StitchgraphClient(options);
        exportClient = new StitchgraphClient(options.setAllowPlaceholders(true));
        session = new RestoreSession(client, input, isMerge, this::addAcknowledgedVersion);
        acknowledgedVersions = new AcknowledgedVersions(session::hasWrites, session::repeatAnnouncements);
        plainWriter = requireEarlierWrites(client).createEdgeWriter(batchSize, concurrency);
        exportWriter = requireEarlierWrites(exportClient).createEdgeWriter(batchSize, concurrency);
        writer = plainWriter;
        plainWriter.setVersionListener(acknowledgedVersions::addVersion);
        exportWriter.setVersionListener(acknowledgedVersions::addVersion);
        banWriter = new BanWriter(client, exportClient, session, acknowledgedVersions::addVersion);
        allowsIncompleteExport = input.allowsIncompleteExport;
    }

    /**
     * Makes the bans of plan's rereadable sources precede all edges, and those of a pipe the edges that follow them.
     * Throws if one of those sources stops before its last ban.
     */
    public void writeBansFirst(InputReader.Plan plan, long maxBadRowCount, PrintWriter errorWriter) throws IOException {
        unwrittenScan = isRestoring() ? null : plan.scanBans(maxBadRowCount, errorWriter);
        streamsBans = !IntStream.range(0, plan.files().getSourceCount()).allMatch(plan.files()::isRereadable);
    }

    public RestoreSession getSession() {
        return session;
    }

    @Override
    public void beginExport(long fileId) {
        isInsideExport = true;
    }

    @Override
    public void endExport() {
        isInsideExport = false;
    }

    @Override
    public void acceptBanState(String node, boolean banned) {
        if (streamsBans) {
            barrier.setBanState(node, banned);
        }
    }

    @Override
    public void acceptEdge(Edge edge) {
        RecordSink scan = unwrittenScan;
        if (scan != null) {
            unwrittenScan = null;
            writeScannedBans(scan);
        }
        EdgeWriter nextWriter = isInsideExport ? exportWriter : plainWriter;
        barrier.submitEdgeWrite(() -> {
            acknowledgedVersions.verifyEarlierRanges();
            if (!nextWriter.equals(writer)) {
                observeVersion(writer.flush()); // The acknowledged edges must stay a prefix of the input.
                writer = nextWriter;
            }
            writer.write(edge);
        });
    }

    public void flush() {
        barrier.releaseWrites();
        observeVersion(writer.flush());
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

    @Nullable
    Long findCheckpointVersion() {
        return acknowledgedVersions.findOnlyVersion();
    }

    boolean hasVersion(long version) {
        return session.hasVersion(version);
    }

    boolean isConnected(Edge edge) {
        return client.readConnected(edge.source(), edge.target(), ReadMode.FRESH)
                .connected();
    }

    /** Keeps the unwritten rows of ban lists from undoing any decision after basedOnVersion. Only the first call counts. */
    void pinBasedOnVersion(long basedOnVersion) {
        if (pinnedVersion == null) {
            pinnedVersion = basedOnVersion;
        }
    }

    long readVersion() {
        return client.readVersion();
    }

    /** Writes the bans of sink, without its unbans, for edges that are not visible yet. */
    void writeEarlyBans(RecordSink sink) {
        requireOneHistory(sink);
        writeStates(sink, true);
        verifyWrites();
        hasEarlyBans = true;
    }

    /** Stores what sink has collected, after all input has been read. Repeating it after a failure is safe. */
    public Result finishImport(RecordSink sink) {
        flush();
        requireOneHistory(sink);
        for (List<Edge> edges : BanWriter.splitIntoBatches(sink.getExports().getPlaceholderEdges())) {
            acknowledgedVersions.verifyEarlierRanges();
            observeVersion(requireEarlierWrites(exportClient).writeEdges(edges));
        }
        if (!hasEarlyBans) {
            writeStates(sink, true);
        }
        writeStates(sink, false);
        BanSet bans = sink.getBans();
        boolean withholdsBans = withholdsExportStates(sink);
        // A node that only a removed ban named still exists.
        writeNodes(bans.selectNodes(state -> state.createsNode() && !state.banned()));
        writeNodes(sink.getBareNodes());
        version = Math.max(version, banWriter.getVersion());
        banWriter.dropEqualStates(bans);
        acknowledgedVersions.verifyAll();
        boolean finishesFiles = session.getRestoreId() != RestoreSession.NO_RESTORE
                && isExact(sink)
                && !sink.getExports().getCompleteFiles().isEmpty();
        if (finishesFiles) {
            acknowledgedVersions.verifyEarlierRanges();
            session.finishFiles(sink.getExports(), acknowledgedVersions.getRequiredVersion());
            acknowledgedVersions.verifyAll(); // A proxy may have dropped the required version.
        }
        RestoreStatus restore = session.findCurrentRestore();
        if (restore == null && finishesFiles) {
            version = client.readVersion(); // The versions of the restore cannot be read.
        }
        Set<String> skippedNodes = banWriter.getSkippedNodes();
        int banCount =
                (int) bans.selectNodes(state -> state.banned() && !(withholdsBans && state.isFromExport())).stream()
                        .filter(node -> !skippedNodes.contains(node))
                        .count();
        return new Result(
                version,
                banCount,
                List.copyOf(skippedNodes),
                banWriter.getReplacedUnbanNodes().stream()
                        .filter(node -> bans.getState(node).banned())
                        .toList(),
                withholdsBans,
                restore);
    }

    @Override
    public void close() {
        barrier.close();
        client.close();
        exportClient.close();
    }

    /** A pipe shows what it has only at its end, so the scan of the files could not compare it. */
    public static void requireOneHistory(RecordSink sink) {
        String mismatch = RestoreSession.findMismatch(sink.getExports().getCompleteFiles());
        String node = isExact(sink) ? sink.getBans().findContradictedNode() : null;
        if (mismatch != null || node != null) {
            throw new IllegalArgumentException(
                    mismatch != null
                            ? mismatch
                            : RestoreSession.describeMismatch("they have opposite ban states of " + node));
        }
    }

    /** A bad row may have been a ban change. */
    public static boolean isExact(RecordSink sink) {
        return sink.getBadRowCount() == 0 && !sink.getExports().hasIncompleteFile();
    }

    /** An edge that outlived its bans, or the beginning of its restore, would be served without those bans. */
    private StitchgraphClient requireEarlierWrites(StitchgraphClient edgeClient) {
        return edgeClient.withRequiredVersion(acknowledgedVersions::getRequiredVersion);
    }

    private void addAcknowledgedVersion(long acknowledgedVersion) {
        acknowledgedVersions.addVersion(acknowledgedVersion);
    }

    /** So the restore can still complete with any intact export, including an older one. */
    private boolean withholdsExportStates(RecordSink sink) {
        return !isExact(sink) && !allowsIncompleteExport && session.getRestoreId() != RestoreSession.NO_RESTORE;
    }

    /** A restore refuses checks until it has its bans, and orders them itself. */
    private boolean isRestoring() {
        return session.getRestoreId() != RestoreSession.NO_RESTORE;
    }

    private void writeScannedBans(RecordSink scan) {
        if (!isRestoring()) {
            requireOneHistory(scan);
            banWriter.writeExportStates(scan, true);
            writeListBans(scan.getBans().selectNodes(state -> !state.isFromExport() && state.banned()));
        }
    }

    private void writeListBans(List<String> nodes) {
        if (!isRestoring()) {
            List<String> newNodes = nodes.stream().filter(earlyBannedNodes::add).toList();
            if (!newNodes.isEmpty()) {
                banWriter.writeListStates(newNodes, true, readBasedOnVersions(true));
            }
        }
    }

    private void writeStates(RecordSink sink, boolean banned) {
        BanSet bans = sink.getBans();
        if (!withholdsExportStates(sink)) {
            banWriter.writeExportStates(sink, banned);
        }
        List<String> nodes = bans.selectNodes(state -> !state.isFromExport() && state.banned() == banned).stream()
                .filter(node -> !banned || !earlyBannedNodes.contains(node))
                .toList();
        if (!nodes.isEmpty()) {
            banWriter.writeListStates(nodes, banned, readBasedOnVersions(banned));
        }
    }

    /**
     * Returns a ban list's basedOnVersion, and then the lower ones for a cluster that has lost it. Version 0 also gives
     * way to the states of a restore, so bans prefer version 1. An unban with it could lift a ban of version 1.
     */
    private List<Long> readBasedOnVersions(boolean banned) {
        long basedOnVersion = pinnedVersion == null ? client.readVersion() : pinnedVersion;
        if (!banned || (basedOnVersion == 0 && !hasBegunRestore())) {
            return List.of(basedOnVersion, 0L);
        }
        return List.of(Math.max(1, basedOnVersion), 1L, 0L);
    }

    private boolean hasBegunRestore() {
        ClusterStatus status = client.getStatus();
        return status.findRestore().isPresent() || status.oldestVersion() > 0;
    }

    private void writeNodes(List<String> nodes) {
        for (List<String> batch : BanWriter.splitIntoBatches(nodes)) {
            observeVersion(exportClient.writeNodes(batch));
        }
    }
}
