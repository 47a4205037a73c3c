package io.stitchgraph.core.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.TestGraph;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.testkit.DiskEditor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IncrementalCheckpointTest {
    private static final String KEY_PREFIX = "k".repeat(200);
    private static final int PAIRS_PER_VERSION = 4000;

    private final TestGraph graph = new TestGraph(new Partitioner(1, 3), 5 * PAIRS_PER_VERSION, 64);

    @Test
    void sharesUnchangedChunksAndRewritesADamagedOne() {
        commitNewPairs();
        graph.writeCheckpoint();
        commitNewPairs();
        Directory second = graph.writeCheckpoint();
        assertThat(graph.restoreStitcher(second).getWindowBytes()).isEqualTo(graph.stitcher.getWindowBytes());

        // Chunk 0 has the new pairs.
        assertThat(graph.disk.flipRandomBit("checkpoint-1/stitcher-window-1"::equals))
                .isPresent();
        assertThatThrownBy(() -> graph.restoreStitcher(second)).isInstanceOf(CorruptDataException.class);
        assertThat(graph.restoreStitcher(graph.writeCheckpoint()).getWindowBytes())
                .isEqualTo(graph.stitcher.getWindowBytes());
    }

    @Test
    void rewritesChunkThatWasOverwrittenWithFileOfAnotherFormat() {
        commitNewPairs();
        graph.writeCheckpoint();
        var editor = new DiskEditor(graph.disk);
        editor.writeFile("checkpoint-1/stitcher-window-1", editor.readFile("checkpoint-1/stitcher"));

        assertThat(graph.restoreStitcher(graph.writeCheckpoint()).getWindowBytes())
                .isEqualTo(graph.stitcher.getWindowBytes());
    }

    @Test
    void keepsOnlyTheLastCheckpointsChunks() {
        Directory checkpoint = graph.writeCheckpoint();
        while (graph.stitcher.getWindowFloor() == 0) {
            commitNewPairs();
            checkpoint = graph.writeCheckpoint();
        }
        assertThat(graph.scratchDirectory.listNames())
                .hasSize(checkpoint.listNames().size() - 1);
        assertThat(graph.restoreStitcher(checkpoint).getWindowFloor()).isEqualTo(graph.stitcher.getWindowFloor());
    }

    private void commitNewPairs() {
        String prefix = KEY_PREFIX + graph.version + ":";
        IntStream.range(0, PAIRS_PER_VERSION).forEach(index -> graph.addEdge(prefix + index, prefix + (-1 - index)));
        graph.commitVersion();
    }
}
