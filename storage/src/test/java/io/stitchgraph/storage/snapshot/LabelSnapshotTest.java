package io.stitchgraph.storage.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.SummaryFinder;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.HeapMemory;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard whose only component gains a node with each version. */
class LabelSnapshotTest {
    private static final long BINDING = 7;
    private static final int HEAVY_THRESHOLD = 1024;
    private static final long LABEL = Labels.createLabel(0, 1);

    private final Partitioner partitioner = new Partitioner(1, 1);
    private final SimulatedDisk disk = new SimulatedCluster(1).getServer(0).getDisk();
    private final DiskEditor editor = new DiskEditor(disk);
    private final Directory directory = disk.openRoot();
    private final Stitcher stitcher = new Stitcher(partitioner, 1 << 16, HEAVY_THRESHOLD, new HeapMemory());
    private final LabelIndex index = createIndex();
    private final DeltaHistory history = DeltaHistory.open(directory, BINDING, _ -> {});
    private long version;

    @Test
    void restoresCapturedStateAndReplaysOnlyLaterBlocks() {
        addVersions(3000);
        writeSnapshot(50);
        addVersions(10);

        LabelIndex restored = createIndex();
        SnapshotReader.Restored snapshot = SnapshotReader.restoreIndex(directory, BINDING, restored);
        assertThat(restored.getNodeCount()).isEqualTo(3001);
        List<Long> replayedVersions = new ArrayList<>();
        snapshot.history().recover(snapshot.lastBlock().version(), block -> {
            replayedVersions.add(block.version());
            restored.applyDeltas(block.version(), new ByteReader(block.deltas()));
        });
        assertThat(replayedVersions)
                .hasSize((int) version - 3000)
                .startsWith(3001L)
                .isSorted();
        assertThat(version).isGreaterThan(3500);
        assertThat(listMembers(restored)).hasSize((int) version + 1).isEqualTo(listMembers(index));
        assertThat(snapshot.history().readBlocksAfter(0, Integer.MAX_VALUE)).hasSize((int) version);
    }

    @Test
    void rejectsEveryDamagedByteAndEveryTruncation() {
        addVersions(5);
        writeSnapshot(1);
        byte[] intact = editor.readFile(SnapshotReader.FILE_NAME);
        assertThat(SnapshotReader.verifyFrames(directory, BINDING, 0, Integer.MAX_VALUE))
                .isEqualTo(SnapshotReader.END);
        for (int offset = 0; offset < intact.length; offset++) {
            byte[] flipped = intact.clone();
            flipped[offset] ^= (byte) (1 << offset % Byte.SIZE);
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, offset))) {
                editor.writeFile(SnapshotReader.FILE_NAME, damaged);
                assertRejected(BINDING);
            }
        }
    }

    @Test
    void rejectsSnapshotOfAnotherShard() {
        addVersions(5);
        writeSnapshot(0);
        assertRejected(BINDING + 1);
    }

    @Test
    void ignoresSnapshotThatIsAheadOfItsHistory() {
        addVersions(5);
        byte[] olderHistory = editor.readFile(DeltaHistory.FILE_NAME);
        addVersions(5);
        writeSnapshot(0);
        editor.writeFile(DeltaHistory.FILE_NAME, olderHistory);

        assertThat(SnapshotReader.restoreIndex(directory, BINDING, createIndex()))
                .isNull();
        assertThat(editor.readFile(DeltaHistory.FILE_NAME)).isEqualTo(olderHistory);
    }

    @Test
    void findsOldSummaryOrReportsGap() {
        addVersions(20_000);
        var finder = new SummaryFinder(1, LABEL);
        assertThat(history.visitBlocksBackward(9983, 10_000, block -> finder.searchDeltas(block.deltas())))
                .isTrue();
        assertThat(finder.getSummary().size()).isEqualTo(10_001);
        assertThat(history.getDiskBytes())
                .as("20 bytes a version before compression")
                .isLessThan(10 * version);

        editor.flipBit(DeltaHistory.FILE_NAME, 0.5);
        assertThat(history.visitBlocksBackward(0, version, _ -> false)).isFalse();
        assertThat(history.getGaps()).hasSize(1);
    }

    private void assertRejected(long binding) {
        assertThatThrownBy(() -> SnapshotReader.restoreIndex(directory, binding, createIndex()))
                .isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> SnapshotReader.verifyFrames(directory, binding, 0, Integer.MAX_VALUE))
                .isInstanceOf(CorruptDataException.class);
    }

    private void writeSnapshot(int versionsPerStep) {
        ImageWriter image = index.captureImage();
        var writer = new SnapshotWriter(directory, BINDING, version, image, history.getLastBlock());
        do {
            addVersions(versionsPerStep);
        } while (!writer.writeStep(image.takeUndoLog(), 4096));
        writer.commit(image.takeUndoLog(), history);
        image.close();
    }

    private void addVersions(int count) {
        var buffer = new VersionBuffer(partitioner);
        List<DeltaBlock> blocks = new ArrayList<>();
        while (blocks.size() < count) {
            var changes = new ByteWriter();
            var first = new Endpoint(new byte[] {0}, version == 0 ? Labels.NONE : LABEL, null);
            GraphChanges.writePair(changes, first, new Endpoint(("k" + version).getBytes(UTF_8), Labels.NONE, null));
            buffer.decodeChanges(List.of(new ByteReader(changes.toByteArray())));
            stitcher.stitchVersion(++version, buffer);
            blocks.add(new DeltaBlock(
                    version, buffer.encodeResult().shardDeltas().getFirst().deltas()));
            index.applyDeltas(version, new ByteReader(blocks.getLast().deltas()));
        }
        history.storeBlocks(history.getLastVersion(), blocks);
    }

    private List<String> listMembers(LabelIndex source) {
        return source.listMembers(LABEL, version, false, new byte[0], Integer.MAX_VALUE).items().stream()
                .map(key -> new String(key, UTF_8))
                .toList();
    }

    private LabelIndex createIndex() {
        return new LabelIndex(partitioner, 0, HEAVY_THRESHOLD, new HeapMemory());
    }
}
