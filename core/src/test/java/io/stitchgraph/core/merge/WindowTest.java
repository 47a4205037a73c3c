package io.stitchgraph.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.TestGraph;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WindowTest {
    @Test
    void reusesCapturedPagesOnlyAfterTheCheckpointHasReadThem() {
        var window = new Window(1, 1, TestGraph.MEMORY);
        List<WindowGeneration.Snapshot> snapshots = List.of();
        for (long version = 1; version <= 40; version++) {
            window.addKey(new byte[] {(byte) version}, 0, 1, version, version);
            window.finishVersion(version);
            if (version % 5 == 0) {
                List<Long> labels = new ArrayList<>();
                snapshots.forEach(snapshot -> snapshot.drainEntries((_, label, _, _) -> labels.add(label)));
                assertThat(labels).isEqualTo(version == 5 ? List.of() : List.of(version - 5));
                snapshots = window.captureGenerations();
            }
        }
    }

    @Test
    void droppedEntryStaysAbsentWhenGenerationNumbersWrapAround() {
        var window = new Window(1, 1, TestGraph.MEMORY);
        byte[] key = {'k'};
        long droppedHash = -1;
        window.addKey(key, 0, 1, droppedHash, 1);
        window.finishVersion(1);
        assertThat(window.findKey(key, 0, 1, droppedHash)).isNotEqualTo(Window.NO_ENTRY);

        // The same bytes at the same address in another chain: a revived reference would match them.
        for (long version = 2; version < 20_000; version++) {
            window.addKey(key, 0, 1, 0, version);
            window.finishVersion(version);
            assertThat(window.getFloor()).isEqualTo(version - 1);
            assertThat(window.findKey(key, 0, 1, droppedHash)).isEqualTo(Window.NO_ENTRY);
            assertThat(window.getLabel(window.findKey(key, 0, 1, 0))).isEqualTo(version);
        }
    }
}
