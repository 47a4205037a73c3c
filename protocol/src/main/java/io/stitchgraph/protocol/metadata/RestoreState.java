package io.stitchgraph.protocol.metadata;

import static io.stitchgraph.protocol.api.RestoreStep.OTHER_SHARDS_FILE_ID;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore in progress has loaded. Immutable.
 *
 * <p>It is complete when its files are from one cluster, the newest export has all its shards, and no ban state is from a
 * newer one. An export of release 0.3.0 names neither its cluster nor its shard, so each such file must have the newest
 * version or be contained in that export, and a restore of only such files needs every file that was begun.
 *
 * @param lastReadableVersion the last version before the restore, or 0 if the cluster had no node
 * @param banExportVersion the version of the newest export whose edges or ban states were announced, or 0
 * @param openFileIds the files that were begun and not finished
 * @param unidentifiedFileIds those of openFileIds whose cluster is unknown, so that their edges may be a stranger's
 * @param unnamedFiles the finished files of release 0.3.0, so that a late duplicate does not open one again
 */
public record RestoreState(
        long id,
        List<Long> openFileIds,
        List<UnnamedFile> unnamedFiles,
        List<Export> exports,
        long lastReadableVersion,
        List<String> clusterIds,
        long banExportVersion,
        List<Long> unidentifiedFileIds) {
    private static final int NO_RESTORE_FORMAT = 0;
    /** Release 0.4.0 ends after exports, and has only the ids of unnamedFiles. */
    private static final int RELEASED_FORMAT = 1;

    private static final int FORMAT_VERSION = 2;
    private static final int MAX_FILE_ID_COUNT = 8192;
    private static final int MAX_EXPORT_COUNT = 256;
    private static final int MAX_DESCRIBED_SHARD_COUNT = 10;

    /** A file of release 0.3.0, with the version of the newest export that contains it. */
    public record UnnamedFile(long fileId, long version) {}

    /** The files of one version of one cluster. missingShards is never modified. */
    public record Export(String clusterId, long version, int shardCount, BitSet missingShards) {
        static Export decode(ByteReader reader) {
            return new Export(
                    reader.readString(),
                    reader.readVarint(),
                    reader.readVarint32(),
                    BitSet.valueOf(reader.readBytes()));
        }

        void encode(ByteWriter writer) {
            writer.writeString(clusterId)
                    .writeVarint(version)
                    .writeVarint(shardCount)
                    .writeBytes(missingShards.toByteArray());
        }

        static Export createFromFile(LoadedFile file) {
            var missingShards = new BitSet();
            if (file.shardId() != null) {
                missingShards.set(0, file.shardCount());
                missingShards.clear(file.shardId());
            }
            return new Export(file.clusterId(), file.version(), file.shardCount(), missingShards);
        }

        /** Equal for the files of one export. */
        List<Object> getKey() {
            return List.of(clusterId, version, shardCount);
        }

        Export mergeWith(Export other) {
            var stillMissing = (BitSet) missingShards.clone();
            stillMissing.and(other.missingShards);
            return new Export(clusterId, version, shardCount, stillMissing);
        }

        String describeMissingShards() {
            int missingCount = missingShards.cardinality();
            return "the export of cluster %s at version %d lacks %d of %d shards (%s%s)"
                    .formatted(
                            clusterId,
                            version,
                            missingCount,
                            shardCount,
                            missingShards.stream()
                                    .limit(MAX_DESCRIBED_SHARD_COUNT)
                                    .mapToObj(Integer::toString)
                                    .collect(Collectors.joining(", ")),
                            missingCount > MAX_DESCRIBED_SHARD_COUNT ? ", ..." : "");
        }
    }

    public static RestoreState createEmpty(long id, long lastReadableVersion) {
        return new RestoreState(id, List.of(), List.of(), List.of(), lastReadableVersion, List.of(), 0, List.of());
    }

    public static @Nullable RestoreState decodeNullable(ByteReader reader) {
        int formatVersion = reader.readVarintBelow(FORMAT_VERSION + 1);
        return switch (formatVersion) {
            case NO_RESTORE_FORMAT -> null;
            case RELEASED_FORMAT -> decodeReleased(reader);
            default ->
                new RestoreState(
                        reader.readVarint(),
                        reader.readList(ByteReader::readVarint),
                        reader.readList(in -> new UnnamedFile(in.readVarint(), in.readVarint())),
                        reader.readList(Export::decode),
                        reader.readVarint(),
                        reader.readList(ByteReader::readString),
                        reader.readVarint(),
                        reader.readList(ByteReader::readVarint));
        };
    }

    public static ByteWriter encodeNullable(@Nullable RestoreState state, ByteWriter writer) {
        if (state == null) {
            return writer.writeVarint(NO_RESTORE_FORMAT);
        }
        return writer.writeVarint(FORMAT_VERSION)
                .writeVarint(state.id)
                .writeList(state.openFileIds, (fileId, out) -> out.writeVarint(fileId))
                .writeList(
                        state.unnamedFiles,
                        (file, out) -> out.writeVarint(file.fileId()).writeVarint(file.version()))
                .writeList(state.exports, Export::encode)
                .writeVarint(state.lastReadableVersion)
                .writeList(state.clusterIds, (clusterId, out) -> out.writeString(clusterId))
                .writeVarint(state.banExportVersion)
                .writeList(state.unidentifiedFileIds, (fileId, out) -> out.writeVarint(fileId));
    }

    /** Takes time linear in the sizes of step and of this state. */
    public RestoreState applyStep(RestoreStep step) {
        return switch (step) {
            case RestoreStep.BeginFile begin -> withOpenFile(begin);
            case RestoreStep.BeginBans bans -> withBanExport(bans.exportVersion());
            case RestoreStep.FinishFiles finish -> finish.restoreId() == id ? withLoadedFiles(finish.files()) : this;
            case RestoreStep.End _ -> this;
        };
    }

    /** Every server holds a copy, so the size is bounded. */
    public boolean exceedsLimits() {
        return openFileIds.size() + unnamedFiles.size() > MAX_FILE_ID_COUNT
                || Math.max(exports.size(), clusterIds.size()) > MAX_EXPORT_COUNT;
    }

    public boolean isComplete() {
        return findMissingPart() == null;
    }

    public long getNewestVersion() {
        return exports.stream().map(Export::version).reduce(banExportVersion, Math::max);
    }

    public RestoreStatus createStatus() {
        return new RestoreStatus(
                id,
                "a restore is incomplete, so checks and reads are refused: " + Objects.requireNonNull(findMissingPart())
                        + "; import what is missing, or accept the partial graph with 'stitchgraph cluster end-restore'",
                exports.stream().map(Export::version).distinct().toList(),
                clusterIds,
                Stream.concat(openFileIds.stream(), unnamedFiles.stream().map(UnnamedFile::fileId))
                        .filter(fileId -> fileId != OTHER_SHARDS_FILE_ID)
                        .toList(),
                getNewestVersion());
    }

    /** Release 0.4.0 recorded neither the cluster of an open file nor the version of an unnamed one, which takes the oldest. */
    private static RestoreState decodeReleased(ByteReader reader) {
        long id = reader.readVarint();
        List<Long> openFileIds = reader.readList(ByteReader::readVarint);
        List<Long> unnamedFileIds = reader.readList(ByteReader::readVarint);
        List<Export> exports = reader.readList(Export::decode);
        long oldestUnnamedVersion = exports.stream()
                .filter(export -> export.clusterId().isEmpty())
                .mapToLong(Export::version)
                .min()
                .orElse(0);
        return new RestoreState(
                id,
                openFileIds,
                unnamedFileIds.stream()
                        .map(fileId -> new UnnamedFile(fileId, oldestUnnamedVersion))
                        .toList(),
                exports,
                0,
                addClusterIds(List.of(), exports.stream().map(Export::clusterId)),
                0,
                openFileIds.stream()
                        .filter(fileId -> fileId != OTHER_SHARDS_FILE_ID)
                        .toList());
    }

    private RestoreState withOpenFile(RestoreStep.BeginFile begin) {
        boolean isFinished = unnamedFiles.stream().anyMatch(file -> file.fileId() == begin.fileId());
        return new RestoreState(
                id,
                isFinished ? openFileIds : addDistinct(openFileIds, Stream.of(begin.fileId())),
                unnamedFiles,
                exports,
                lastReadableVersion,
                addClusterIds(clusterIds, Stream.of(begin.clusterId())),
                banExportVersion,
                isFinished || !begin.clusterId().isEmpty() || begin.fileId() == OTHER_SHARDS_FILE_ID
                        ? unidentifiedFileIds.stream()
                                .filter(fileId -> fileId != begin.fileId())
                                .toList()
                        : addDistinct(unidentifiedFileIds, Stream.of(begin.fileId())));
    }

    private RestoreState withLoadedFiles(List<LoadedFile> files) {
        Set<Long> newOpenFileIds = new LinkedHashSet<>(openFileIds);
        Map<Long, Long> unnamedVersions = new LinkedHashMap<>();
        Map<List<Object>, Export> newExports = new LinkedHashMap<>();
        unnamedFiles.forEach(file -> unnamedVersions.put(file.fileId(), file.version()));
        exports.forEach(export -> newExports.put(export.getKey(), export));
        boolean hasNamedFile = files.stream().anyMatch(file -> !file.clusterId().isEmpty());
        for (LoadedFile file : files) {
            newOpenFileIds.remove(file.fileId());
            // Beside a named export, an unnamed file only states that this export contains it.
            if (!hasNamedFile || unnamedVersions.containsKey(file.fileId())) {
                unnamedVersions.merge(file.fileId(), file.version(), Math::max);
            }
            if (!hasNamedFile || !file.clusterId().isEmpty()) {
                Export export = Export.createFromFile(file);
                newExports.merge(export.getKey(), export, Export::mergeWith);
            }
        }
        return new RestoreState(
                id,
                List.copyOf(newOpenFileIds),
                unnamedVersions.entrySet().stream()
                        .map(entry -> new UnnamedFile(entry.getKey(), entry.getValue()))
                        .toList(),
                List.copyOf(newExports.values()),
                lastReadableVersion,
                addClusterIds(clusterIds, files.stream().map(LoadedFile::clusterId)),
                banExportVersion,
                unidentifiedFileIds.stream().filter(newOpenFileIds::contains).toList());
    }

    private RestoreState withBanExport(long exportVersion) {
        return new RestoreState(
                id,
                openFileIds,
                unnamedFiles,
                exports,
                lastReadableVersion,
                clusterIds,
                Math.max(banExportVersion, exportVersion),
                unidentifiedFileIds);
    }

    private @Nullable String findMissingPart() {
        if (clusterIds.size() > 1) {
            return "it has files of the clusters %s and %s, so only a new cluster can hold exactly one of them"
                    .formatted(clusterIds.get(0), clusterIds.get(1));
        }
        if (exports.isEmpty()) {
            return "no file has been loaded to its end";
        }
        Export newest = Collections.max(
                exports,
                Comparator.comparing((Export export) -> !export.clusterId().isEmpty())
                        .thenComparingLong(Export::version)
                        .thenComparingInt(export -> export.missingShards().length()));
        if (!newest.missingShards().isEmpty()) {
            return newest.describeMissingShards();
        }
        long uncontainedCount = unnamedFiles.stream()
                .filter(file -> file.fileId() != OTHER_SHARDS_FILE_ID && file.version() != newest.version())
                .count();
        if (uncontainedCount > 0) {
            return "%d of the files from release 0.3.0 have another version than %d, and no file of that version contains them"
                    .formatted(uncontainedCount, newest.version());
        }
        if (getNewestVersion() > newest.version()) {
            return "it has records of version %d, so it needs an export of at least that version"
                    .formatted(getNewestVersion());
        }
        if (newest.clusterId().isEmpty()) {
            return findMissingUnnamedPart(newest.version());
        }
        return unidentifiedFileIds.isEmpty()
                ? null
                : unidentifiedFileIds.size() + " of the files that were begun have not shown their cluster, and no"
                        + " file that was loaded since contains them";
    }

    private @Nullable String findMissingUnnamedPart(long version) {
        long openCount = openFileIds.stream()
                .filter(fileId -> fileId != OTHER_SHARDS_FILE_ID)
                .count();
        if (openCount > 0) {
            return openCount + " of the files that were begun have not been loaded to their end";
        }
        return openFileIds.isEmpty() && unnamedFiles.stream().allMatch(file -> file.version() == version)
                ? null
                : "the exports are from release 0.3.0 and may lack shards (if they do not, import the last one again"
                        + " with --completes-restore)";
    }

    private static List<String> addClusterIds(List<String> clusterIds, Stream<String> addedIds) {
        return addDistinct(clusterIds, addedIds.filter(clusterId -> !clusterId.isEmpty()));
    }

    private static <T> List<T> addDistinct(List<T> items, Stream<T> addedItems) {
        return Stream.concat(items.stream(), addedItems).distinct().toList();
    }
}
