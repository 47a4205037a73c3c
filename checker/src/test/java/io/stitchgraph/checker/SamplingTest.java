package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.checker.Sampling.Target;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SamplingTest {
    @Test
    void samplesNothingBelowTwentyServers() {
        Sampling sampling = Sampling.forServerCount(19);

        assertThat(sampling.stride()).isEqualTo(1);
        assertThat(listIds(19)).allMatch(sampling::probesAllShards);
        assertThat(sampling.listTargets(listIds(19), listIds(5))).hasSize(95).doesNotHaveDuplicates();
    }

    @Test
    void coversEachServerAndShardOfALargeCluster() {
        Sampling sampling = Sampling.forServerCount(200);
        List<Target> targets = sampling.listTargets(listIds(198), listIds(200));

        assertThat(listIds(200)).filteredOn(sampling::probesAllShards).hasSize(10);
        assertThat(targets).extracting(Target::shardId).isEqualTo(listIds(200));
        assertThat(targets).extracting(Target::serverId).hasSameElementsAs(listIds(198));
        assertThat(sampling.listTargets(listIds(198), List.of())).isEmpty();
    }

    private static List<Integer> listIds(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
