package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Puts a shard on servers 0, 1 and 2 into each state, and claims that a call to it has succeeded. */
class MajorityMonitorTest {
    private static final Duration ABOVE_LIMIT = Duration.ofMillis(2300);

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 1);
    private final MajorityMonitor monitor = new MajorityMonitor(script.cluster);

    MajorityMonitorTest() {
        monitor.setGroups(script.cluster.getStatuses().getFirst().shards());
    }

    @Test
    void acceptsSuccessWithOneReplicaDown() {
        script.getServer(1).crash();
        assertThatCode(() -> claimSuccessAfter(ABOVE_LIMIT)).doesNotThrowAnyException();
    }

    @Test
    void rejectsSuccessOnlyAfterLimit() {
        script.getServer(1).crash();
        script.getServer(2).crash();
        assertThatCode(() -> claimSuccessAfter(Duration.ofSeconds(2))).doesNotThrowAnyException();
        assertViolationAfter(Duration.ofMillis(300));
    }

    @Test
    void rejectsSuccessWithTwoPausedReplicas() {
        script.getServer(1).pause();
        script.getServer(2).pause();
        assertViolationAfter(ABOVE_LIMIT);
    }

    @Test
    void rejectsSuccessWhenOnlyPausedReplicaIsReachedByMajority() {
        cutLink(0, 1);
        script.getServer(2).pause();
        assertViolationAfter(ABOVE_LIMIT);
    }

    @Test
    void acceptsSuccessWhenReplicasArePausedInTurn() {
        script.getServer(2).crash();
        for (int pausedId : List.of(0, 1)) {
            script.getServer(pausedId).pause();
            script.getServer(1 - pausedId).resume();
            assertThatCode(() -> claimSuccessAfter(Duration.ofMillis(1300))).doesNotThrowAnyException();
        }
    }

    @Test
    void acceptsSuccessThroughIntermediaryOnlyWithIndirectRoutes() {
        cutVotersBesideOtherServers(1);
        assertThatCode(() -> claimSuccessAfter(ABOVE_LIMIT)).doesNotThrowAnyException();
        script.cluster.setIndirectRoutes(false);
        assertViolationAfter(ABOVE_LIMIT);
    }

    @Test
    void rejectsSuccessWithPausedIntermediary() {
        cutVotersBesideOtherServers(1);
        script.getServer(3).pause();
        assertViolationAfter(ABOVE_LIMIT);
    }

    @Test
    void rejectsSuccessThatNeedsTwoIntermediaries() {
        cutVotersBesideOtherServers(2);
        cutLink(0, 4);
        cutLink(1, 3);
        assertViolationAfter(ABOVE_LIMIT);
    }

    @Test
    void watchesMovedGroupFromEndOfItsMove() {
        script.getServer(1).crash();
        script.getServer(2).crash();
        List<Integer> targetIds = List.of(0, 1, 3);
        monitor.setGroups(List.of(new ServerStatus.Group(0, null, List.of(0, 1, 2), targetIds)));
        assertThatCode(() -> claimSuccessAfter(ABOVE_LIMIT)).doesNotThrowAnyException();
        monitor.setGroups(List.of(new ServerStatus.Group(0, null, targetIds, targetIds)));
        assertThatCode(() -> claimSuccessAfter(Duration.ofSeconds(2))).doesNotThrowAnyException();
        assertViolationAfter(Duration.ofMillis(300));
    }

    @Test
    void keepsOutagesOfGroupThatNewPlacementDoesNotMove() {
        script.getServer(1).crash();
        script.getServer(2).crash();
        claimSuccessAfter(Duration.ofSeconds(2));
        monitor.setGroups(script.cluster.getStatuses().getFirst().shards());
        assertViolationAfter(Duration.ofMillis(300));
    }

    /** Leaves the voters 0 and 1 without a direct link, and starts serverCount other servers, from id 3. */
    private void cutVotersBesideOtherServers(int serverCount) {
        script.cluster.setIndirectRoutes(true);
        IntStream.range(3, 3 + serverCount).forEach(script.cluster::startServer);
        script.getServer(2).crash();
        cutLink(0, 1);
    }

    private void cutLink(int firstId, int secondId) {
        script.cluster.getNetwork().blockLink(firstId, secondId);
        script.cluster.getNetwork().blockLink(secondId, firstId);
    }

    private void assertViolationAfter(Duration delay) {
        assertThatThrownBy(() -> claimSuccessAfter(delay)).hasMessageContaining("has had no majority");
    }

    private void claimSuccessAfter(Duration delay) {
        monitor.updateOutages();
        script.runFor(delay);
        var call = new Call<Long>("read", script.cluster.getScheduler(), script.cluster.getIncarnation(0));
        call.startTimer(script.cluster.getIncarnation(0).getLoop(), RecordingClient.DEFAULT_TIMEOUT_MILLIS);
        call.handleSuccess(0L);
        monitor.checkSuccess(call, 0);
    }
}
