package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.history.HistoryChecksum;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of a base in a history's directory: links to its chunks, and an empty <em>marker</em> whose name has its id
 * and its number of chunks. Creating the marker commits the base and the shortened copy of the history. Calls block.
 */
record BaseFiles(long baseId, int chunkCount) {
    private static final String MARKER_PREFIX = "base-";
    private static final String SUFFIX_PREFIX = DeltaHistory.FILE_NAME + "-";
    private static final Pattern MARKER_NAME = Pattern.compile(MARKER_PREFIX + "([0-9]{1,19})-([0-9]{1,9})");
    private static final Pattern SUFFIX_NAME = Pattern.compile(SUFFIX_PREFIX + "[0-9]+");

    /**
     * Returns the committed base, or null, and deletes the copies of the history that were not committed. The caller must then
     * {@link #finishCommit}.
     */
    static @Nullable BaseFiles recoverBase(Directory directory) {
        List<String> names = directory.listNames();
        BaseFiles base = listBases(names).stream()
                .max(Comparator.comparing(candidate -> names.contains(candidate.getSuffixName())))
                .orElse(null);
        String committedName = base == null ? "" : base.getSuffixName();
        if (base != null && names.contains(committedName)) {
            deleteSnapshot(directory);
            base.deleteOtherMarkers(directory);
        }
        names.stream()
                .filter(name -> SUFFIX_NAME.matcher(name).matches() && !name.equals(committedName))
                .forEach(directory::deleteEntry);
        return base;
    }

    /** Finishes an interrupted commit, if there is one. checksum is that of the blocks which this base replaces. */
    void finishCommit(Directory directory, long binding, HistoryChecksum checksum) {
        if (directory.listNames().contains(getSuffixName())) {
            DeltaHistory.adoptSuffix(directory, binding, getSuffixName(), checksum);
        }
    }

    String getSuffixName() {
        return SUFFIX_PREFIX + baseId;
    }

    void commitBase(Directory directory, DeltaHistory.Suffix suffix) {
        deleteSnapshot(directory);
        directory.openFile(getMarkerName()).close();
        directory.sync();
        deleteOtherMarkers(directory);
        suffix.replaceFile();
    }

    /** Deletes the marker, so that a start never takes an unfinished copy of the history for a committed one. */
    void deleteMarker(Directory directory) {
        directory.deleteEntry(getMarkerName());
        directory.sync();
    }

    /** Deletes the chunks of other bases, and of the stages that this base, of baseVersion, has replaced. */
    void deleteReplacedChunks(Directory directory, long baseVersion) {
        for (String name : directory.listNames()) {
            long stageId = ChunkFile.parseStageId(name);
            if (stageId != LabelStage.NO_STAGE
                    && stageId != baseId
                    && (stageId <= baseVersion || stageId >= StageRequest.CommitRetention.MIN_BASE_ID)) {
                directory.deleteEntry(name);
            }
        }
        directory.sync();
    }

    /** The snapshot has positions in the history, so it goes before that is replaced. */
    static void deleteSnapshot(Directory directory) {
        directory.deleteEntry(SnapshotReader.FILE_NAME);
        directory.sync();
    }

    private void deleteOtherMarkers(Directory directory) {
        listBases(directory.listNames()).stream()
                .filter(other -> !other.equals(this))
                .forEach(other -> directory.deleteEntry(other.getMarkerName()));
        directory.sync();
    }

    private String getMarkerName() {
        return MARKER_PREFIX + baseId + "-" + chunkCount;
    }

    private static List<BaseFiles> listBases(List<String> names) {
        return names.stream()
                .map(MARKER_NAME::matcher)
                .filter(Matcher::matches)
                .map(marker -> new BaseFiles(Long.parseLong(marker.group(1)), Integer.parseInt(marker.group(2))))
                .toList();
    }
}
