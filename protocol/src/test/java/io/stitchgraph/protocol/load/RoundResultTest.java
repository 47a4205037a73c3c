package io.stitchgraph.protocol.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.staging.StagingAttempt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of 4,096 shards offers 10 groups with members on all shards, which take 21 MB together. */
final class RoundResultTest {
    private static final int MIN_SIZE = 10_000;
    private static final int GROUP_COUNT = 10 * Partitioner.MAX_SHARD_COUNT;

    @Test
    void keepsHeavyAndLargestLightGroupsWithinOneLogEntry() {
        int endSize = MIN_SIZE + GROUP_COUNT;
        int heavyThreshold = endSize - 200;

        StitcherSwitch changes = RoundResult.combineResults(createResults(), heavyThreshold);

        assertThat(StagingAttempt.fitsLogEntry(changes)).isTrue();
        assertThat(changes.addedComponents())
                .extracting(group -> (int) group.summary().size())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(heavyThreshold - 128, endSize).boxed().toList());
    }

    @Test
    void detectsHeavyGroupsThatExceedOneLogEntry() {
        assertThat(StagingAttempt.fitsLogEntry(RoundResult.combineResults(createResults(), MIN_SIZE)))
                .isFalse();
    }

    private static List<RoundResult> createResults() {
        var allShards = new MutableShardSet();
        IntStream.range(0, Partitioner.MAX_SHARD_COUNT).forEach(allShards::addShard);
        var writer = new ByteWriter();
        allShards.encode(writer);
        ShardSet shards = ShardSet.decode(new ByteReader(writer.toByteArray()));
        return IntStream.range(0, Partitioner.MAX_SHARD_COUNT)
                .mapToObj(shardId -> IntStream.range(10 * shardId, 10 * shardId + 10)
                        .mapToObj(index ->
                                new StitcherSwitch.Component(index + 1, new Summary(MIN_SIZE + index, 0, shards)))
                        .toList())
                .map(groups -> new RoundResult(0, 0, 0, List.of(), groups))
                .toList();
    }
}
