package io.stitchgraph.core.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.TestGraph;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damaged bytes and violated preconditions produce the documented exceptions and no others. */
final class InvalidInputTest {
    private static final int FUZZ_COUNT = 10_000;

    private final Random random = new Random(1);

    @Test
    void stitcherRejectsOrAppliesMutatedChanges() {
        var changes = new ByteWriter();
        addSecondVersion(createFirstVersion())
                .getPendingChanges()
                .forEach(record -> changes.writeRaw(record, 0, record.length));
        assertThat(countRejections(() -> {
                    TestGraph target = createFirstVersion();
                    TestGraph.stitchVersion(
                            target.stitcher, target.partitioner, 2, List.of(mutateBytes(changes.toByteArray())));
                }))
                .isBetween(FUZZ_COUNT / 4, FUZZ_COUNT - 1);
    }

    @Test
    void indexRejectsOrAppliesMutatedDeltas() {
        List<ShardDeltas> allDeltas =
                addSecondVersion(createFirstVersion()).commitVersion().shardDeltas();
        int rejectionCount = countRejections(() -> {
            ShardDeltas deltas = allDeltas.get(random.nextInt(allDeltas.size()));
            createFirstVersion().indexes.get(deltas.shardId()).applyDeltas(2, mutateBytes(deltas.deltas()));
        });
        assertThat(rejectionCount).isBetween(FUZZ_COUNT / 4, FUZZ_COUNT - 1);
    }

    @Test
    void summaryDecoderRejectsOrDecodesRandomBytes() {
        int rejectionCount = countRejections(() -> {
            byte[] bytes = new byte[random.nextInt(100)];
            random.nextBytes(bytes);
            Summary summary = Summary.decode(new ByteReader(bytes));
            var writer = new ByteWriter();
            summary.encode(writer);
            assertThat(Summary.decode(new ByteReader(writer.toByteArray()))).isEqualTo(summary);
        });
        assertThat(rejectionCount).isBetween(1, FUZZ_COUNT - 1);
    }

