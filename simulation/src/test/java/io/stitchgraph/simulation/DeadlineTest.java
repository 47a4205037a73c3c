package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.HandoverState;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Payments with a deadline of 50 ms while one server stops, pauses or leaves, in virtual time. */
@Tag("slow")
class DeadlineTest {
    private static final Duration DEADLINE = Duration.ofMillis(50);
    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(5);
    private static final int NO_RELAYS = 25;

    private final List<Call<?>> payments = new ArrayList<>();
    private ScriptedCluster script;
    private IntPredicate isGateway = _ -> true;

    @ParameterizedTest
    @CsvSource({"3, 25", "6, 25", "9, 4"})
    void rollingRestartMissesNoDeadline(int serverCount, int relayThreshold) {
        startCluster(serverCount, relayThreshold);
        for (int serverId : script.cluster.getServerIds()) {
            assertThat(getStatus(serverId).restartBlocker()).isNull();
            isGateway = id -> id != serverId;
            GraphCluster.Incarnation incarnation = script.cluster.getIncarnation(serverId);
            incarnation.setDraining(true);
            sendPaymentsUntil(() -> !getStatus(serverId).ready());
            sendPaymentsUntil(() -> incarnation.getHandoverState() == HandoverState.COMPLETE);
            sendPaymentsFor(Duration.ofMillis(400));
            assertThat(getStatus(serverId).replicas()).noneMatch(ServerStatus.LocalReplica::leader);

            script.getServer(serverId).crash();
            sendPaymentsFor(Duration.ofMillis(300));
            script.cluster.startServer(serverId);
            script.cluster.getIncarnation(serverId).setWarmingUp(true);
            sendPaymentsFor(Duration.ofSeconds(1));
            assertThat(getStatus(serverId).ready()).isFalse();
            script.cluster.getIncarnation(serverId).setWarmingUp(false);
            sendPaymentsUntil(() -> getStatus(serverId).ready());
            isGateway = _ -> true;
            sendPaymentsFor(Duration.ofMillis(100));
        }
        sendPaymentsFor(Duration.ofSeconds(7)); // Leadership returns.
        assertThat(finishAndComputeMissedTraffic()).isZero();
    }

    /** The restart changes the voters' tokens, which the successor's vote requests must name. */
    @Test
    void handoverDuringAnotherServersRestartMissesLittleTraffic() {
        startCluster(6, NO_RELAYS);
        for (int delayMicros = 0; delayMicros < 6000; delayMicros += 300) {
            int leaderId = script.getLeaderId(ROOT);
            int restartedId = script.getFollowerIds(ROOT).getFirst();
            isGateway = id -> id != restartedId;
            script.cluster.getIncarnation(restartedId).setDraining(true);
            sendPaymentsFor(Duration.ofMillis(200));
            script.getServer(restartedId).crash();
            sendPaymentsFor(Duration.ofMillis(100));
            script.cluster.startServer(restartedId);
            script.runFor(Duration.of(delayMicros, ChronoUnit.MICROS));
            script.cluster.getIncarnation(leaderId).setDraining(true);
            sendPaymentsFor(Duration.ofMillis(300));
            script.cluster.getIncarnation(leaderId).setDraining(false);
            sendPaymentsFor(Duration.ofMillis(700));
        }
        assertThat(finishAndComputeMissedTraffic()).isLessThanOrEqualTo(Duration.ofMillis(30));
    }

