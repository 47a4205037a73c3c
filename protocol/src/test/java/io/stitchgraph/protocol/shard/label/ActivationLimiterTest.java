package io.stitchgraph.protocol.shard.label;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.RecordingServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivationLimiterTest {
    private static final int STEP_COUNT = 2;

    private final RecordingServer server = new RecordingServer(0, 3, 100, 100);
    private final ActivationLimiter gate = new ActivationLimiter();
    private final List<String> steps = new ArrayList<>();

    @Test
    void runsTheLeaderFirstAndThenEachFollowerToItsEnd() {
        var first = new Activation("first", false);
        var second = new Activation("second", false);
        var leader = new Activation("leader", true);
        server.runTask(() -> List.of(first, second, leader).forEach(Activation::requestStep));
        server.runForMillis(10);

        assertThat(steps).containsExactly("leader", "leader", "first", "first", "second", "second");
    }

    @Test
    void continuesAfterTheRunningReplicaIsClosed() {
        var leader = new Activation("leader", true);
        var follower = new Activation("follower", false);
        server.runTask(() -> {
            List.of(leader, follower).forEach(Activation::requestStep);
            leader.task.close();
            gate.removeTask(leader.task);
        });
        server.runForMillis(10);

        assertThat(steps).containsExactly("follower", "follower");
    }

    private final class Activation {
        final CoalescingTask task = new CoalescingTask(server.context, this::runStep);
        private final String name;
        private final boolean isLeader;
        private int stepCount;

        Activation(String name, boolean isLeader) {
            this.name = name;
            this.isLeader = isLeader;
        }

        boolean requestStep() {
            return gate.requestStep(task, () -> isLeader);
        }

        private void runStep() {
            if (stepCount < STEP_COUNT && requestStep()) {
                steps.add(name);
                if (++stepCount == STEP_COUNT) {
                    gate.removeTask(task);
                }
            }
        }
    }
}
