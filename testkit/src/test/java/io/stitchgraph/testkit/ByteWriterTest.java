package io.stitchgraph.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import org.junit.jupiter.api.Test;

final class ByteWriterTest {
    @Test
    void writesEveryVarintIntoAnArrayOfItsExactSize() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long value : new long[] {(1L << shift) - 1, 1L << shift}) {
                int byteCount = ByteWriter.putVarint(new byte[10], 0, value);

                assertThat(new ByteWriter(byteCount).writeVarint(value).getArray())
                        .hasSize(byteCount);
                assertThat(new ByteReader(new ByteWriter(0).writeVarint(value).toByteArray()).readVarint())
                        .isEqualTo(value);
            }
        }
    }

    @Test
    void laterWritesDoNotChangeTakenBytes() {
        for (int capacity : new int[] {0, 2, 3, 1 << 20}) {
            var writer = new ByteWriter(capacity);

            byte[] first = writer.writeByte(1).writeByte(2).takeBytes();
            byte[] second = writer.writeByte(3).takeBytes();
            writer.writeByte(4);

            assertThat(first).containsExactly(1, 2);
            assertThat(second).containsExactly(3);
        }
    }

    @Test
    void takeBytesRetainsOnlyASmallArray() {
        var smallWriter = new ByteWriter(1 << 10).writeByte(1);
        var largeWriter = new ByteWriter(1 << 20).writeByte(1);

        smallWriter.takeBytes();
        largeWriter.takeBytes();

        assertThat(smallWriter.getArray()).hasSize(1 << 10);
        assertThat(largeWriter.getArray()).isEmpty();
    }
}
