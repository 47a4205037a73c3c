package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import org.junit.jupiter.api.Test;

class RestoreStateTest {
    private static RestoreState loadFiles(LoadedFile... files) {
        RestoreState state = RestoreState.createEmpty(1);
        for (LoadedFile file : files) {
            state = state.withOpenFile(file.fileId()).withLoadedFile(file);
        }
        return state;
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
        RestoreState state =
                loadFiles(new LoadedFile(1, "", 5, null, 1)).withOpenFile(2).withOpenFile(1);

        assertThat(state.isComplete()).isFalse();
        assertThat(state.withLoadedFile(new LoadedFile(2, "", 5, null, 1)).isComplete())
                .isTrue();
    }

    @Test
    void decodesWhatItEncodes() {
        RestoreState state = loadFiles(createFile("a", 5, 0), new LoadedFile(2, "", 9, null, 1))
                .withOpenFile(3);
        byte[] bytes = RestoreState.encodeNullable(state, new ByteWriter()).toByteArray();

        assertThat(RestoreState.decodeNullable(new ByteReader(bytes))).isEqualTo(state);
    }
}
