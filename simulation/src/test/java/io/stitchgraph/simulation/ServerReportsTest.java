package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a server tells its clients and operators besides answers: the steps of a request, and the routing. */
class ServerReportsTest {
    private final GraphCluster cluster =
            new GraphCluster(1, ClusterSettings.createDefault(1, 3, GraphCluster.createAddresses(3)));
    private final Map<TimedStep, Long> stepNanos = new LinkedHashMap<>();
    private long totalNanos = -1;

    @Test
    void splitsTheWholeDurationOfWriteIntoSteps() {
        cluster.waitUntilReady();
        GraphCluster.Incarnation server = cluster.getIncarnation(0);
        var edge = new Edge(Keys.encodeKey("a"), Keys.encodeKey("b"), Keys.encodeKey("link"));
        server.getLoop().execute(() -> {
            long startNanos = server.getLoop().getNanoTime();
            server.getService().writeEdges(List.of(edge), List.of(edge.source()), 5000, new Callback<>() {
                @Override
                public void handleStepEnd(TimedStep step, long durationNanos) {
                    stepNanos.merge(step, durationNanos, Long::sum);
                }

                @Override
                public void handleSuccess(Components result) {
                    totalNanos = server.getLoop().getNanoTime() - startNanos;
                }

                @Override
                public void handleFailure(ErrorCode code, String message) {
                    throw new AssertionError(message);
                }
            });
        });
        cluster.waitUntil("the write has ended", Duration.ofSeconds(10), () -> totalNanos >= 0);

        assertThat(stepNanos.keySet()).containsExactly(TimedStep.LOOKUP, TimedStep.COMMIT, TimedStep.CHECK);
        assertThat(stepNanos.get(TimedStep.COMMIT)).isPositive();
        assertThat(stepNanos.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(totalNanos);
        for (TimedStep step :
                List.of(TimedStep.LOOKUP, TimedStep.SYNC, TimedStep.SHARD_COMMIT, TimedStep.ROOT_COMMIT)) {
            assertThat(cluster.getStatuses())
                    .as(step.name())
                    .anyMatch(
                            status -> status.stepDurations().getHistogram(step).getCount() > 0);
        }
    }

    @Test
    void publishesRoutingWithoutDeadServer() {
        cluster.waitUntilReady();
        List<Routing> routings = new ArrayList<>();
        GraphCluster.Incarnation server = cluster.getIncarnation(0);
        server.getLoop().execute(() -> server.getService().watchRouting(routings::add));
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        assertThat(routings.getLast().shards())
                .extracting(Routing.Shard::leaderId)
                .contains(1);

        cluster.getServer(1).crash();
        cluster.waitUntil("server 1 is avoided and leads no shard", Duration.ofSeconds(30), () -> {
            Routing routing = routings.getLast();
            return routing.avoidedIds().contains(1)
                    && routing.shards().stream().noneMatch(shard -> shard.leaderId() == 1);
        });
    }
}