    @Test
    void removalOfRootLeaderMissesNoDeadline() {
        startCluster(6, NO_RELAYS);
        int removedId = script.getLeaderId(ROOT);
        int otherId = script.getFollowerIds(ROOT).getFirst();
        isGateway = id -> id != removedId;
        script.client.changePlacement(otherId, new PlacementChange.RemoveServer(removedId));
        sendPaymentsUntil(
                () -> getStatus(otherId).root().targetReplicas().stream().noneMatch(id -> id == removedId));
        sendPaymentsFor(Duration.ofMillis(20));
        assertThat(getStatus(removedId).ready()).isFalse();
        sendPaymentsUntil(() -> getStatus(otherId).servers().size() == 5);
        sendPaymentsFor(Duration.ofSeconds(7));
        script.cluster.retireServer(removedId);
        assertThat(finishAndComputeMissedTraffic()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 25", "6, 25", "9, 25", "9, 4"})
    void pauseOfRootLeaderMissesLittleTraffic(int serverCount, int relayThreshold) {
        startCluster(serverCount, relayThreshold);
        int pausedId = script.getLeaderId(ROOT);
        isGateway = id -> id != pausedId;
        sendPaymentsFor(Duration.ofSeconds(15));
        script.getServer(pausedId).pause();
        sendPaymentsFor(Duration.ofSeconds(2));
        script.getServer(pausedId).resume();
        sendPaymentsFor(Duration.ofSeconds(2));
        Duration missedTraffic = finishAndComputeMissedTraffic();
        System.out.printf("%d servers, relayThreshold=%d: %s%n", serverCount, relayThreshold, missedTraffic);
        assertThat(missedTraffic).isLessThanOrEqualTo(Duration.ofMillis(200));
    }

    @Test
    void stallsOfBusyHostCauseNoElection() {
        startCluster(6, NO_RELAYS);
        long electionCount = script.getCounter("elections");
        int leaderId = script.getLeaderId(ROOT);
        var random = new SplittableRandom(1);
        for (int stall = 0; stall < 60; stall++) {
            int serverId = stall % 2 == 0 ? leaderId : random.nextInt(6);
            script.getServer(serverId).pause();
            sendPaymentsFor(Duration.ofMillis(random.nextInt(20, 150)));
            script.getServer(serverId).resume();
            sendPaymentsFor(Duration.ofMillis(300));
        }
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
    }

    /** With this mean delay on each server's frames, the p99 of a round trip is above 17 ms. */
    @Test
    void slowNetworkCausesNoElection() {
        startCluster(9, 4);
        long electionCount = script.getCounter("elections");
        script.cluster
                .getServerIds()
                .forEach(id -> script.cluster.getNetwork().setServerDelay(id, Duration.ofMillis(4)));
        sendPaymentsFor(Duration.ofSeconds(20));
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
    }

    @Test
    void restartIsBlockedWhileAnotherVoterIsDownOrDraining() {
        startCluster(3, NO_RELAYS);
        script.getServer(2).crash();
        script.runFor(Duration.ofSeconds(1));
        assertThat(getStatus(0).ready()).isTrue();
        assertThat(getStatus(0).restartBlocker()).contains("would lose its majority");

        script.recoverAndAudit();
        assertThat(getStatus(0).restartBlocker()).isNull();
        script.cluster.getIncarnation(1).setDraining(true);
        script.runFor(Duration.ofMillis(200));
        assertThat(getStatus(0).restartBlocker()).contains("would lose its majority");
    }

    @Test
    void serversThatAllDrainWaitForNoSuccessor() {
        startCluster(3, NO_RELAYS);
        List<GraphCluster.Incarnation> incarnations = script.cluster.getServerIds().stream()
                .map(script.cluster::getIncarnation)
                .toList();
        incarnations.forEach(incarnation -> incarnation.setDraining(true));
        script.runFor(Duration.ofSeconds(1));
        assertThat(incarnations).allMatch(incarnation -> incarnation.getHandoverState() == HandoverState.NO_SUCCESSOR);
    }

    private void startCluster(int serverCount, int relayThreshold) {
        script = new ScriptedCluster(1, serverCount, serverCount, relayThreshold, 1 << 12);
        sendPaymentsFor(Duration.ofMillis(500));
    }

    private ServerStatus getStatus(int serverId) {
        return script.cluster.findStatus(serverId).orElseThrow();
    }

    private void sendPaymentsFor(Duration duration) {
        long endNanos = script.cluster.getScheduler().getNanoTime() + duration.toNanos();
        sendPaymentsUntil(() -> script.cluster.getScheduler().getNanoTime() >= endNanos);
    }

    private void sendPaymentsUntil(BooleanSupplier condition) {
        for (int paymentCount = 0; !condition.getAsBoolean(); paymentCount++) {
            assertThat(paymentCount).as("payments until the condition holds").isLessThan(5000);
            List<Integer> gatewayIds = script.cluster.getServerIds().stream()
                    .filter(isGateway::test)
                    .toList();
            int index = payments.size();
            payments.add(script.sendEdge(gatewayIds.get(index % gatewayIds.size()), "user:" + index, "card:" + index));
            script.runFor(PAYMENT_INTERVAL);
        }
    }

    private Duration finishAndComputeMissedTraffic() {
        script.client.waitForAllCalls();
        script.recoverAndAudit();
        return PAYMENT_INTERVAL.multipliedBy(payments.stream()
                .filter(call -> !call.isSuccessful() || call.getEndNanos() - call.getStartNanos() > DEADLINE.toNanos())
                .count());
    }
}
