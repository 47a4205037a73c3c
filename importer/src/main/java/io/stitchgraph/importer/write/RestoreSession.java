package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.formatCount;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ExportFile;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.record.ExportSummary;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Admits the exports of one run to the cluster, and sends the steps of their restore. docs/backup.md has the rules. */
public final class RestoreSession {
    public static final long NO_RESTORE = 0;

    private static final int MAX_DESCRIBED_EXPORT_COUNT = 10;

    /** What the user has allowed for a cluster with nodes. */
    public enum Mode {
        DEFAULT,
        RESTORE,
        MERGE
    }

    private final StitchgraphClient client;
    private final InputOptions options;
    private final Mode mode;
    private final boolean expectsEveryShard;
    private final LongConsumer versionListener;
    private boolean isAdmitted;
    private volatile boolean hasOnlyOneExport;
    private List<String> clusterIds = List.of();
    private long exportVersion;
    private volatile @Nullable RestoreStatus restore;

    /**
     * @param expectsEveryShard true if the input stands for a whole backup
     * @param versionListener gets a version that contains the beginning of the restore
     */
    RestoreSession(
            StitchgraphClient client,
            InputOptions options,
            Mode mode,
            boolean expectsEveryShard,
            LongConsumer versionListener) {
        this.versionListener = versionListener;
        this.client = client;
        this.options = options;
        this.mode = mode;
        this.expectsEveryShard = expectsEveryShard;
    }

    /** Throws if no cluster would take the exports of sink. */
    public static void checkExports(RecordSink sink, InputOptions options, Mode mode) throws IOException {
        List<ExportSummary> files = sink.getExports().getCompleteFiles();
        if (!files.isEmpty() && sink.getBadRowCount() > 0 && !options.allowsIncompleteExport) {
            throw new IOException("the input has an export and " + formatCount(sink.getBadRowCount(), "bad row")
                    + ", which may be a ban; import an intact copy, or pass --allow-incomplete-export");
        }
        if (mode == Mode.DEFAULT && isMixed(files)) {
            throw new IOException("the files are from different clusters or versions: " + describeExports(files)
                    + "; import the files of one export, or pass --restore or --merge to add all of them");
        }
    }

    /** Returns false if the exports of sink may lack a record. */
    public static boolean isExact(RecordSink sink) {
        return sink.getBadRowCount() == 0 && !sink.getExports().hasIncompleteFile();
    }

    /**
     * Precedes every visible write of the exports in sink, and begins or joins their restore. If it throws IOException, it
     * has changed nothing. It may be called again when more of the input is known.
     */
    public void admitExports(RecordSink sink) throws IOException {
        checkExports(sink, options, mode);
        List<ExportSummary> files = sink.getExports().getAllFiles();
        if (!sink.getBlocks().isEmpty()) {
            checkAdminRole();
        }
        hasOnlyOneExport = isOneExport(sink);
        if (isAdmitted || files.isEmpty()) {
            return;
        }
        clusterIds = streamClusterIds(files).toList();
        String clusterId = findFirstClusterId();
        long basedOnVersion = client.readVersion();
        exportVersion = sink.getExports().getCompleteFiles().stream()
                .mapToLong(ExportSummary::getVersion)
                .max()
                .orElse(0);
        RestoreStatus current;
        boolean needsOption = true;
        if (isExact(sink) || mode == Mode.RESTORE) {
            current = beginRestore(mode == Mode.RESTORE);
        } else {
            // Such a run could never end a restore, so it begins none.
            ClusterStatus status = readStatus();
            current = status.findRestore().orElse(null);
            needsOption = status.graph().nodeCount() > 0 && files.stream().anyMatch(ExportSummary::isCertainExport);
        }
        if (mode == Mode.DEFAULT && current == null && needsOption) {
            throw new IOException(
                    "the cluster has nodes, so an export needs an option: --merge adds it while checks go"
                            + " on, and --restore refuses checks until it is whole; --dry-run with either lists the bans that differ");
        }
        if (mode == Mode.DEFAULT
                && current != null
                && clusterId != null
                && current.clusterId() != null
                && !clusterId.equals(current.clusterId())) {
            throw new IOException("the files are from different clusters: the restore in progress is of cluster "
                    + current.clusterId() + ", and this export of cluster " + InputFailure.sanitizeMessage(clusterId)
                    + "; pass --restore or --merge to add it anyway");
        }
        if (current == null && expectsEveryShard && !clusterIds.isEmpty() && isExact(sink) && !hasWholeExport(files)) {
            throw new IOException(
                    "the directory lacks a shard's file, so its edges would be merged without that shard's bans;"
                            + " add the file, or name the files to merge them as they are");
        }
        if (current != null) {
            announceClusters(basedOnVersion);
        }
        restore = current;
        isAdmitted = true;
    }

    /** Follows a loss of this run's writes, which may include the beginning of its restore. */
    void beginAgain() {
        if (restore != null) {
            long basedOnVersion = client.readVersion();
            restore = beginRestore(true);
            announceClusters(basedOnVersion);
        }
    }

    /** Returns the id of the restore that this run's exports are part of, or NO_RESTORE. */
    public long getRestoreId() {
        RestoreStatus joined = restore;
        return joined == null ? NO_RESTORE : joined.id();
    }

    /** Like {@link #getRestoreId}, but NO_RESTORE unless every record of this run is of one export. Any thread may call it. */
    long getExactRestoreId() {
        return hasOnlyOneExport ? getRestoreId() : NO_RESTORE;
    }

