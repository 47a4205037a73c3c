package io.stitchgraph.protocol.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
    @ParameterizedTest
    @CsvSource({
        "1,1,1,4,1,1",
        "2,1,1,2,2,2",
        "3,1,1,3,3,3",
        "4,1,1,16,3,3",
        "7,1,3,7,3,5",
        "12,4,1,12,3,3",
        "200,1,3,200,3,5",
        "1000,25,1,1000,3,5"
    })
    void spreadsReplicasOverMachinesAndZones(
            int serverCount, int serversPerMachine, int zoneCount, int shardCount, int replicaCount, int rootCount) {
        List<ServerAddress> servers = createServers(serverCount, serversPerMachine, zoneCount);
        Placement placement = createPlacement(servers, shardCount);

        placement.streamGroupIds().forEach(groupId -> {
            List<ServerAddress> members = placement.getGroup(groupId).target().stream()
                    .map(servers::get)
                    .toList();
            assertThat(members).hasSize(groupId == Placement.ROOT ? rootCount : replicaCount);
            assertThat(members.stream().map(ServerAddress::machine)).doesNotHaveDuplicates();
            assertThat(members.stream().map(ServerAddress::zone).distinct()).hasSize(zoneCount);
        });
        int maxReplicaCount = Math.ceilDiv(shardCount * replicaCount, serverCount) + (zoneCount > 1 ? 1 : 0);
        assertThat(countReplicas(placement).values()).allMatch(count -> count <= maxReplicaCount);
    }

    /** Until its first change, the placement of a data directory is stored nowhere. The hashes are from release 0.1.0. */
    @ParameterizedTest
    @CsvSource({
        "3,1,1,3,30660798",
        "5,1,1,7,-415991330",
        "8,1,3,64,-826522962",
        "12,4,2,12,-857331067",
        "37,1,4,100,-608930649",
        "200,1,3,200,2143015692"
    })
    void derivesFoundingPlacementOfFirstRelease(
            int serverCount, int serversPerMachine, int zoneCount, int shardCount, int expectedHash) {
        Placement placement = createPlacement(createServers(serverCount, serversPerMachine, zoneCount), shardCount);

        assertThat(List.of(
                                placement.root().target(),
                                placement.shards().stream()
                                        .map(Placement.Group::target)
                                        .toList())
                        .hashCode())
                .isEqualTo(expectedHash);
    }

    @Test
    void givesAnAddedServerItsShareAndMovesNothingElse() {
        Placement before = createPlacement(createServers(6, 1, 1), 14);
        var change = new PlacementChange.AddServer(createServers(7, 1, 1).getLast());
        Placement after = applyChange(before, change);

        assertThat(countReplicas(after).values()).containsOnly(6L);
        assertThat(after.shards().stream().filter(Placement.Group::isMoving)).hasSize(6);
        assertThat(after.root().isMoving()).isFalse();
        assertThat(applyChange(after, change)).isSameAs(after);
    }

    @Test
    void keepsLeadersEvenAndMovesFewReplicasWhileServersAreReplaced() {
        List<ServerAddress> servers = createServers(35, 1, 1);
        Placement placement = createPlacement(servers.subList(0, 30), 90);
        for (int step = 0; step < 10; step++) {
            placement = applyChange(
                    placement,
                    step % 2 == 0
                            ? new PlacementChange.RemoveServer(3 * step)
                            : new PlacementChange.AddServer(servers.get(30 + step / 2)));

            assertThat(placement.shards().stream()
                            .mapToInt(group -> group.hosts().size() - 3)
                            .sum())
                    .isEqualTo(9);
            assertThat(placement.shards().stream()
                            .collect(Collectors.groupingBy(
                                    group -> group.target().getFirst(), Collectors.counting()))
                            .values())
                    .hasSize(step % 2 == 0 ? 29 : 30)
                    .allMatch(count -> count == 3 || count == 4);
            for (int groupId : placement.streamGroupIds().toArray()) {
                placement = placement.finishMove(
                        groupId, placement.getGroup(groupId).target());
            }
        }
    }

    @Test
    void forgetsARemovedServerOnlyAfterItsLastReplicaHasMoved() {
        Placement placement =
                applyChange(createPlacement(createServers(6, 1, 1), 6), new PlacementChange.RemoveServer(5));

        for (int groupId : placement.streamGroupIds().toArray()) {
            assertThat(placement.servers()).hasSize(6);
            assertThat(placement.getGroup(groupId).target()).doesNotContain(5);
            assertThat(placement.finishMove(groupId, List.of(5))).isSameAs(placement);
            placement =
                    placement.finishMove(groupId, placement.getGroup(groupId).target());
        }
        assertThat(placement.servers().stream().map(ServerAddress::id)).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void refusesToRemoveAnIdThatNoServerHasHad() {
        Placement placement = createPlacement(createServers(4, 1, 1), 1);
        Placement next = applyChange(placement, new PlacementChange.RemoveServer(3));

        assertThat(applyChange(next, new PlacementChange.RemoveServer(3))).isSameAs(next);
        assertThatThrownBy(() -> applyChange(placement, new PlacementChange.RemoveServer(4)))
                .hasMessage("no server has id=4; the ids are [0, 1, 2, 3]");
    }

    @Test
    void refusesToLowerTheReplicaCount() {
        Placement placement = createPlacement(createServers(3, 1, 1), 3);

        assertThatThrownBy(() -> applyChange(placement, new PlacementChange.RemoveServer(0)))
                .hasMessageContaining("add a server first");
    }

    @Test
    void keepsShardsOffTheRelaysAndRootReplicasOfALargeCluster() {
        List<ServerAddress> servers = createServers(200, 1, 1);
        var settings = ClusterSettings.createDefault(1, PlacementPlanner.countShardServers(servers), servers);
        Placement placement = PlacementPlanner.createFoundingPlacement(settings);

        assertThat(countReplicas(placement))
                .containsOnlyKeys(IntStream.range(14, 195).boxed().toList());
        assertThat(countReplicas(placement).values()).containsOnly(3L);
        for (int removedId : List.of(0, 100, 199)) {
            Placement next = PlacementPlanner.applyChange(
                    placement, new PlacementChange.RemoveServer(removedId), Set.of(), settings);
            assertThat(next.shards().stream().filter(Placement.Group::isMoving)).hasSize(3);
            assertThat(countReplicas(next))
                    .hasSize(180)
                    .doesNotContainKeys(next.root().target().toArray(Integer[]::new));
        }
    }

    private static ClusterSettings createUndedicatedSettings(List<ServerAddress> servers, int shardCount) {
        return new ClusterSettings(1, shardCount, servers, 64, 8, 4096, 25, 0);
    }

    private static Placement createPlacement(List<ServerAddress> servers, int shardCount) {
        return PlacementPlanner.createFoundingPlacement(createUndedicatedSettings(servers, shardCount));
    }

    private static Placement applyChange(Placement placement, PlacementChange change) {
        return PlacementPlanner.applyChange(
                placement,
                change,
                Set.of(),
                createUndedicatedSettings(
                        placement.servers(), placement.shards().size()));
    }

    private static Map<Integer, Long> countReplicas(Placement placement) {
        return placement.shards().stream()
                .flatMap(group -> group.target().stream())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    }

    private static List<ServerAddress> createServers(int count, int serversPerMachine, int zoneCount) {
        return IntStream.range(0, count)
                .mapToObj(id -> new ServerAddress(
                        id, "host:" + id, "url" + id, "machine" + id / serversPerMachine, "zone" + id % zoneCount))
                .toList();
    }
}
