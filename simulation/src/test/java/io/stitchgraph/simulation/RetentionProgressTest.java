package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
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

    @Test
    void purgesTheFilesOfOneReplicaAtATimeBesideChecks() {
        var script = ScriptedCluster.createWithKnobs(1, 3, 1, Map.of());
        Set<Integer> polledIds = new HashSet<>();
        Set<Integer> finishedIds = new HashSet<>();
        List<Integer> purgingCounts = new ArrayList<>();
        script.cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            var _ = ScriptedRemovals.containsMessage(frame, message -> {
                if (message instanceof RetentionMessage.Poll poll && poll.phase() == RetentionMessage.Phase.PURGE) {
                    polledIds.add(receiverId);
                    purgingCounts.add(polledIds.size() - finishedIds.size());
                } else if (message instanceof RetentionMessage.Answer(RetentionMessage.Poll poll, String waitReason)
                        && poll.phase() == RetentionMessage.Phase.PURGE
                        && waitReason.isEmpty()) {
                    finishedIds.add(senderId);
                }
                return false;
            });
            return true;
        });
        IntConsumer writePayment = index -> {
            script.client.retryCall(() -> script.client.writeEdges(
                    0,
                    List.of(new TextEdge("account:" + index, "card:" + index, "link")),
                    List.of("account:" + index),
                    RecordingClient.DEFAULT_TIMEOUT_MILLIS));
            script.runFor(Duration.ofMillis(10));
        };
        IntStream.range(0, 200).forEach(writePayment);

        var retainer = new Retainer(
                script.cluster,
                script.client,
                new SplittableRandom(1),
                "retention",
                script.client.getObservedVersion(),
                () -> true);
        IntStream.range(200, 2_000).takeWhile(_ -> !retainer.isDone()).forEach(writePayment);

        assertThat(retainer.isDone()).isTrue();
        assertThat(polledIds).hasSizeGreaterThan(1);
        assertThat(Collections.max(purgingCounts)).isOne();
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
