package io.stitchgraph.core.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeltaEncoderTest {
    private static final int SHARD_COUNT = 3;

    @Test
    void matchesPlainEncodingForLabelsAndKeysOfEveryLength() {
        var random = new Random(1);
        var encoder = new DeltaEncoder(SHARD_COUNT);
        for (int version = 0; version < 2000; version++) {
            var records = new DeltaWriter(new ByteWriter());
            List<ByteWriter> expected = List.of(new ByteWriter(), new ByteWriter(), new ByteWriter());
            long[] selectedLabels = new long[SHARD_COUNT];
            long label = Labels.NONE;
            for (int count = 1 + random.nextInt(10); count > 0; count--) {
                int shardId = random.nextInt(SHARD_COUNT);
                if (label == Labels.NONE || random.nextBoolean()) {
                    label = Labels.createLabel(shardId, random.nextInt(Integer.MAX_VALUE) >> random.nextInt(31) | 1);
                }
                byte[] key = new byte[1 + random.nextInt(Keys.MAX_LENGTH >> random.nextInt(8))];
                random.nextBytes(key);
                int keyOffset = records.bytes
                        .writeVarint((long) key.length << DeltaWriter.KIND_BITS)
                        .getLength();
                records.bytes.writeRaw(key, 0, key.length);
                records.writeNode(shardId, label, keyOffset, key.length);

                ByteWriter output = expected.get(shardId);
                if (selectedLabels[shardId] != label) {
                    selectedLabels[shardId] = label;
                    output.writeVarint(label << DeltaWriter.KIND_BITS | DeltaWriter.SELECT);
                }
                output.writeVarint((long) key.length << DeltaWriter.KIND_BITS).writeRaw(key, 0, key.length);
            }
            List<ShardDeltas> actual = encoder.drainRecords(records);
            assertThat(actual).hasSize((int)
                    expected.stream().filter(output -> output.getLength() > 0).count());
            actual.forEach(shard -> assertThat(shard.deltas())
                    .isEqualTo(expected.get(shard.shardId()).toByteArray()));
        }
    }
}
