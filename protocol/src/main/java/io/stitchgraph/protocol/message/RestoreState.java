package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore in progress has loaded. Immutable.
 *
 * <p>It is complete when each cluster's newest export has all its shards. An export of release 0.3.0 names neither its
 * cluster nor its shard, so a restore of only such files is complete when every file that was begun has been loaded.
 *
 * @param openFileIds the files that were begun and not finished
 * @param unnamedFileIds the finished files of release 0.3.0, so that a late duplicate does not open one again
 */
public record RestoreState(long id, List<Long> openFileIds, List<Long> unnamedFileIds, List<Export> exports) {
    private static final int MAX_FILE_ID_COUNT = 8192;
    private static final int MAX_EXPORT_COUNT = 256;
    private static final int MAX_DESCRIBED_EXPORT_COUNT = 3;
    private static final int MAX_DESCRIBED_SHARD_COUNT = 10;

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

        boolean includesFile(LoadedFile file) {
            return clusterId.equals(file.clusterId()) && version == file.version() && shardCount == file.shardCount();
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

    public static RestoreState createEmpty(long id) {
        return new RestoreState(id, List.of(), List.of(), List.of());
    }

    public static @Nullable RestoreState decodeNullable(ByteReader reader) {
        return reader.readBoolean()
                ? new RestoreState(
                        reader.readVarint(),
                        reader.readList(ByteReader::readVarint),
                        reader.readList(ByteReader::readVarint),
                        reader.readList(Export::decode))
                : null;
    }

    public static ByteWriter encodeNullable(@Nullable RestoreState state, ByteWriter writer) {
        writer.writeBoolean(state != null);
        return state == null
                ? writer
                : writer.writeVarint(state.id)
                        .writeList(state.openFileIds, (fileId, out) -> out.writeVarint(fileId))
                        .writeList(state.unnamedFileIds, (fileId, out) -> out.writeVarint(fileId))
                        .writeList(state.exports, Export::encode);
    }

    public RestoreState withOpenFile(long fileId) {
        return unnamedFileIds.contains(fileId)
                ? this
                : new RestoreState(id, addId(openFileIds, fileId), unnamedFileIds, exports);
    }

    public RestoreState withLoadedFile(LoadedFile file) {
        List<Export> newExports = new ArrayList<>(exports);
        var missingShards = new BitSet();
        if (file.shardId() != null) {
            missingShards.set(0, file.shardCount());
            missingShards.clear(file.shardId());
        }
        exports.stream()
                .filter(export -> export.includesFile(file))
                .forEach(export -> missingShards.and(export.missingShards()));
        newExports.removeIf(export -> export.includesFile(file));
        newExports.add(new Export(file.clusterId(), file.version(), file.shardCount(), missingShards));
        return new RestoreState(
                id,
                openFileIds.stream().filter(fileId -> fileId != file.fileId()).toList(),
                file.clusterId().isEmpty() ? addId(unnamedFileIds, file.fileId()) : unnamedFileIds,
                List.copyOf(newExports));
    }

    /** Every server holds a copy, so the size is bounded. */
    public boolean exceedsLimits() {
        return openFileIds.size() + unnamedFileIds.size() > MAX_FILE_ID_COUNT || exports.size() > MAX_EXPORT_COUNT;
    }

    public boolean isComplete() {
        return findMissingPart() == null;
    }

    public long getNewestVersion() {
        return exports.stream().mapToLong(Export::version).max().orElse(0);
    }

    public RestoreStatus createStatus() {
        return new RestoreStatus(
                id,
                "a restore is incomplete, so checks and reads are refused: " + Objects.requireNonNull(findMissingPart())
                        + "; import what is missing, or accept the partial graph with 'stitchgraph cluster end-restore'",
                exports.stream().map(Export::version).toList());
    }

    private @Nullable String findMissingPart() {
        if (exports.isEmpty()) {
            return "no file has been loaded to its end";
        }
        if (exports.stream().allMatch(export -> export.clusterId().isEmpty())) {
            long openCount = openFileIds.stream()
                    .filter(fileId -> fileId != RestoreStep.OTHER_SHARDS_FILE_ID)
                    .count();
            if (openCount > 0) {
                return openCount + " of the files that were begun have not been loaded to their end";
            }
            return openFileIds.isEmpty()
                    ? null
                    : "the exports are from release 0.3.0 and may lack shards (if they do not, import the last one again"
                            + " with --completes-restore)";
        }
        List<String> parts = exports.stream()
                .filter(export -> !export.missingShards().isEmpty() && !isSuperseded(export))
                .limit(MAX_DESCRIBED_EXPORT_COUNT)
                .map(Export::describeMissingShards)
                .toList();
        return parts.isEmpty() ? null : String.join(", and ", parts);
    }

    private boolean isSuperseded(Export export) {
        return exports.stream()
                .anyMatch(other -> other.clusterId().equals(export.clusterId()) && other.version() > export.version());
    }

    private static List<Long> addId(List<Long> ids, long fileId) {
        return ids.contains(fileId)
                ? ids
                : Stream.concat(ids.stream(), Stream.of(fileId)).toList();
    }
}
