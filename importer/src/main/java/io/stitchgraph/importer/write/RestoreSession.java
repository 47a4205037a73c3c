package io.stitchgraph.importer.write;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ExportFile;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.read.ExportScan;
import io.stitchgraph.importer.read.ExportSet;
import io.stitchgraph.importer.read.ExportSummary;
import io.stitchgraph.importer.read.InputFailure;
import io.stitchgraph.importer.read.InputOptions;
import io.stitchgraph.protocol.api.RestoreStep;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of a restore that one run of {@code import} sends. docs/backup.md has the rules. Thread-safe. */
public final class RestoreSession implements ExportSet.Listener {
    public static final long NO_RESTORE = 0;

    /** A restore that a parallel run has just begun refuses reads until this run has finished. */
    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(2);

    private final StitchgraphClient client;
    private final InputOptions options;
    private final boolean isMerge;
    private final LongConsumer versionListener;
    private final Set<ExportFile> announcedFiles = new HashSet<>();
    private final Set<Long> announcedFileIds = new HashSet<>();
    private @Nullable Set<Long> searchedFileIds;
    private @Nullable RestoreStatus restore;
    private boolean isTakingPart;
    private long versionedRestoreId = NO_RESTORE;

    /**
     * @param isMerge true if only a cluster without nodes may begin a restore
     * @param versionListener gets a version that contains the beginning of the restore
     */
    public RestoreSession(
            StitchgraphClient client, InputOptions options, boolean isMerge, LongConsumer versionListener) {
        this.versionListener = versionListener;
        this.client = client;
        this.options = options;
        this.isMerge = isMerge;
    }

    /** Precedes every write of the run. If it throws, a cluster without nodes refuses checks, and has stored nothing. */
    public synchronized void announceScan(ExportScan scan) throws IOException {
        String failure = scan.failure() != null ? scan.failure().getMessage() : findMismatch(scan.files());
        if (failure != null) {
            if (scan.hasCertainExport() && !options.allowsIncompleteExport) {
                sendBeginFile(RestoreStep.OTHER_SHARDS_FILE_ID, null, false);
            }
            throw new IOException(failure + "; nothing was imported", scan.failure());
        }
        if (!scan.hasIncompleteFile()) {
            scan.files().forEach(this::beginFile);
        }
    }

    /** Precedes edges that are stored before their bans, so that no export older than those of scan ends the restore. */
    public synchronized void announceVersion(ExportScan scan) {
        if (restore != null && !scan.hasBadRow()) {
            scan.files().stream().mapToLong(ExportSummary::getVersion).max().ifPresent(exportVersion -> {
                // As in sendBeginFile, a history that has the version between two equal steps has one of them.
                beginBans(exportVersion);
                versionListener.accept(client.readVersion());
                beginBans(exportVersion);
            });
        }
    }

    /** Follows a loss of this run's writes, which may include the beginning of its restore. */
    synchronized void repeatAnnouncements() {
        if (getRestoreId() != NO_RESTORE) {
            for (ExportFile file : announcedFiles) {
                sendBeginFile(
                        file.fileId(),
                        file.origin() == null ? null : file.origin().clusterId(),
                        true);
            }
        }
    }

    @Override
    public synchronized boolean needsAnnouncement(long fileId) {
        return !options.allowsIncompleteExport && !announcedFileIds.contains(fileId);
    }

    @Override
    public synchronized void announceExport(ExportSummary export) {
        if (!options.allowsIncompleteExport) {
            beginFile(export);
        }
    }

    @Override
    public synchronized Set<Long> getSearchedFileIds() {
        if (searchedFileIds == null) {
            RestoreStatus known = findCurrentRestore();
            searchedFileIds = known == null
                    ? Set.of()
                    : known.fileIds().stream()
                            .filter(fileId -> !announcedFileIds.contains(fileId))
                            .collect(Collectors.toUnmodifiableSet());
        }
        return searchedFileIds;
    }

