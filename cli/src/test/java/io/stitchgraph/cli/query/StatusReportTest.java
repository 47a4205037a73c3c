package io.stitchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ClusterStatus.Group;
import io.stitchgraph.client.ClusterStatus.LocalReplica;
import io.stitchgraph.client.ClusterStatus.ServerState;
import io.stitchgraph.platform.TerminalText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusReportTest {
    private static final int SERVER_COUNT = 200;

    /** Server K leads shard K, and server 0 leads the root. Shard 7 moves a replica. */
    private static ClusterStatus createStatus(int serverId, String waitReason) {
        return createStatus(
                serverId,
                waitReason,
                String.valueOf(waitReason).matches("\\w+_\\w+") ? "{\"gauges\":{\"" + waitReason + "\":1}}" : "{}");
    }

    private static ClusterStatus createStatus(int serverId, String waitReason, String json) {
        List<ClusterStatus.Server> servers = IntStream.range(0, SERVER_COUNT)
                .mapToObj(id -> new ClusterStatus.Server(id, "peer", "http://host-" + id, "machine", "zone"))
                .toList();
        List<Group> shards = IntStream.range(0, SERVER_COUNT)
                .mapToObj(id -> new Group(id, id, List.of(id, 1, 2), id == 7 ? List.of(7, 1, 3) : List.of(2, 1, id)))
                .toList();
        return new ClusterStatus(
                serverId,
                waitReason == null || waitReason.equals("stalled"),
                42,
                3,
                servers,
                new Group(ClusterStatus.ROOT_GROUP_ID, 0, List.of(0, 1, 2), List.of(0, 1, 2)),
                shards,
                List.of(
                        new LocalReplica(serverId, true, 1, 42, null),
                        new LocalReplica(ClusterStatus.ROOT_GROUP_ID, serverId == 0, 1, 42, waitReason)),
                new ClusterStatus.Graph(2_000, 12, List.of(new ClusterStatus.LargeComponent("c1", 500, 3))),
                json,
                "0.4.0",
                0,
                Map.of(1, "cut off".equals(waitReason) ? ServerState.DOWN : ServerState.UP),
                "full".equals(waitReason) ? "edges are refused" : null);
    }

    private static ClusterHealth createHealth(int answerCount, String waitReasonOfServerOne) {
        Map<Integer, ClusterStatus> statuses = new HashMap<>();
        IntStream.range(0, answerCount)
                .forEach(id -> statuses.put(id, createStatus(id, id == 1 ? waitReasonOfServerOne : null)));
        return new ClusterHealth(statuses.get(0), statuses);
    }

    private static List<String> formatReport(ClusterHealth health, boolean listsAll) {
        return new StatusReport(health, listsAll)
                .formatLines().stream()
                        .map(line -> line.strip().replaceAll(" +", " "))
                        .toList();
    }

    @Test
    void summarizesHealthyClusterWithoutListingServers() {
        assertThat(formatReport(createHealth(SERVER_COUNT, null), false))
                .contains("Health HEALTHY", "Graph 2,000 nodes in 12 components", "Servers 200 of 200 ready")
                .contains("Placement epoch 3, 1 group moving", "shard 7 7,1,2 7,1,3", "c1 500 25.0% 3")
                .hasSizeLessThan(20);
    }

    @Test
    void takesFollowersWordForLeaderThatAnsweredBeforeItsElection() {
        Map<Integer, ClusterStatus> statuses = new HashMap<>();
        IntStream.range(0, SERVER_COUNT).forEach(id -> statuses.put(id, createStatus(id, null)));
        ClusterStatus leader = statuses.get(5);
        statuses.put(
                5,
                new ClusterStatus(
                        5,
                        true,
                        42,
                        3,
                        leader.servers(),
                        leader.root(),
                        leader.shards(),
                        List.of(new LocalReplica(5, false, 1, 42, null)),
                        leader.graph(),
                        "{}",
                        leader.release(),
                        leader.oldestVersion(),
                        Map.of(),
                        null));

        assertThat(formatReport(new ClusterHealth(statuses.get(0), statuses), false))
                .contains("Health HEALTHY");
    }

    @Test
    void countsUnreachableLeaderOnlyWhileItsPeersHearIt() {
        ClusterStatus view = createStatus(0, null);
        Group shard = view.shards().get(1);

        assertThat(new ClusterHealth(view, Map.of(0, view)).getLeaderId(shard)).isOne();
        assertThat(new ClusterHealth(view, Map.of(0, view, 2, createStatus(2, "cut off"))).getLeaderId(shard))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"disk_stalled,disk stalled", "disk_slow,disk slow", "zone_slow,zone slow"})
    void namesReadyServerWithFault(String gauge, String expectedState) {
        assertThat(formatReport(createHealth(SERVER_COUNT, gauge), false))
                .contains("Health DEGRADED", "1 http://host-1 zone " + expectedState + " 2 1 42");
    }

    @ParameterizedTest
    @CsvSource({"6, 6, 6, false", "6, 6, 7, true", "7, 6, 7, false", "6, 0, 7, false"})
    void showsPartlyFinalizedUpgrade(int firstVersion, int secondVersion, int secondMinVersion, boolean isExpected) {
        String json = "{\"clusterVersion\":%d,\"gauges\":{\"min_cluster_version\":%d}}";
        Map<Integer, ClusterStatus> statuses = Map.of(
                0, createStatus(0, null, json.formatted(firstVersion, firstVersion)),
                1, createStatus(1, null, json.formatted(secondVersion, secondMinVersion)));

        List<String> lines = formatReport(new ClusterHealth(statuses.get(0), statuses), false);

        assertThat(lines.stream().anyMatch(line -> line.contains("partly finalized, on 1 server,")))
                .isEqualTo(isExpected);
    }

    @Test
    void showsWhyReplicaWaits() {
        assertThat(formatReport(createHealth(SERVER_COUNT, "catching up"), false))
                .contains("Health DEGRADED", "1 root catching up");
    }

    @Test
    void reportsSuspendedGroupAsUnavailable() {
        assertThat(formatReport(createHealth(SERVER_COUNT, "suspended: the root is older than shard 3"), false))
                .contains("Health UNAVAILABLE", "Shards 200 of 200 with a leader");
    }

    @Test
    void showsServerThatAnswersButIsDownForTheOthers() {
        Map<Integer, ClusterStatus> statuses = new HashMap<>();
        IntStream.range(0, SERVER_COUNT).forEach(id -> statuses.put(id, createStatus(id, id == 0 ? "cut off" : null)));

        assertThat(formatReport(new ClusterHealth(statuses.get(0), statuses), false))
                .contains("Health DEGRADED", "Release 0.4.0", "Oldest version 0", "1 http://host-1 zone down 2 1 42");
    }

    @Test
    void takesNoPlacementFromDivergedServer() {
        Map<Integer, ClusterStatus> statuses = Map.of(0, createStatus(0, "diverged: lost"), 1, createStatus(1, null));

        assertThat(new ClusterHealth(statuses.get(0), statuses).getView().serverId())
                .isEqualTo(1);
    }

    @Test
    void showsWhyWritesAreRefused() {
        assertThat(formatReport(createHealth(SERVER_COUNT, "full"), false))
                .contains("Refused writes", "edges are refused");
    }

    @Test
    void boundsProblemListsUnlessAllAreRequested() {
        ClusterHealth health = createHealth(100, null);
        assertThat(formatReport(health, false))
                .contains("Health UNAVAILABLE", "Shards 100 of 200 with a leader", "shard 100 100,1,2 100")
                .contains("and 90 more (--all lists them)")
                .hasSizeLessThan(50);
        assertThat(formatReport(health, true)).contains("shard 199 199,1,2 199");
    }

    @Test
    void escapesCharactersThatAffectTerminal() {
        String key = "é:" + Character.toString(0x202E) + (char) 0x1B + "\\ x";
        assertThat(TerminalText.escapeText(key)).isEqualTo("é:\\u{202E}\\u{1B}\\\\ x");
    }

    @Test
    void escapesLettersAndMarksThatAreInvisible() {
        for (int codePoint : new int[] {0x3164, 0xFE0F, 0x34F, 0x115F, 0xFFA0, 0xE0100}) {
            assertThat(TerminalText.escapeText("한" + Character.toString(codePoint)))
                    .isEqualTo("한\\u{%X}".formatted(codePoint));
        }
    }
}
