package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionProgressTest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Test
    void takesAtMostThreeTimesAsLongWhileTheShardsLeaderChanges() {
        Duration quietDuration = runRetention(Duration.ofDays(1));

        assertThat(quietDuration).isGreaterThan(Duration.ofSeconds(4));
        assertThat(runRetention(quietDuration.dividedBy(4))).isLessThan(quietDuration.multipliedBy(3));
    }

    /** Returns how long it took, or a minute. */
    private static Duration runRetention(Duration leaderDuration) {
        var script = ScriptedCluster.createWithKnobs(1, 3, 1, Map.of("baseChunkBytes", 256));
        for (int batch = 0; batch < 200; batch++) {
            var edges = IntStream.range(8 * batch, 8 * batch + 8)
                    .mapToObj(index -> new TextEdge("account:" + "a".repeat(200) + index, "card:" + index, "link"))
                    .toList();
            script.client.retryCall(
                    () -> script.client.writeEdges(0, edges, List.of(), RecordingClient.DEFAULT_TIMEOUT_MILLIS));
        }
        var retainer = new Retainer(
                script.cluster,
                script.client,
                new SplittableRandom(1),
                "retention",
                script.client.getObservedVersion(),
                () -> true);
        Duration duration = Duration.ZERO;
        Duration nextChange = leaderDuration;
        for (; !retainer.isDone() && duration.toSeconds() < 60; duration = duration.plus(POLL_INTERVAL)) {
            if (duration.compareTo(nextChange) >= 0
                    && script.cluster.findLeaderId(0).isPresent()) {
                nextChange = duration.plus(leaderDuration);
                GraphCluster.Incarnation leader = script.cluster.getIncarnation(script.getLeaderId(0));
                leader.setDraining(true);
                script.cluster.getScheduler().schedule(leaderDuration.toNanos() / 2, () -> leader.setDraining(false));
            }
            script.runFor(POLL_INTERVAL);
        }
        script.recoverAndAudit();
        return duration;
    }
}
