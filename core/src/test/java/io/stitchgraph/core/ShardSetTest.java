package io.stitchgraph.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShardSetTest {
    @Test
    void roundTripsSetsOfEveryDensity() {
        var random = new Random(1);
        for (int iteration = 0; iteration < 2000; iteration++) {
            int shardCount = 1 + random.nextInt(1 << random.nextInt(13));
            int[] expected = random.ints(random.nextInt(1 << random.nextInt(14)), 0, shardCount)
                    .sorted()
                    .distinct()
                    .toArray();
            byte[] encoded = encodeSet(expected);
            var skippingReader = new ByteReader(encoded);
            MutableShardSet.skipEncoded(skippingReader);

            assertThat(ShardSet.decode(new ByteReader(encoded)).toArray()).isEqualTo(expected);
            assertThat(skippingReader.hasRemaining()).isFalse();
            assertThat(encoded.length).isLessThanOrEqualTo(MutableShardSet.MAX_ENCODED_BYTES);
        }
    }

    @Test
    void encodesOneShardAndAllShardsCompactly() {
        assertThat(encodeSet(7)).hasSize(2);
        assertThat(encodeSet(999)).hasSize(3);
        assertThat(encodeSet(IntStream.range(0, 1000).toArray())).hasSize(127);
    }

    @Test
    void emptySetHasNoNextShard() {
        assertThat(ShardSet.decode(new ByteReader(encodeSet()))).isEqualTo(ShardSet.EMPTY);
        assertThat(ShardSet.EMPTY.getNextShard(0)).isEqualTo(-1);
    }

    private static byte[] encodeSet(int... shardIds) {
        var set = new MutableShardSet();
        Arrays.stream(shardIds).forEach(set::addShard);
        var writer = new ByteWriter();
        set.encode(writer);
        return writer.toByteArray();
    }
}
