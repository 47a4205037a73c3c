package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
    private static final int BLOCK_COUNT = 40;

    /** Keys of all alphabets and lengths, with more prefixes and types than a dictionary holds, and repeated edges. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void decodesAnyEdgesInAnyOrder(long seed) {
        var random = new Random(seed);
        var writer = new BlockWriter();
        var output = new ByteWriter();
        List<List<byte[]>> blocks = new ArrayList<>();
        for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
            List<byte[]> edges = new ArrayList<>();
            Edge edge = null;
            for (int count = 1 + random.nextInt(200); count > 0; count--) {
                if (edge == null || random.nextInt(10) > 0) {
                    byte[] source = edge == null || random.nextBoolean() ? drawKey(random) : edge.source();
                    edge = new Edge(source, drawKey(random), drawKey(random));
                }
                var record = new ByteWriter();
                edge.encode(record);
                var view = new EdgeView();
                view.parseRecord(new ByteReader(record.toByteArray()));
                view.updateSortKey(PARTITIONER);
                view.version = drawVersion(random);
                for (int laterCount = blockIndex % 2 * random.nextInt(4); laterCount > 0; laterCount--) {
                    view.addVersion(drawVersion(random));
                }
                edges.add(encodeEntry(view));
                writer.addEdge(view);
            }
            writer.finishBlock(output);
            blocks.add(edges);
        }
        var dictionary = new ByteWriter();
        writer.createDictionary().encode(dictionary);

        var reader =
                new PackedBlockReader(BlockDictionary.decode(new ByteReader(dictionary.toByteArray())), PARTITIONER);
        var input = new ByteReader(output.writeLong(-1).toByteArray());
        var view = new EdgeView();
        var copyWriter = new BlockWriter();
        List<byte[]> copiedEdges = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            var record = new ByteWriter();
            new Edge(drawKey(random), drawKey(random), drawKey(random)).encode(record);
            view.parseRecord(new ByteReader(record.toByteArray()));
            view.updateSortKey(PARTITIONER);
            copyWriter.addEdge(view);
            copiedEdges.add(encodeEntry(view));
        }
        for (List<byte[]> edges : blocks) {
            assertThat(reader.loadBlock(input)).isEqualTo(edges.size());
            for (int count = 0; count < 3 * edges.size(); count++) {
                int index = count < edges.size() ? count : random.nextInt(edges.size());
                reader.readEdge(index, view);
                assertThat(encodeEntry(view)).isEqualTo(edges.get(index));
                copyWriter.addEdge(view);
                copiedEdges.add(edges.get(index));
            }
        }

        // A merge copies packed keys into a file whose dictionary has another order, and fills with other shapes.
        var copy = new ByteWriter();
        copyWriter.finishBlock(copy);
        var copyReader = new PackedBlockReader(copyWriter.createDictionary(), PARTITIONER);
        assertThat(copyReader.loadBlock(new ByteReader(copy.writeLong(-1).toByteArray())))
                .isEqualTo(copiedEdges.size());
        for (int index = 0; index < copiedEdges.size(); index++) {
            copyReader.readEdge(index, view);
            assertThat(encodeEntry(view)).isEqualTo(copiedEdges.get(index));
        }
    }

    /** Each byte value at each position of a hexadecimal key, which is classified and packed eight bytes at a time. */
    @Test
    void selectsHexAlphabetOnlyForHexDigits() {
        for (int length = 1; length <= 25; length++) {
            for (int position = 0; position < length; position++) {
                for (int value = 0; value < 256; value++) {
                    byte[] key = Arrays.copyOf("0123456789abcdef9876543210".getBytes(US_ASCII), length);
                    key[position] = (byte) value;
                    int alphabetIndex = Alphabet.findIndex(key, 0, length);
                    assertThat(alphabetIndex == 0).isEqualTo("0123456789abcdef".indexOf(value) >= 0);

                    int startBit = position % Byte.SIZE;
                    var bits = new BitWriter();
                    bits.writeBits(0, startBit);
                    Alphabet.ALL.get(alphabetIndex).packSymbols(key, 0, length, bits);
                    var packed = new ByteWriter();
                    bits.finishSequence(packed);
                    var decoded = new byte[length + Long.BYTES];
                    Alphabet.ALL
                            .get(alphabetIndex)
                            .unpackSymbols(
                                    packed.writeLong(-1).toByteArray(), Byte.SIZE + startBit, decoded, 0, length);
                    assertThat(Arrays.copyOf(decoded, length)).isEqualTo(key);
                }
            }
        }
    }

    private static long drawVersion(Random random) {
        return random.nextLong() >>> (1 + random.nextInt(63));
    }

    private static byte[] encodeEntry(EdgeView entry) {
        var writer = new ByteWriter();
        entry.writeEntry(writer);
        return writer.toByteArray();
    }

    private static byte[] drawKey(Random random) {
        int[][] ranges = {{'0', '9'}, {'a', 'f'}, {'A', 'F'}, {'a', 'z'}, {'+', ':'}, {' ', '~'}, {0, 255}};
        var key = new byte[1 + random.nextInt(random.nextInt(10) == 0 ? 256 : 30)];
        int[] first = ranges[random.nextInt(ranges.length)];
        int[] second = ranges[random.nextInt(ranges.length)];
        for (int index = 0; index < key.length; index++) {
            int[] range = random.nextBoolean() ? first : second;
            key[index] = (byte) random.nextInt(range[0], range[1] + 1);
        }
        return key;
    }
}