    /** Returns true if this run has one export, and the cluster has been restored from an older one of the same cluster. */
    public boolean followsOlderExport() {
        if (!hasOnlyOneExport) {
            return false;
        }
        RestoreStatus joined = restore;
        if (joined != null
                && Objects.equals(joined.clusterId(), findFirstClusterId())
                && joined.exportVersions().stream().anyMatch(version -> version < exportVersion)) {
            return true;
        }
        ReplicationStatus copy = client.readReplication();
        return clusterIds.contains(copy.clusterId()) && copy.sourceVersion() < exportVersion;
    }

    /**
     * States that every record of sink is stored, and returns the restore that is then in progress. It fails without effect
     * if the cluster lacks requiredVersion.
     */
    @Nullable
    RestoreStatus finishFiles(RecordSink sink, long requiredVersion) {
        // A file of release 0.3.0 does not name its shard, so it counts only as a whole export.
        List<ExportFile> files = sink.getExports().getCompleteFiles().stream()
                .filter(file -> file.findClusterId() != null || file.isWhole() || options.completesRestore)
                .map(ExportSummary::createFile)
                .distinct()
                .toList();
        if (restore == null || files.isEmpty() || !isExact(sink)) {
            return readStatus().findRestore().orElse(null);
        }
        return client.withRequiredVersion(() -> requiredVersion)
                .finishRestoreFiles(getRestoreId(), files)
                .orElse(null);
    }

    /**
     * Keeps the restore from ending without a whole export of each of clusterIds.
     *
     * @param basedOnVersion precedes the end of that restore, so that these steps begin no other
     */
    private void announceClusters(long basedOnVersion) {
        clusterIds.forEach(clusterId -> client.beginRestore(basedOnVersion, clusterId, exportVersion, true));
        versionListener.accept(client.readVersion());
    }

    /** A restore that failed only at its blocks would leave the cluster refusing checks, and the write role could not end it. */
    private void checkAdminRole() throws IOException {
        try {
            client.getAccessSettings();
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.PERMISSION_DENIED) {
                throw failure;
            }
            throw new IOException("the export has blocks, which need the admin token", failure);
        }
    }

    private @Nullable String findFirstClusterId() {
        return clusterIds.isEmpty() ? null : clusterIds.getFirst();
    }

    private @Nullable RestoreStatus beginRestore(boolean isForced) {
        String clusterId = findFirstClusterId();
        long basedOnVersion;
        RestoreStatus current;
        do { // A forced step fails only if a restore has ended since basedOnVersion.
            basedOnVersion = client.readVersion();
            current = client.beginRestore(basedOnVersion, clusterId, exportVersion, isForced)
                    .orElse(null);
        } while (current == null && isForced);
        // A version contains the beginning of a restore if the steps before and after its read return that restore.
        for (long versionedId = NO_RESTORE; current != null && current.id() != versionedId; ) {
            versionedId = current.id();
            versionListener.accept(client.readVersion());
            current = client.beginRestore(basedOnVersion, clusterId, exportVersion, isForced)
                    .orElse(null);
        }
        return current;
    }

    /** The fresh read brings the server's copy of the restore up to date. */
    private ClusterStatus readStatus() {
        client.readVersion();
        return client.getStatus();
    }

    private static boolean isOneExport(RecordSink sink) {
        List<ExportSummary> files = sink.getExports().getCompleteFiles();
        return isExact(sink)
                && !sink.hasRecordOutsideExport()
                && files.stream().noneMatch(file -> file.isSalvage() || file.findClusterId() == null)
                && streamClusterIds(files).count() == 1
                && files.stream().map(ExportSummary::getVersion).distinct().count() == 1;
    }

    /** Several versions of one cluster belong together only around a whole export, as salvages do around a backup. */
    private static boolean isMixed(List<ExportSummary> files) {
        boolean hasSeveralVersions =
                files.stream().map(ExportSummary::getVersion).distinct().count() > 1;
        return streamClusterIds(files).count() > 1
                || (hasSeveralVersions
                        && (files.stream().anyMatch(file -> file.findClusterId() == null) || !hasWholeExport(files)));
    }

    private static boolean hasWholeExport(List<ExportSummary> files) {
        Map<Long, Long> shardCountsByVersion = files.stream()
                .map(ExportSummary::createFile)
                .distinct()
                .collect(Collectors.groupingBy(ExportFile::version, Collectors.counting()));
        return files.stream()
                .anyMatch(file -> file.isWhole()
                        || (file.findClusterId() != null
                                && shardCountsByVersion.getOrDefault(file.getVersion(), 0L)
                                        >= Objects.requireNonNull(
                                                        file.createFile().origin())
                                                .shardCount()));
    }

    private static Stream<String> streamClusterIds(List<ExportSummary> files) {
        return files.stream()
                .map(ExportSummary::findClusterId)
                .filter(Objects::nonNull)
                .distinct();
    }

    private static String describeExports(List<ExportSummary> files) {
        return InputFailure.sanitizeMessage(files.stream()
                .map(file -> "version " + file.getVersion() + " of "
                        + (file.findClusterId() == null ? "release 0.3.0" : "cluster " + file.findClusterId()))
                .distinct()
                .limit(MAX_DESCRIBED_EXPORT_COUNT)
                .collect(Collectors.joining(", ")));
    }
}
