package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Work leaves a slow or draining server, whatever its role, and a slow zone or disk. All times are virtual. */
@Tag("slow")
final class AvoidedServerTest {
    private static final Duration ADDED_DELAY = Duration.ofMillis(20);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(5);

    private final SplittableRandom random = new SplittableRandom(1);
    private ScriptedCluster script;
    private int keyCount;

    enum Role {
        ONE_OF_THREE(3, 25, 0),
        SHARD_LEADER(9, 25, 0),
        ROOT_LEADER(9, 4, 0),
        ROOT_FOLLOWER(9, 4, 0),
        RELAY(9, 4, 0),
        DEDICATED_RELAY(16, 4, 16),
        DEDICATED_ROOT_LEADER(16, 4, 16);

        final int serverCount;
        final int relayThreshold;
        final int dedicatedThreshold;

        Role(int serverCount, int relayThreshold, int dedicatedThreshold) {
            this.serverCount = serverCount;
            this.relayThreshold = relayThreshold;
            this.dedicatedThreshold = dedicatedThreshold;
        }
    }

    @ParameterizedTest
    @EnumSource
    void latencyRecoversAfterOneServerBecomesSlow(Role role) {
        int slowId = startCluster(role);
        long normalNanos = runLoad(3000, slowId).getLast();

        setDelay(slowId, ADDED_DELAY);
        runLoad(3000, slowId);
        assertThat(listSlowIds()).containsExactly(slowId);
        assertThat(script.cluster.getStatuses())
                .allSatisfy(status -> assertThat(status.avoidedServerIds()).containsExactly(slowId));
        long electionCount = script.getCounter("elections");
        assertThat(runLoad(12_000, slowId).getLast()).isLessThan(normalNanos + ADDED_DELAY.toNanos() / 4);
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @EnumSource
    void drainedServerStopsWithoutALateRequest(Role role) {
        int drainingId = startCluster(role);
        long normalNanos = runLoad(2000, drainingId).getLast();

        script.cluster.getIncarnation(drainingId).setDraining(true);
        assertThat(runLoad(500, drainingId).getLast()).isLessThan(3 * normalNanos);
        script.getServer(drainingId).losePower();
        assertThat(runLoad(2000, drainingId).getLast()).isLessThan(2 * normalNanos);
        script.recoverAndAudit();
    }

    @Test
    void avoidsAServerThatStallsBetweenFastPeriods() {
        int stallingId = startCluster(Role.SHARD_LEADER);
        runLoad(1000, stallingId);
        for (int cycle = 0; cycle < 160; cycle++) {
            long startNanos = Duration.ofMillis(25L * cycle).toNanos();
            script.cluster.getScheduler().schedule(startNanos, script.getServer(stallingId)::pause);
            script.cluster
                    .getScheduler()
                    .schedule(startNanos + Duration.ofMillis(18).toNanos(), script.getServer(stallingId)::resume);
        }
        runLoad(4000, stallingId);
        assertThat(listSlowIds()).containsExactly(stallingId);
    }

    @Test
    void returnsLeadershipAfterTheServerRecovers() {
        int slowId = startCluster(Role.SHARD_LEADER);
        setDelay(slowId, ADDED_DELAY);
        runLoad(5000, slowId);
        assertThat(script.getLeaderId(1)).isNotEqualTo(slowId);

        setDelay(slowId, Duration.ZERO);
        runLoad(15_000, slowId);
        assertThat(listSlowIds()).isEmpty();
        assertThat(script.getLeaderId(1)).isEqualTo(slowId);
    }

    /** The delay is half of ADDED_DELAY, and the only load is reads of another shard. */
    @Test
    void movesLeadershipOffASlightlySlowServerAndBack() {
        script = new ScriptedCluster(1, 9, 3, 4, 1 << 12);
        int preferredId = script.getLeaderId(1);
        runReads(7);
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);

        setDelay(preferredId, Duration.ofMillis(10));
        runReads(9);
        int successorId = script.getLeaderId(1);
        assertThat(successorId).isNotEqualTo(preferredId);
        for (int second = 0; second < 8; second++) {
            runReads(1);
            assertThat(script.getLeaderId(1)).isEqualTo(successorId);
        }

        setDelay(preferredId, Duration.ZERO);
        runReads(9);
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);
    }

    @Test
    void keepsLeadersAmongEquallySlowServersInEvenlyDistantZones() {
        startCluster(Role.SHARD_LEADER);
        long electionCount = script.getCounter("elections");
        for (int serverId : script.cluster.getServerIds()) {
            script.cluster.getNetwork().setServerDelay(serverId, Duration.ofMillis(1));
            for (int receiverId : script.cluster.getServerIds()) {
                if (serverId % 3 != receiverId % 3) {
                    script.cluster.getNetwork().setLinkDelay(serverId, receiverId, Duration.ofMillis(10));
                }
            }
        }
        runLoad(20_000, -1);
        assertThat(listSlowIds()).isEmpty();
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
    }

    /** The zone has the root's leader. Its links get 15 ms more in each direction. */
    @ParameterizedTest
    @CsvSource({"3,25", "5,25", "6,25", "9,25", "10,25", "9,4", "30,25"})
    void slowZoneCostsOtherZonesUnderThreeSecondsOfTraffic(int serverCount, int relayThreshold) {
        script = new ScriptedCluster(1, serverCount, serverCount, relayThreshold, 1 << 12);
        List<Integer> zoneIds = listZoneIds(script.getLeaderId(ROOT));
        long normalNanos = runLoad(3000, zoneIds).getLast();

        setZoneDelay(zoneIds, Duration.ofMillis(15));
        long lateNanos = normalNanos + Duration.ofMillis(10).toNanos();
        long lateCount = runLoad(3000, zoneIds).stream()
                .filter(nanos -> nanos > lateNanos)
                .count();
        System.out.printf(
                "serverCount=%d relayThreshold=%d lateTrafficMillis=%d%n",
                serverCount, relayThreshold, lateCount * REQUEST_INTERVAL.toMillis());
        assertThat(lateCount).isPositive();
        long electionCount = script.getCounter("elections");
        assertThat(runLoad(15_000, zoneIds).getLast()).isLessThan(lateNanos);
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
        assertThat(listSlowIds()).isEqualTo(zoneIds);
        assertThat(listIdsWithGauge("zone_slow")).isEqualTo(zoneIds);
        assertThat(listRestartableIds()).isEqualTo(zoneIds);

        setZoneDelay(zoneIds, Duration.ZERO);
        runLoad(3000, zoneIds);
        assertThat(listSlowIds()).isEmpty();
        assertThat(listRestartableIds()).hasSize(serverCount);
        script.recoverAndAudit();
    }

    @Test
    void avoidsDeclaredDistantZoneWithoutReportingFault() {
        startCluster(Role.SHARD_LEADER);
        script.cluster
                .getServerIds()
                .forEach(id -> script.cluster.getIncarnation(id).setDistantZones(Set.of("zone-0")));
        setZoneDelay(listZoneIds(0), Duration.ofMillis(10));
        runLoad(4000, -1);
        long electionCount = script.getCounter("elections");
        runLoad(20_000, -1);
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
        assertThat(listSlowIds()).containsExactly(0, 3, 6);
        assertThat(listIdsWithGauge("zone_slow")).isEmpty();
        assertThat(listRestartableIds()).hasSize(9);
    }

    @Test
    void blocksRestartsBesideSlowDiskUntilItRecovers() {
        int slowId = startCluster(Role.ONE_OF_THREE);
        runLoad(3000, slowId);
        script.getServer(slowId).getDisk().setLatencyFactor(300);
        runLoad(5000, slowId);
        assertThat(listIdsWithGauge("disk_slow")).containsExactly(slowId);
        assertThat(script.getLeaderId(ROOT)).isNotEqualTo(slowId);
        assertThat(listRestartableIds()).containsExactly(slowId);
        assertThat(script.cluster.findStatus((slowId + 1) % 3).orElseThrow().restartBlocker())
                .contains("server " + slowId, "DISK");

        script.getServer(slowId).getDisk().clearFaults();
        runLoad(3000, slowId);
        assertThat(listSlowIds()).as("the hold time has not passed").containsExactly(slowId);
        assertThat(listIdsWithGauge("disk_slow")).isEmpty();
        assertThat(listRestartableIds()).hasSize(3);
        script.recoverAndAudit();
    }

    /** Only one of the two servers can be avoided. */
    @Test
    void reportsSlowDiskBeyondLimitOfAvoidedServers() {
        script = new ScriptedCluster(1, 5, 5, 25, 1 << 12);
        List.of(0, 1).forEach(id -> script.getServer(id).getDisk().setLatencyFactor(100));
        runLoad(6000, -1);
        assertThat(listSlowIds()).hasSize(1);
        assertThat(listIdsWithGauge("disk_slow")).containsExactly(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"3,30", "3,300", "9,30", "9,300"})
    void keepsLeadersWhileAllDisksAreSlow(int serverCount, int latencyFactor) {
        script = new ScriptedCluster(1, serverCount, serverCount, 25, 1 << 16);
        long electionCount = script.getCounter("elections");
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getDisk().setLatencyFactor(latencyFactor));
        for (int index = 0; index < 1200; index++) {
            script.sendEdge(index % serverCount, "account:" + index, "card:" + index);
            script.runFor(Duration.ofMillis(50));
            assertThat(listSlowIds()).isEmpty();
            assertThat(listRestartableIds()).hasSize(serverCount);
        }
        assertThat(script.getCounter("elections")).isEqualTo(electionCount);
    }

    @Test
    void returnsLeadershipOnlyAfterTheWarmUp() {
        int preferredId = startCluster(Role.SHARD_LEADER);
        script.getServer(preferredId).crash();
        script.runFor(Duration.ofSeconds(2));
        script.cluster.startServer(preferredId);
        script.cluster.getIncarnation(preferredId).setWarmingUp(true);
        script.runFor(Duration.ofSeconds(15));
        assertThat(script.getLeaderId(1)).isNotEqualTo(preferredId);

        script.cluster.getIncarnation(preferredId).setWarmingUp(false);
        script.runFor(Duration.ofSeconds(15));
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);
    }

    /** Returns the id of a server that has role. */
    private int startCluster(Role role) {
        script = new ScriptedCluster(new ClusterSettings(
                1,
                3,
                GraphCluster.createAddresses(role.serverCount),
                1 << 12,
                8,
                1 << 20,
                role.relayThreshold,
                role.dedicatedThreshold));
        return switch (role) {
            case SHARD_LEADER -> script.getLeaderId(1);
            case ONE_OF_THREE, ROOT_LEADER, DEDICATED_ROOT_LEADER -> script.getLeaderId(ROOT);
            case ROOT_FOLLOWER -> script.getFollowerIds(ROOT).getFirst();
            case RELAY, DEDICATED_RELAY -> 0;
        };
    }

    private void setDelay(int serverId, Duration delay) {
        script.cluster.getServerIds().forEach(id -> script.cluster.getNetwork().setLinkDelay(serverId, id, delay));
    }

    private List<Integer> listZoneIds(int memberId) {
        return script.cluster.getServerIds().stream()
                .filter(id -> id % 3 == memberId % 3)
                .toList();
    }

    private void setZoneDelay(List<Integer> zoneIds, Duration delay) {
        for (int serverId : zoneIds) {
            script.cluster.getServerIds().stream()
                    .filter(id -> !zoneIds.contains(id))
                    .forEach(id -> {
                        script.cluster.getNetwork().setLinkDelay(serverId, id, delay);
                        script.cluster.getNetwork().setLinkDelay(id, serverId, delay);
                    });
        }
    }

    private List<Integer> listSlowIds() {
        return listIdsWithGauge("slow");
    }

    private List<Integer> listIdsWithGauge(String gauge) {
        return listServerIds(status -> status.gauges().get(gauge) == 1);
    }

    private List<Integer> listRestartableIds() {
        return listServerIds(status -> status.restartBlocker() == null);
    }

    private List<Integer> listServerIds(Predicate<ServerStatus> condition) {
        return script.cluster.getStatuses().stream()
                .filter(condition)
                .map(ServerStatus::serverId)
                .toList();
    }

    /** Each replica of shard 1 reads a key of shard 0, which other servers host, 100 times a second. */
    private void runReads(int seconds) {
        String key = script.findKey("account", 0);
        for (int index = 0; index < 100 * seconds; index++) {
            script.getReplicaIds(1).forEach(serverId -> script.sendFreshRead(serverId, key));
            script.runFor(Duration.ofMillis(10));
        }
    }

    private List<Long> runLoad(long durationMillis, int excludedId) {
        return runLoad(durationMillis, List.of(excludedId));
    }

    /** Sends writes and fresh reads to all servers but excludedIds, and returns their sorted latencies. All must succeed. */
    private List<Long> runLoad(long durationMillis, List<Integer> excludedIds) {
        List<Integer> gatewayIds = new ArrayList<>(script.cluster.getServerIds());
        gatewayIds.removeAll(excludedIds);
        List<Call<?>> calls = IntStream.range(0, (int) (durationMillis / REQUEST_INTERVAL.toMillis()))
                .<Call<?>>mapToObj(index -> {
                    int gatewayId = gatewayIds.get(random.nextInt(gatewayIds.size()));
                    Call<?> call = index % 2 == 0
                            ? script.sendEdge(gatewayId, "account:" + keyCount, "card:" + keyCount++)
                            : script.sendFreshRead(gatewayId, "card:" + random.nextInt(keyCount));
                    script.runFor(REQUEST_INTERVAL);
                    return call;
                })
                .toList();
        script.cluster.waitUntil(
                "every call is done",
                Duration.ofSeconds(5),
                () -> calls.stream().allMatch(Call::isDone));
        calls.forEach(Call::getResult);
        return calls.stream()
                .map(call -> call.getEndNanos() - call.getStartNanos())
                .sorted()
                .toList();
    }
}
