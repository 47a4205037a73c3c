package io.stitchgraph.protocol.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TierPlannerTest {
    private static final List<ServerAddress> SERVERS = IntStream.range(0, 200)
            .mapToObj(
                    id -> new ServerAddress(id, "db" + id + ":1", "http://db" + id + ":2", "db" + id, "zone" + id % 3))
            .toList();
    private static final List<Integer> ALL_IDS = IntStream.range(0, 200).boxed().toList();
    private static final ClusterSettings SETTINGS = ClusterSettings.createDefault(
                    1, PlacementPlanner.countShardServers(SERVERS), SERVERS)
            .withLabelServerCount(36);

    private final Placement founding = PlacementPlanner.createFoundingPlacement(SETTINGS);
    private final Placement tiered = TierPlanner.planTier(founding, ALL_IDS, Set.of());

    @Test
    void givesEachZoneOneEvenlyDividedCopy() {
        assertThat(tiered.shards()).isEqualTo(founding.shards());
        assertThat(tiered.tier().sets()).hasSize(3).allSatisfy(ids -> {
            assertThat(ids).hasSize(12);
            assertThat(ids.stream().map(id -> SERVERS.get(id).zone()).distinct())
                    .hasSize(1);
        });
        assertCopiesAreEven(tiered);
        assertThat(TierPlanner.planTier(tiered, ALL_IDS.reversed(), Set.of())).isSameAs(tiered);
    }

    @Test
    void leavesEachShardTwoEdgeServersAndUsesTheThirdReplicaAsACopy() {
        for (int shardId = 0; shardId < tiered.shards().size(); shardId++) {
            List<Integer> labelIds = tiered.getGroup(shardId).target().stream()
                    .filter(tiered.tier()::containsServer)
                    .toList();
            assertThat(labelIds).hasSizeLessThan(2);
            assertThat(tiered.tier().getCopies(shardId)).containsAll(labelIds);
        }
    }

    @Test
    void replacesAnUnfitServerOnlyIfThereIsACandidate() {
        int unfitId = tiered.tier().sets().get(1).getFirst();
        assertThat(TierPlanner.planTier(tiered, List.of(), Set.of(unfitId))).isSameAs(tiered);

        Placement next = TierPlanner.planTier(tiered, ALL_IDS, Set.of(unfitId));
        assertThat(next.tier().listServerIds()).hasSize(36).doesNotContain(unfitId);
        assertCopiesAreEven(next);
        // The shards of the unfit server move, and at most the three that its successor hosts.
        assertThat(IntStream.range(0, next.shards().size())
                        .filter(shardId -> !next.tier()
                                .getCopies(shardId)
                                .equals(tiered.tier().getCopies(shardId))))
                .hasSizeBetween(15, 19);
    }

    @Test
    void growsShrinksAndEnds() {
        Placement placement = tiered;
        for (int count : new int[] {45, 7, 1, 0}) {
            placement = TierPlanner.planTier(
                    PlacementPlanner.applyChange(
                            placement, new PlacementChange.SetLabelServerCount(count), Set.of(), SETTINGS),
                    ALL_IDS,
                    Set.of());
            assertThat(placement.tier().listServerIds()).hasSize(count);
            assertCopiesAreEven(placement);
            assertThat(TierPlanner.planTier(placement, ALL_IDS, Set.of())).isSameAs(placement);
            var writer = new ByteWriter();
            placement.encode(writer);
            assertThat(Placement.decode(new ByteReader(writer.toByteArray()))).isEqualTo(placement);
        }
        assertThat(placement.tier()).isEqualTo(LabelTier.NONE);
    }

    @Test
    void sizesTheTierForTheGraph() {
        long memoryBytes = 16L << 30;
        assertThat(TierPlanner.chooseServerCount(SERVERS, 1000, memoryBytes)).isEqualTo(36);
        assertThat(TierPlanner.chooseServerCount(SERVERS, 2_000_000_000L, memoryBytes))
                .isEqualTo(45);
        assertThat(TierPlanner.chooseServerCount(SERVERS, 5_000_000_000L, memoryBytes))
                .isZero();
        assertThat(TierPlanner.chooseServerCount(SERVERS.subList(0, 99), 1000, memoryBytes))
                .isZero();
    }

    private static void assertCopiesAreEven(Placement placement) {
        List<List<Integer>> copies = placement.tier().copies();
        for (List<Integer> setIds : placement.tier().sets()) {
            assertThat(copies)
                    .allMatch(ids -> setIds.isEmpty()
                            || ids.stream().filter(setIds::contains).count() == 1);
            assertThat(setIds)
                    .allMatch(id ->
                            copies.stream().filter(ids -> ids.contains(id)).count()
                                    <= Math.ceilDiv(placement.shards().size(), setIds.size()));
        }
    }
}
