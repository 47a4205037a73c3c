package io.stitchgraph.protocol.shard.label;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.label.BaseWriter;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.history.HistoryChecksum;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import io.stitchgraph.testkit.HeapMemory;
import io.stitchgraph.testkit.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexBuilderTest {
    private static final Partitioner PARTITIONER = new Partitioner(1, 1);
    private static final long BASE_VERSION = 5;
    private static final long BINDING = 7;

    /** The old index has the erased keys, and may be saved between a failure after the commit and the next attempt. */
    @Test
    void deletesSnapshotAlthoughAnEarlierAttemptHasCommittedTheFiles() {
        Directory directory = new SimulatedCluster(1).getServer(0).start().dataDirectory();
        var writer = new BaseWriter(createIndex(), new LabelBase(BASE_VERSION, 0, List.of()));
        while (!writer.isDone()) {
            writer.runStep(Integer.MAX_VALUE);
        }
        var base = new BaseFiles(StageRequest.CommitRetention.MIN_BASE_ID, 1);
        new ChunkFile(base.baseId(), 0, 1).writeChunks(directory, BINDING, List.of(writer.drainChunk()));
        directory.openFile(SnapshotReader.FILE_NAME).close();
        var builder = new IndexBuilder(createIndex(), PARTITIONER, base, directory, BINDING);

        try (var history = DeltaHistory.open(directory, BINDING, new HistoryChecksum(BASE_VERSION, 0), _ -> {})) {
            assertThat(builder.runStep(history, BASE_VERSION, Long.MAX_VALUE)).isEqualTo(IndexBuilder.State.RUNNING);
            assertThat(builder.runStep(history, BASE_VERSION, Long.MAX_VALUE)).isEqualTo(IndexBuilder.State.CURRENT);
        }

        assertThat(directory.listNames()).doesNotContain(SnapshotReader.FILE_NAME);
    }

    private static LabelIndex createIndex() {
        return new LabelIndex(PARTITIONER, 0, 8, new HeapMemory());
    }
}
