package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The gap in service when one server fails, in virtual time, so the result does not depend on the machine. The gap is
 * the latency of the slowest request to any other server. No request may fail.
 */
class FailoverTest {
    private static final int SERVER_COUNT = 9;
    private static final int SHARD_COUNT = 2;
    private static final int SEED_COUNT = 3;
    private static final Duration MAX_GAP = Duration.ofSeconds(1);
    /** Long enough for hedged requests, and well below an election. */
    private static final Duration MAX_UNSTALLED_READ = Duration.ofMillis(100);

    private static final Duration IDLE_DURATION = Duration.ofSeconds(5);

    enum Role {
        ROOT_LEADER,
        ROOT_FOLLOWER,
        SHARD_LEADER,
        SHARD_FOLLOWER,
        RELAY
    }

    enum Failure {
        CRASH,
        POWER_LOSS,
        PAUSE,
        PARTITION
    }

    static Stream<Arguments> createCases() {
        return Arrays.stream(Role.values())
                .flatMap(role -> Arrays.stream(Failure.values()).map(failure -> Arguments.of(role, failure)));
    }

    @ParameterizedTest
    @MethodSource("createCases")
    void serviceResumesWithinOneSecond(Role role, Failure failure) {
        List<Call<?>> reads = new ArrayList<>();
        List<Call<?>> writes = new ArrayList<>();
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            runFailover(seed, role, failure, false, reads, writes);
        }
        Duration readGap = computeMaxLatency(reads);
        Duration writeGap = computeMaxLatency(writes);
        System.out.printf("%s %s: reads %d ms, writes %d ms%n", role, failure, readGap.toMillis(), writeGap.toMillis());
        assertThat(writeGap).isLessThan(MAX_GAP);
        assertThat(readGap).isLessThan(role == Role.ROOT_LEADER ? MAX_GAP : MAX_UNSTALLED_READ);
    }

    /** Idle servers exchange few messages. The first requests arrive together with the failure. */
    @ParameterizedTest
    @MethodSource("createCases")
    void serviceResumesWithinOneSecondOnIdleCluster(Role role, Failure failure) {
        List<Call<?>> calls = new ArrayList<>();
        runFailover(1, role, failure, true, calls, calls);
        Duration gap = computeMaxLatency(calls);
        System.out.printf("%s %s, idle: %d ms%n", role, failure, gap.toMillis());
        assertThat(gap).isLessThan(MAX_GAP);
    }

    @Test
    void idleServersSendFewFramesAndLeaveASilentRelay() {
        var script = new ScriptedCluster(1, SERVER_COUNT, SHARD_COUNT, 4, 1 << 12);
        script.runFor(IDLE_DURATION);
        long frameCount = script.cluster.getNetwork().getFrameCount();
        script.runFor(Duration.ofSeconds(1));
        // Four heartbeats to each of up to four peers, and two renewals and read versions with their answers.
        assertThat(script.cluster.getNetwork().getFrameCount() - frameCount).isLessThan(SERVER_COUNT * 30);

        script.getServer(0).pause();
        script.runFor(IDLE_DURATION);
        assertThat(script.cluster.findStatus(1).orElseThrow().root().leader()).isNotNull();
    }

    private static void runFailover(
            long seed, Role role, Failure failure, boolean isIdle, List<Call<?>> reads, List<Call<?>> writes) {
        var script = new ScriptedCluster(seed, SERVER_COUNT, SHARD_COUNT, role == Role.RELAY ? 4 : 25, 1 << 12);
        int victimId = switch (role) {
            case ROOT_LEADER -> script.getLeaderId(ROOT);
            case ROOT_FOLLOWER -> script.getFollowerIds(ROOT).getFirst();
            case SHARD_LEADER -> script.getLeaderId(0);
            case SHARD_FOLLOWER -> script.getFollowerIds(0).getFirst();
            case RELAY -> 0;
        };
        List<Integer> gatewayIds = script.cluster.getServerIds().stream()
                .filter(id -> id != victimId)
                .toList();
        if (isIdle) {
            script.runFor(IDLE_DURATION);
        }
        for (int step = 0; step < 200; step++) {
            if (step == (isIdle ? 0 : 30)) {
                switch (failure) {
                    case CRASH -> script.getServer(victimId).crash();
                    case POWER_LOSS -> script.getServer(victimId).losePower();
                    case PAUSE -> script.getServer(victimId).pause();
                    case PARTITION -> script.cluster.getNetwork().isolateServer(victimId);
                }
            }
            int gatewayId = gatewayIds.get(step % gatewayIds.size());
            writes.add(script.sendEdge(gatewayId, "node:" + step, "node:" + step / 2));
            reads.add(script.sendFreshRead(gatewayId, "node:" + step / 3));
            script.runFor(Duration.ofMillis(10));
        }
        script.client.waitForAllCalls();
        script.recoverAndAudit();
    }

    static Duration computeMaxLatency(List<Call<?>> calls) {
        calls.forEach(Call::getResult);
        return Duration.ofNanos(calls.stream()
                .mapToLong(call -> call.getEndNanos() - call.getStartNanos())
                .max()
                .orElseThrow());
    }
}
