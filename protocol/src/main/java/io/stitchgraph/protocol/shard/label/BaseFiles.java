package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of a base in a history's directory: links to its chunks, and an empty <em>marker</em> whose name has its id
 * and its number of chunks. Creating the marker commits the base and the shortened copy of the history. Calls block.
 */
record BaseFiles(long baseId, int chunkCount) {
    private static final String MARKER_PREFIX = "base-";
    private static final String SUFFIX_PREFIX = DeltaHistory.FILE_NAME + "-";

    /** Finishes or undoes an interrupted commit, and returns the committed base, or null. */
    static @Nullable BaseFiles recoverBase(Directory directory) {
        List<String> names = directory.listNames();
        List<BaseFiles> bases = names.stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .map(BaseFiles::parseMarker)
                .toList();
        BaseFiles base = bases.isEmpty() ? null : bases.getFirst();
        for (BaseFiles candidate : bases) {
            if (names.contains(candidate.getSuffixName())) {
                base = candidate;
                candidate.deleteOtherMarkers(directory);
                directory.replaceFile(candidate.getSuffixName(), DeltaHistory.FILE_NAME);
            }
        }
        names.stream().filter(name -> name.startsWith(SUFFIX_PREFIX)).forEach(directory::deleteEntry);
        return base;
    }

    String getSuffixName() {
        return SUFFIX_PREFIX + baseId;
    }

    /** The snapshot goes first, because it has positions in the history that suffix replaces. */
    void commitBase(Directory directory, DeltaHistory.Suffix suffix) {
        directory.deleteEntry(SnapshotReader.FILE_NAME);
        directory.sync();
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

    private void deleteOtherMarkers(Directory directory) {
        directory.listNames().stream()
                .filter(name -> name.startsWith(MARKER_PREFIX) && !name.equals(getMarkerName()))
                .forEach(directory::deleteEntry);
        directory.sync();
    }

    private String getMarkerName() {
        return MARKER_PREFIX + baseId + "-" + chunkCount;
    }

    private static BaseFiles parseMarker(String name) {
        int separatorIndex = name.lastIndexOf('-');
        return new BaseFiles(
                Long.parseLong(name, MARKER_PREFIX.length(), separatorIndex, 10),
                Integer.parseInt(name.substring(separatorIndex + 1)));
    }
}
