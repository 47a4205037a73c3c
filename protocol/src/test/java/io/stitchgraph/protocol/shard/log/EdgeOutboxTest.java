package io.stitchgraph.protocol.shard.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeOutboxTest {
    private static final Partitioner PARTITIONER = new Partitioner(1, 3);

    /** A leader routes each entry at once. A follower that routes later must have the same state. */
    @ParameterizedTest
    @ValueSource(longs = {200, Long.MAX_VALUE})
    void hasTheSameContentWheneverItRoutesItsEntries(long maxUnroutedBytes) {
        var random = new Random(1);
        var leader = new EdgeOutbox(PARTITIONER);
        var follower = new EdgeOutbox(PARTITIONER);
        for (int index = 1; index <= 2000; index++) {
            ShardEntry entry = createEntry(index, random);
            leader.addEntry(entry, index, 0);
            follower.addEntry(entry, index, maxUnroutedBytes);
            var trims = List.of(new EdgeOutbox.Trim(random.nextInt(3), Math.max(0, index - random.nextInt(10)), index));
            leader.applyTrims(trims);
            follower.applyTrims(trims);
            if (random.nextInt(30) == 0) {
                assertThat(encodeContent(follower)).isEqualTo(encodeContent(leader));
                assertThat(follower.getByteCount()).isEqualTo(leader.getByteCount());
            }
        }
    }

    private static ShardEntry createEntry(int index, Random random) {
        var edges = new ByteWriter();
        new Edge(new byte[] {(byte) random.nextInt(100)}, new byte[] {(byte) random.nextInt(100)}, new byte[] {'t'})
                .encode(edges);
        var batch = new WriteBatch(WriteBatch.NO_LOOKUPS, Bytes.EMPTY, Bytes.wrap(edges), null);
        return ShardEntry.decodeBytes(
                index, 1, ShardEntry.encodeBytes(List.of(), true, List.of(batch), ShippingRecords.EMPTY));
    }

    private static byte[] encodeContent(EdgeOutbox outbox) {
        var writer = new ByteWriter();
        outbox.captureContent().forEach(part -> part.accept(writer));
        return writer.toByteArray();
    }
}
