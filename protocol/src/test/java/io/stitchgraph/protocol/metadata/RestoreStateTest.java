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
        return finishFiles(RestoreState.createEmpty(1, 0), files);
    }

    private static RestoreState finishFiles(RestoreState state, LoadedFile... files) {
        return state.applyStep(new RestoreStep.FinishFiles(1, List.of(files)));
    }

    private static LoadedFile createFile(String clusterId, long version, Integer shardId) {
        return new LoadedFile(clusterId, version, shardId, 2);
    }

    private static RestoreState decodeHex(String text) {
        var reader = new ByteReader(HexFormat.of().parseHex(text.replace(" ", "")));
        RestoreState state = RestoreState.decodeNullable(reader);
        assertThat(reader.hasRemaining()).isFalse();
        assertThat(state.isComplete()).isFalse();
        return state;
    }

    @Test
    void needsEveryShardOfOneVersionOfOneCluster() {
        assertThat(loadFiles().isComplete()).isFalse();
        assertThat(loadFiles(createFile("a", 5, null)).isComplete()).isTrue();
        assertThat(finishFiles(loadFiles(createFile("a", 5, 1)), createFile("a", 5, 0))
                        .isComplete())
                .isTrue();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 5, 0))
                        .createStatus()
                        .description())
                .contains("cluster a at version 5 lacks 1 of 2 shards (1)");
        assertThat(loadFiles(createFile("a", 5, 0), createFile("a", 6, 1)).isComplete())
                .isFalse();
        assertThat(loadFiles(createFile("a", 5, 0), createFile("b", 5, 1)).isComplete())
                .isFalse();
    }

    @Test
    void completesWithAnyWholeExportAndKeepsTheNewestVersion() {
        RestoreState state = loadFiles(createFile("a", 9, 0), createFile("a", 4, null));

        assertThat(state.isComplete()).isTrue();
        assertThat(state.newestVersion()).isEqualTo(9);
    }

    @Test
    void keepsTheFirstClusterId() {
        RestoreState state = loadFiles();
        for (String clusterId : List.of("", "a", "b")) {
            state = state.applyStep(new RestoreStep.Begin(0, clusterId, 5, false));
        }

        assertThat(state.clusterIds()).containsExactly("a");
    }

    @Test
    void needsAWholeExportOfEveryNamedCluster() {
        RestoreState begun = loadFiles().applyStep(new RestoreStep.Begin(0, "a", 5, false));
        RestoreState withOther = finishFiles(begun, createFile("b", 9, null));

        assertThat(finishFiles(begun, createFile("", 9, null)).isComplete()).isFalse();
        assertThat(withOther.isComplete()).isFalse();
        assertThat(withOther.createStatus().description()).contains("no export of cluster a ");
        assertThat(finishFiles(withOther, createFile("a", 5, null)).isComplete())
                .isTrue();
        assertThat(finishFiles(begun.applyStep(new RestoreStep.Begin(0, "b", 9, true)), createFile("a", 5, null))
                        .isComplete())
                .isFalse();
    }

    /** Quadratic work would take minutes at this size. */
    @Test
    @Timeout(30)
    void appliesManyFilesInLinearTime() {
        LoadedFile[] files = LongStream.range(0, 200_000)
                .mapToObj(version -> createFile("a", version, 0))
                .toArray(LoadedFile[]::new);

        assertThat(loadFiles(files).exceedsLimits()).isTrue();
    }

    @Test
    void continuesARestoreOfRelease040() {
        // Id 1, open file 3, no unnamed file, and shard 1 of 2 of cluster a at version 5 missing.
        RestoreState state = decodeHex("01 01 0103 00 01 0161 05 02 0102");

        assertThat(state.createStatus().description()).contains("cluster a at version 5 lacks 1 of 2 shards (1)");
        assertThat(state.clusterIds()).containsExactly("a");
        assertThat(finishFiles(state, createFile("a", 5, 1)).isComplete()).isTrue();
    }

    @Test
    void continuesARestoreOfRelease050OnlyWithAnExportAsNewAsItsEdges() {
        // Id 1, open file 3, unnamed file 4 at version 5, a whole export of cluster a at version 5, lastReadableVersion
        // 2,
        // cluster a, edges of version 9, and the unidentified file 3.
        RestoreState state = decodeHex("02 01 0103 010405 01 0161 05 02 00 02 010161 09 0103");

        assertThat(state.createStatus().description()).contains("no export of version 9 or later");
        assertThat(state.lastReadableVersion()).isEqualTo(2);
        assertThat(state.clusterIds()).containsExactly("a");
        assertThat(finishFiles(state, createFile("a", 5, null)).isComplete()).isFalse();
        assertThat(finishFiles(state, createFile("a", 9, null)).isComplete()).isTrue();
    }

    @Test
    void decodesWhatItEncodes() {
        RestoreState state = new RestoreState(
                1, 2, List.of("a", "b"), 9, 3, loadFiles(createFile("a", 5, 0)).exports());
        byte[] bytes = RestoreState.encodeNullable(state, new ByteWriter()).toByteArray();

        assertThat(RestoreState.decodeNullable(new ByteReader(bytes))).isEqualTo(state);
    }
}
