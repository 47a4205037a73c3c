package io.stitchgraph.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RestoreStateTest {
    private static RestoreState loadFiles(LoadedFile... files) {
        RestoreState state = RestoreState.createEmpty(1, 0);
        for (LoadedFile file : files) {
            state = finishFiles(beginFiles(state, file.fileId()), file);
        }
        return state;
    }

    private static RestoreState beginFiles(RestoreState state, long... fileIds) {
        for (long fileId : fileIds) {
            state = state.applyStep(new RestoreStep.BeginFile(fileId));
        }
        return state;
    }

    private static RestoreState finishFiles(RestoreState state, LoadedFile... files) {
        return state.applyStep(new RestoreStep.FinishFiles(1, List.of(files)));
    }

    private static LoadedFile createUnnamedFile(long fileId, long version) {
        return new LoadedFile(fileId, "", version, null, 1);
    }

    private static LoadedFile createFile(String clusterId, long version, Integer shardId) {
        return new LoadedFile(1, clusterId, version, shardId, 2);
    }

    @Test
    void needsEveryShardOfOneVersionOfOneCluster() {
        assertThat(loadFiles().isComplete()).isFalse();
        assertThat(loadFiles(createFile("a", 5, null)).isComplete()).isTrue();
        assertThat(loadFiles(createFile("a", 5, 1), createFile("a", 5, 0)).isComplete())
                .isTrue();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 5, 0))
                        .createStatus()
                        .description())
                .contains("cluster a at version 5 lacks 1 of 2 shards (1)");
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 6, 1)).isComplete())
                .isFalse();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("b", 5, 1)).isComplete())
                .isFalse();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("b", 9, null)).isComplete())
                .isFalse();
        assertThat(loadFiles(createFile("a", 5, 0), new LoadedFile(2, "", 9, null, 1))
                        .isComplete())
                .isFalse();
    }

    @Test
    void letsOnlyANewerExportReplaceAPartialOne() {
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 6, null)).isComplete())
                .isTrue();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 4, null)).isComplete())
                .isFalse();
    }

    @Test
    void needsEveryBegunFileOfAnUnnamedCluster() {
        RestoreState state = beginFiles(loadFiles(new LoadedFile(1, "", 5, null, 1)), 2, 1);

        assertThat(state.isComplete()).isFalse();
        assertThat(finishFiles(state, new LoadedFile(2, "", 5, null, 1)).isComplete())
                .isTrue();
    }

    @Test
    void neverCompletesWithFilesOfTwoClusters() {
        RestoreState state = loadFiles().applyStep(new RestoreStep.BeginFile(2, "b", false));

        assertThat(finishFiles(state, createFile("a", 5, null)).createStatus().description())
                .contains("clusters b and a");
    }

    @Test
    void needsEachUnnamedFileToBeContainedInTheNewestVersion() {
        RestoreState state = loadFiles(createUnnamedFile(7, 5), createUnnamedFile(8, 6));

        assertThat(state.createStatus().description()).contains("1 of the files", "another version than 6");
        assertThat(finishFiles(state, createUnnamedFile(7, 6)).isComplete()).isTrue();
        assertThat(finishFiles(state, createFile("a", 9, null), createUnnamedFile(7, 9))
                        .isComplete())
                .isFalse();
        assertThat(finishFiles(state, createFile("a", 9, null), createUnnamedFile(7, 9), createUnnamedFile(8, 9))
                        .isComplete())
                .isTrue();
    }

    @Test
    void needsAnExportAsNewAsItsBanStates() {
        RestoreState state = loadFiles().applyStep(new RestoreStep.BeginBans(6));

        assertThat(finishFiles(state, createFile("a", 5, null)).isComplete()).isFalse();
        assertThat(finishFiles(state, createFile("a", 6, null)).isComplete()).isTrue();
    }

    /** Quadratic work would take minutes at this size. */
    @Test
    @Timeout(30)
    void appliesManyFilesInLinearTime() {
        LoadedFile[] files = LongStream.range(0, 200_000)
                .mapToObj(index -> createUnnamedFile(index, index))
                .toArray(LoadedFile[]::new);

        assertThat(finishFiles(loadFiles(), files).exceedsLimits()).isTrue();
    }

    @Test
    void continuesARestoreOfRelease040() {
        // Id 1, open file 3, no unnamed file, and shard 1 of 2 of cluster a at version 5 missing.
        var reader = new ByteReader(HexFormat.of().parseHex("0101010300010161050201" + "02"));

        RestoreState state = RestoreState.decodeNullable(reader);

        assertThat(reader.hasRemaining()).isFalse();
        assertThat(state.createStatus().description()).contains("cluster a at version 5 lacks 1 of 2 shards (1)");
        assertThat(state.clusterIds()).containsExactly("a");
        assertThat(finishFiles(state, new LoadedFile(3, "a", 5, 1, 2)).isComplete())
                .isTrue();
        assertThat(finishFiles(state, new LoadedFile(4, "a", 5, 1, 2)).isComplete())
                .as("file 3 may be another cluster's")
                .isFalse();
    }

    @Test
    void decodesWhatItEncodes() {
        RestoreState state = beginFiles(loadFiles(createFile("a", 5, 0), new LoadedFile(2, "", 9, null, 1)), 3)
                .applyStep(new RestoreStep.BeginBans(9));
        byte[] bytes = RestoreState.encodeNullable(state, new ByteWriter()).toByteArray();

        assertThat(RestoreState.decodeNullable(new ByteReader(bytes))).isEqualTo(state);
    }
}
