package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 201 servers and shards. Servers 3k to 3k + 2 host the shards with the same ids, and the last five host the root. */
class SweepsTest {
    private static final int SERVER_COUNT = 201;

    private final Placement placement;
    private final Probes probes;

    SweepsTest() {
        var replicas = new TreeMap<Integer, List<Integer>>();
        var keysByShard = new ArrayList<List<String>>();
        replicas.put(Placement.ROOT, listIds(id -> id >= SERVER_COUNT - 5));
        for (int shardId : listIds(_ -> true)) {
            replicas.put(shardId, listIds(id -> id / 3 == shardId / 3));
            keysByShard.add(List.of(Integer.toString(shardId), "load:" + shardId));
        }
        placement = new Placement(0, replicas, true);
        probes = new Probes(keysByShard, 7);
    }

    @Test
    void requiresServiceOfEveryPairWithAMajority() {
        List<Integer> side = listIds(id -> id != 3 && id != 4 && id != 9);
        List<String> expectedKeys =
                listIds(id -> id / 3 != 1).stream().map(String::valueOf).toList();

        List<Sweeps.Task> tasks = Sweeps.planServiceSweep(placement, side, probes);

        assertThat(tasks).extracting(Sweeps.Task::serverId).isEqualTo(side);
        assertThat(tasks).allSatisfy(task -> {
            assertThat(task.requests()).extracting(Request::modifiesGraph).containsExactly(true, false);
            assertThat(task.requests()).extracting(Request::listKeys).containsOnly(expectedKeys);
        });
    }

    @Test
    void probesEveryPairWithoutAMajority() {
        List<Integer> side = listIds(id -> id != 3 && id != 4);

        List<Sweeps.Task> tasks = Sweeps.planRefusalSweep(placement, side, probes);

        assertThat(tasks.getFirst().serverId()).isEqualTo(5);
        assertThat(tasks.stream()
                        .flatMap(task -> task.requests().stream().map(request -> List.of(task.serverId(), request))))
                .hasSize(side.size() * 3 * 3)
                .doesNotHaveDuplicates();
        assertThat(tasks.stream().flatMap(task -> task.requests().stream()).map(Request::listKeys))
                .containsOnly(List.of("3"), List.of("4"), List.of("5"));
    }

    @Test
    void probesTheRootAndTheLocalShardsOfAnIsolatedServer() {
        assertThat(Sweeps.planServiceSweep(placement, List.of(7), probes)).isEmpty();
        assertThat(Sweeps.planRefusalSweep(placement, List.of(7), probes))
                .extracting(task -> task.requests().getFirst())
                .containsExactly(
                        probes.createShardProbe(7, false),
                        probes.createPinnedProbe(6),
                        probes.createPinnedProbe(7),
                        probes.createPinnedProbe(8));
    }

    private static List<Integer> listIds(IntPredicate filter) {
        return IntStream.range(0, SERVER_COUNT).filter(filter).boxed().toList();
    }
}
