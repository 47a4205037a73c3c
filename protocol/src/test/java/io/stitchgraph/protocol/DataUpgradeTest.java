package io.stitchgraph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DataUpgradeTest {
    private static final int SELECT_KIND = 3;

    @Test
    void acceptsOnlyBlockOfOwnShardAndHashSeed() {
        var partitioner = new Partitioner(1, 3);
        var filter = DataUpgrade.createShardFilter(partitioner, 0);
        assertThat(filter).accepts(createBlock(partitioner, 0));
        assertThat(filter).rejects(createBlock(partitioner, 1), createBlock(new Partitioner(2, 3), 0));
    }

    /** Returns the deltas that create the nodes of shardId among 300 keys. */
    private static DeltaBlock createBlock(Partitioner partitioner, int shardId) {
        var deltas = new ByteWriter().writeVarint(Labels.createLabel(shardId, 1) << 2 | SELECT_KIND);
        IntStream.range(0, 300)
                .mapToObj(index -> ("account:" + index).getBytes(UTF_8))
                .filter(key -> partitioner.getShard(key) == shardId)
                .forEach(key ->
                        deltas.writeVarint(key.length << 2 | DeltaWriter.NODE).writeRaw(key, 0, key.length));
        return new DeltaBlock(1, deltas.toByteArray());
    }
}