    @Test
    void acceptsOnlyPositionsOfMembersAtThatVersion() {
        var graph = new TestGraph(1);
        IntStream.range(0, 40).forEach(index -> graph.addEdge("a", "a" + index).addEdge("b", "b" + index));
        graph.changeBan("a1", true).changeBan("b1", true).commitVersion();
        graph.addEdge("a", "b").addEdge("a", "c").changeBan("a2", true).commitVersion();
        LabelIndex index = graph.indexes.getFirst();
        long label = graph.findNode("a", 1).label();
        List<byte[]> positions = IntStream.range(0, 1 << 16)
                .mapToObj(value -> encodePosition((long) (value >>> 13) << PagedArena.PAGE_BITS | (value & 8191)))
                .toList();

        assertThat(positions)
                .filteredOn(position -> isAccepted(() -> index.listMembers(label, 1, false, position, 1)))
                .hasSize(41);
        assertThat(positions)
                .filteredOn(position -> isAccepted(() -> index.listMembers(label, 1, true, position, 1)))
                .as("positions of release 0.3.0")
                .isEmpty();
        assertThat(positions)
                .map(position ->
                        encodePosition(new ByteReader(position).readVarint() + (1L << PagedArena.ADDRESS_BITS)))
                .filteredOn(position -> isAccepted(() -> index.listMembers(label, 1, true, position, 1)))
                .hasSize(1);
        assertThat(positions)
                .filteredOn(position -> isAccepted(() -> index.listBanChanges(1, position, 1)))
                .hasSize(2);
        for (byte[] position :
                List.of(new byte[] {-1}, new byte[] {1, 1}, encodePosition(-1), encodePosition(1L << 60))) {
            assertThatThrownBy(() -> index.listMembers(label, 1, false, position, 1))
                    .isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> index.listBanChanges(1, position, 1)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void restoreRejectsEveryDamagedByte() {
        TestGraph graph = createFirstVersion();
        Directory directory = graph.writeCheckpoint();
        for (String name : directory.listNames()) {
            try (DiskFile file = directory.openFile(name)) {
                for (long offset = 0; offset < file.getSize(); offset++) {
                    flipBit(file, offset);
                    assertThatThrownBy(() -> graph.restoreStitcher(directory)).isInstanceOf(CorruptDataException.class);
                    flipBit(file, offset);
                }
            }
        }
        assertThat(graph.restoreStitcher(directory).getNodeCount()).isEqualTo(graph.stitcher.getNodeCount());
    }

    @Test
    void restoreRejectsMissingAndForeignChunksAndOtherSettings() {
        TestGraph graph = createFirstVersion();
        Directory directory = graph.writeCheckpoint();
        assertThatThrownBy(() -> Stitcher.restore(directory, new Partitioner(2, 3), 64, 4, TestGraph.MEMORY))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("seed");

        directory.deleteEntry("stitcher-window-0");
        assertThatThrownBy(() -> graph.restoreStitcher(directory)).isInstanceOf(CorruptDataException.class);

        addSecondVersion(graph).commitVersion();
        Directory otherDirectory = graph.writeCheckpoint();
        otherDirectory.linkFile("stitcher-window-0", directory);
        assertThatThrownBy(() -> graph.restoreStitcher(directory))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("another checkpoint");
    }

    @Test
    void rejectsBareLabelThatLeftTheWindow() {
        TestGraph graph = createFirstVersion();
        IntStream.range(0, 100)
                .forEach(index -> graph.addEdge("x" + index, "y" + index).commitVersion());
        graph.addPair(new Endpoint(new byte[0], graph.getLabel("a"), null), graph.resolveKey("x0"));

        assertThatIllegalStateException().isThrownBy(graph::commitVersion).withMessageContaining("no summary");
    }

    @Test
    void rejectsBanChangeThatDoesNotFlip() {
        assertThatIllegalStateException().isThrownBy(createFirstVersion().changeBan("a", true)::commitVersion);
        assertThatIllegalStateException().isThrownBy(createFirstVersion().changeBan("absent", false)::commitVersion);
    }

    @Test
    void rejectsRepeatedVersion() {
        var graph = new TestGraph(1);
        byte[] deltas =
                graph.addEdge("a", "b").commitVersion().shardDeltas().getFirst().deltas();

        assertThatIllegalStateException()
                .isThrownBy(() -> TestGraph.stitchVersion(graph.stitcher, graph.partitioner, 1, List.of()));
        assertThatIllegalStateException()
                .isThrownBy(() -> graph.indexes.getFirst().applyDeltas(1, new ByteReader(deltas)))
                .withMessageContaining("appliedVersion=1");
    }

    @Test
    void refusesToEncodeKeyOfInvalidLength() {
        assertThatIllegalArgumentException().isThrownBy(() -> new TestGraph(1).addEdge("a", ""));
        assertThatIllegalArgumentException().isThrownBy(() -> new TestGraph(1).changeBan("a".repeat(257), true));
    }

    private static TestGraph createFirstVersion() {
        var graph = new TestGraph(new Partitioner(1, 3), 64, 4);
        graph.addEdge("a", "b")
                .addEdge("c", "d")
                .addEdge("d", "e")
                .addEdge("e", "f")
                .changeBan("a", true)
                .commitVersion();
        return graph;
    }

    private static TestGraph addSecondVersion(TestGraph graph) {
        return graph.addEdge("a", "c")
                .addEdge("g", "h")
                .addEdge("b", "i")
                .changeBan("a", false)
                .changeBan("j", true);
    }

    private static void flipBit(DiskFile file, long offset) {
        byte[] content = new byte[1];
        file.read(offset, ByteBuffer.wrap(content));
        content[0] ^= (byte) (1 << (offset % Byte.SIZE));
        file.write(offset, ByteBuffer.wrap(content));
    }

    private ByteReader mutateBytes(byte[] original) {
        byte[] bytes = Arrays.copyOf(
                original, random.nextInt(4) == 0 ? 1 + random.nextInt(2 * original.length) : original.length);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] ^=
                    (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
        }
        return new ByteReader(bytes);
    }

    private static int countRejections(Runnable operation) {
        int rejectionCount = 0;
        for (int index = 0; index < FUZZ_COUNT; index++) {
            try {
                operation.run();
            } catch (CorruptDataException | IllegalStateException _) {
                rejectionCount++;
            }
        }
        return rejectionCount;
    }

    private static boolean isAccepted(Runnable operation) {
        try {
            operation.run();
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    /** The form of a release before 0.6.0, without a last item. */
    private static byte[] encodePosition(long value) {
        return new ByteWriter().writeVarint(value).toByteArray();
    }
}
