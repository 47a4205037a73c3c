package io.stitchgraph.protocol.metadata;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore in progress has loaded. It is complete once it has every shard of one export, and of one export of each
 * cluster in clusterIds: another cluster's export has none of the missing bans. Immutable.
 *
 * @param lastReadableVersion the last version before the restore, or 0 if the cluster had no node
 * @param clusterIds the distinct clusters whose records may be stored, in the order of arrival. A file of release 0.3.0 names none.
 * @param newestVersion the highest version of an export that was begun
 * @param minVersion no older export completes the restore. It is 0 unless release 0.4.0 or 0.5.0 began the restore: those
 *     stored an export's edges before its bans.
 */
public record RestoreState(
        long id,
        long lastReadableVersion,
        List<String> clusterIds,
        long newestVersion,
        long minVersion,
        List<Export> exports) {
    private static final int NO_RESTORE_FORMAT = 0;
    private static final int RELEASE_040_FORMAT = 1;
    private static final int RELEASE_050_FORMAT = 2;
    private static final int FORMAT_VERSION = 3;

    private static final int MAX_EXPORT_COUNT = 256;
    private static final int MAX_DESCRIBED_SHARD_COUNT = 10;

    /**
     * Stands for the writes that are not of the restore's one export: a part of an export that nothing can complete. Release 0.6.0
     * stores it like any file, and then records no exact copy either.
     */
    private static final LoadedFile OTHER_WRITES = new LoadedFile("", 0, 0, 2);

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

        boolean isWhole() {
            return missingShards.isEmpty();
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
        return new RestoreState(id, lastReadableVersion, List.of(), 0, 0, List.of());
    }

    public static @Nullable RestoreState decodeNullable(ByteReader reader) {
        int formatVersion = reader.readVarintBelow(FORMAT_VERSION + 1);
        return switch (formatVersion) {
            case NO_RESTORE_FORMAT -> null;
            case RELEASE_040_FORMAT, RELEASE_050_FORMAT -> decodeReleased(reader, formatVersion);
            default ->
                new RestoreState(
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readList(ByteReader::readString),
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readList(Export::decode));
        };
    }

    public static ByteWriter encodeNullable(@Nullable RestoreState state, ByteWriter writer) {
        if (state == null) {
            return writer.writeVarint(NO_RESTORE_FORMAT);
        }
        return writer.writeVarint(FORMAT_VERSION)
                .writeVarint(state.id)
                .writeVarint(state.lastReadableVersion)
                .writeList(state.clusterIds, (clusterId, out) -> out.writeString(clusterId))
                .writeVarint(state.newestVersion)
                .writeVarint(state.minVersion)
                .writeList(state.exports, Export::encode);
    }

    /** Takes time linear in the sizes of step and of this state. */
    public RestoreState applyStep(RestoreStep step) {
        return switch (step) {
            case RestoreStep.Begin begin
            when mayBeExact() && admitsOtherExport(begin) -> withOtherWrites().applyStep(begin);
            // Without isForced, the loader may still refuse the export of a second cluster.
            case RestoreStep.Begin begin when !begin.isForced() && isOtherCluster(begin.clusterId()) -> this;
            case RestoreStep.Begin begin ->
                new RestoreState(
                        id,
                        lastReadableVersion,
                        addClusterIds(Stream.of(begin.clusterId())),
                        Math.max(newestVersion, begin.exportVersion()),
                        minVersion,
                        exports);
            case RestoreStep.FinishFiles finish -> finish.restoreId() == id ? withLoadedFiles(finish.files()) : this;
            case RestoreStep.End _ -> this;
        };
    }

    /** Returns the step that must precede a write which is not of the restore's export. */
    public RestoreStep createOtherWriteStep() {
        return new RestoreStep.FinishFiles(id, List.of(OTHER_WRITES));
    }

    public RestoreState withOtherWrites() {
        return applyStep(createOtherWriteStep());
    }

    /** Returns true if the cluster was empty at the beginning, and has had no announcement of a write from outside one export. */
    public boolean mayBeExact() {
        return lastReadableVersion == 0 && minVersion == 0 && exports.stream().noneMatch(RestoreState::isOtherWrites);
    }

    /** Every server holds a copy, so the size is bounded. */
    public boolean exceedsLimits() {
        return Math.max(exports.size(), clusterIds.size()) > MAX_EXPORT_COUNT && !isComplete();
    }

    public boolean isComplete() {
        return exports.stream().anyMatch(Export::isWhole) && findIncompleteClusterId() == null;
    }

    /** Returns the export that the cluster equals: it began without nodes, and has all of that export and nothing of another. */
    public @Nullable Export findOnlyExport() {
        return mayBeExact()
                        && isComplete()
                        && exports.size() == 1
                        && clusterIds.size() == 1
                        && exports.getFirst().version() == newestVersion
                ? exports.getFirst()
                : null;
    }

    /** Returns the oldest whole export of the first cluster. A newer one may be a salvage, which can lack writes up to its version. */
    public @Nullable Export findBaseExport() {
        return exports.stream()
                .filter(export -> export.isWhole() && clusterIds.indexOf(export.clusterId()) == 0)
                .min(Comparator.comparingLong(Export::version))
                .orElse(null);
    }

    public RestoreStatus createStatus() {
        String clusterId = findIncompleteClusterId();
        List<Export> loaded =
                exports.stream().filter(export -> !isOtherWrites(export)).toList();
        String missingPart = loaded.stream()
                .filter(export -> export.clusterId().equals(clusterId))
                .max(Comparator.comparingLong(Export::version))
                .map(Export::describeMissingShards)
                .orElse("no export" + (clusterId == null || loaded.isEmpty() ? "" : " of cluster " + clusterId)
                        + (minVersion == 0 ? "" : " of version " + minVersion + " or later")
                        + " is known to be loaded whole");
        return new RestoreStatus(
                id,
                "a restore is incomplete, so checks and reads are refused: " + missingPart
                        + "; import what is missing, or accept the partial graph with 'stitchgraph cluster end-restore'",
                loaded.stream().map(Export::version).distinct().toList(),
                clusterIds.isEmpty() ? "" : clusterIds.getFirst(),
                lastReadableVersion > 0);
    }

    private boolean isOtherCluster(String clusterId) {
        return !clusterId.isEmpty() && !clusterIds.isEmpty() && !clusterIds.contains(clusterId);
    }

    private static boolean isOtherWrites(Export export) {
        return export.clusterId().isEmpty() && export.shardCount() == OTHER_WRITES.shardCount();
    }

    /** Version 0 is unknown. A second cluster counts through clusterIds, because without isForced its loader may still refuse it. */
    private boolean admitsOtherExport(RestoreStep.Begin begin) {
        return newestVersion != 0
                && begin.exportVersion() != 0
                && begin.exportVersion() != newestVersion
                && (clusterIds.isEmpty() || clusterIds.contains(begin.clusterId()));
    }

    /** Returns the first of clusterIds that has no whole export. */
    private @Nullable String findIncompleteClusterId() {
        Set<String> completeIds =
                exports.stream().filter(Export::isWhole).map(Export::clusterId).collect(Collectors.toSet());
        return clusterIds.stream()
                .filter(clusterId -> !completeIds.contains(clusterId))
                .findFirst()
                .orElse(null);
    }

    private List<String> addClusterIds(Stream<String> addedIds) {
        return listNamedClusters(Stream.concat(clusterIds.stream(), addedIds));
    }

    private static List<String> listNamedClusters(Stream<String> clusterIds) {
        return clusterIds.filter(clusterId -> !clusterId.isEmpty()).distinct().toList();
    }

    /**
     * The result is never complete. Those releases also kept a restore open beside a whole export, for the sake of other
     * files, so that export must be imported again.
     */
    private static RestoreState decodeReleased(ByteReader reader, int formatVersion) {
        boolean isRelease050 = formatVersion == RELEASE_050_FORMAT;
        long id = reader.readVarint();
        reader.readList(ByteReader::readVarint); // The ids of the open files.
        // The id of each file of release 0.3.0, in format 2 with a version.
        reader.readList(in -> isRelease050 ? List.of(in.readVarint(), in.readVarint()) : List.of(in.readVarint()));
        List<Export> exports = reader.readList(Export::decode);
        long lastReadableVersion = 0;
        List<String> clusterIds = exports.stream().map(Export::clusterId).toList();
        long begunVersion = 0;
        if (isRelease050) {
            lastReadableVersion = reader.readVarint();
            clusterIds = reader.readList(ByteReader::readString);
            begunVersion = reader.readVarint();
            reader.readList(ByteReader::readVarint); // The ids of the open files of an unknown cluster.
        }
        long newestVersion = exports.stream().map(Export::version).reduce(begunVersion, Math::max);
        return new RestoreState(
                id,
                lastReadableVersion,
                listNamedClusters(clusterIds.stream()),
                newestVersion,
                newestVersion,
                exports.stream()
                        .filter(export -> export.version() == newestVersion && !export.isWhole())
                        .toList());
    }

    private RestoreState withLoadedFiles(List<LoadedFile> files) {
        Map<List<Object>, Export> newExports = new LinkedHashMap<>();
        Stream.concat(exports.stream(), files.stream().map(Export::createFromFile))
                .filter(export -> export.version() >= minVersion)
                .forEach(export -> newExports.merge(export.getKey(), export, Export::mergeWith));
        return new RestoreState(
                id,
                lastReadableVersion,
                addClusterIds(files.stream().map(LoadedFile::clusterId)),
                files.stream().map(LoadedFile::version).reduce(newestVersion, Math::max),
                minVersion,
                List.copyOf(newExports.values()));
    }
}