    /** Follows a failure to read the input. An export that was too short for its announcement has stored nothing. */
    public synchronized void announceFailure(ExportSet exports) {
        if (exports.hasCertainExport() && announcedFiles.isEmpty() && !options.allowsIncompleteExport) {
            sendBeginFile(RestoreStep.OTHER_SHARDS_FILE_ID, null, false);
        }
    }

    /** Returns the id of the restore that this run's exports are part of, or NO_RESTORE. */
    public synchronized long getRestoreId() {
        return isTakingPart && restore != null ? restore.id() : NO_RESTORE;
    }

    /** Returns false if the cluster has lost version, as in a restore of its disks. It also works during a restore. */
    boolean hasVersion(long version) {
        return findReadRefusal(version) == null;
    }

    /** Unlike {@link #hasVersion}, also returns true for a version that only the end of a restore has made unreadable. */
    boolean hasWrites(long version) {
        String refusal = findReadRefusal(version);
        return refusal == null || refusal.contains("later versions have its writes");
    }

    private @Nullable String findReadRefusal(long version) {
        try {
            client.readComponents(List.of(), ReadMode.pinned(version));
            return null;
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw exception;
            }
            return String.valueOf(exception.getMessage());
        }
    }

    /** Returns the restore in progress as the last step showed it, or else as a server's status does. */
    synchronized @Nullable RestoreStatus findCurrentRestore() {
        return isTakingPart ? restore : client.getStatus().findRestore().orElse(null);
    }

    /** Precedes the first ban state from the export at exportVersion, and returns the restore in progress. */
    synchronized @Nullable RestoreStatus beginBans(long exportVersion) {
        restore = client.beginRestoreBans(exportVersion).orElse(null);
        return restore;
    }

    /** States that every record of exports is stored. It fails without effect if the cluster lacks requiredVersion. */
    synchronized void finishFiles(ExportSet exports, long requiredVersion) {
        RestoreStatus begun = Objects.requireNonNull(restore);
        List<ExportSummary> summaries = exports.getCompleteFiles();
        long version =
                summaries.stream().mapToLong(ExportSummary::getVersion).max().orElseThrow();
        List<ExportFile> files = new ArrayList<>(
                summaries.stream().map(ExportSummary::createFile).toList());
        Set<Long> otherFileIds = new HashSet<>(exports.getContainedFileIds());
        if (begun.fileIds().contains(ExportSet.EMPTY_FILE_ID)) {
            otherFileIds.add(ExportSet.EMPTY_FILE_ID);
        }
        List<ExportSummary> unnamedFiles = selectUnnamed(summaries);
        // The other shards of a 0.3.0 export count as one more file.
        if (unnamedFiles.stream().anyMatch(file -> options.completesRestore || file.isWhole())) {
            otherFileIds.add(RestoreStep.OTHER_SHARDS_FILE_ID);
        } else if (!unnamedFiles.isEmpty()) {
            client.beginRestoreFile(RestoreStep.OTHER_SHARDS_FILE_ID);
        }
        otherFileIds.forEach(fileId -> files.add(new ExportFile(fileId, version, null)));
        restore = client.withRequiredVersion(() -> requiredVersion)
                .finishRestoreFiles(begun.id(), files)
                .orElse(null);
    }

    /** Returns why files cannot be shown to be from one cluster, or null. Only a cluster id relates two versions. */
    static @Nullable String findMismatch(List<ExportSummary> files) {
        List<ExportSummary> unnamedFiles = selectUnnamed(files);
        boolean isMismatch = countDistinct(files.stream().map(ExportSummary::findClusterId)) > 1
                || (!unnamedFiles.isEmpty() && countDistinct(files.stream().map(ExportSummary::getVersion)) > 1)
                || countDistinct(unnamedFiles.stream()
                                .filter(ExportSummary::isWhole)
                                .map(ExportSummary::getFileId))
                        > 1;
        return isMismatch
                ? describeMismatch(files.stream()
                        .map(file -> "version " + file.getVersion() + " of "
                                + (file.findClusterId() == null ? "release 0.3.0" : "cluster " + file.findClusterId()))
                        .distinct()
                        .limit(10)
                        .collect(Collectors.joining(", ")))
                : null;
    }

    public static String describeMismatch(String detail) {
        return "the files are from different clusters or versions: " + InputFailure.sanitizeMessage(detail);
    }

    private void beginFile(ExportSummary export) {
        if (!announcedFiles.add(export.createFile())) {
            return;
        }
        String clusterId = export.findClusterId();
        // The edges of a file that was announced before its last line are stored, so the restore must learn their
        // cluster.
        if (announcedFileIds.add(export.getFileId()) && clusterId != null) {
            requireCluster(findCurrentRestore(), clusterId);
        }
        sendBeginFile(export.getFileId(), isMerge ? null : clusterId, false);
        if (restore != null && isMerge) {
            sendBeginFile(export.getFileId(), clusterId, false);
        } else if (restore == null && !isMerge && !isInHistory(export)) {
            sendBeginFile(export.getFileId(), clusterId, true);
        }
        if (clusterId != null) {
            requireCluster(restore, clusterId);
        }
    }

    /** A version contains the beginning of a restore if the steps before and after its read return that restore. */
    private void sendBeginFile(long fileId, @Nullable String clusterId, boolean isForeign) {
        restore = client.beginRestoreFile(fileId, clusterId, isForeign).orElse(null);
        isTakingPart = true;
        if (restore != null && restore.id() != versionedRestoreId) {
            long restoreId = restore.id();
            versionListener.accept(client.readVersion());
            versionedRestoreId = restoreId;
            sendBeginFile(fileId, clusterId, isForeign);
        }
    }

    /**
     * Returns whether this cluster has taken the writes that export begins with. Its own id does not show that, since a
     * deployment can be started again on empty disks, and it may have lost some of them in a recovery. Nor does a
     * later version, since a recovery skips the versions that it has lost.
     */
    private boolean isInHistory(ExportSummary export) {
        long storedCount;
        try {
            storedCount = countStored(client.withTimeout(FIRST_READ_TIMEOUT), export.getSample());
        } catch (StitchgraphException _) {
            sendBeginFile(export.getFileId(), export.findClusterId(), false);
            if (restore != null) {
                return false;
            }
            storedCount = countStored(client, export.getSample());
        }
        return export.getVersion() <= client.readVersion()
                && (storedCount == export.getSample().size() || (storedCount > 0 && export.findClusterId() != null))
                && hasVersion(export.getVersion());
    }

    /** Returns how many of edges have connected ends. */
    private static long countStored(StitchgraphClient reader, List<Edge> edges) {
        List<Component> nodes;
        try {
            nodes = reader.readComponents(
                            edges.stream()
                                    .flatMap(edge -> Stream.of(edge.source(), edge.target()))
                                    .toList(),
                            ReadMode.FRESH)
                    .components();
        } catch (StitchgraphException exception) {
            if (exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw exception;
            }
            // A read of a placeholder is refused unless that node is stored.
            return edges.size() == 1
                    ? 0
                    : edges.stream()
                            .mapToLong(edge -> countStored(reader, List.of(edge)))
                            .sum();
        }
        return IntStream.range(0, edges.size())
                .filter(index -> nodes.get(2 * index).exists()
                        && Objects.equals(
                                nodes.get(2 * index).componentId(),
                                nodes.get(2 * index + 1).componentId()))
                .count();
    }

    private static void requireCluster(@Nullable RestoreStatus status, String clusterId) {
        for (String otherId : status == null ? List.<String>of() : status.clusterIds()) {
            if (!otherId.equals(clusterId)) {
                throw new IllegalArgumentException(
                        describeMismatch("the restore in progress has files of cluster " + otherId
                                + ", and this one is from cluster " + clusterId
                                + "; if the earlier files were wrong, restore into a new cluster"));
            }
        }
    }

    private static List<ExportSummary> selectUnnamed(List<ExportSummary> files) {
        return files.stream().filter(file -> file.findClusterId() == null).toList();
    }

    private static long countDistinct(Stream<?> values) {
        return values.filter(Objects::nonNull).distinct().count();
    }
}
