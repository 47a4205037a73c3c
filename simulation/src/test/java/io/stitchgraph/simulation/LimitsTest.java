package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal requests and settings at their limits. journal/code-review.md has the bugs that these scripts showed. */
@Tag("slow")
class LimitsTest {
    private static final int MAX_REQUEST_ITEM_COUNT = 10_000;
    private static final int MAX_KEY_BYTES = 256;

    @Test
    void acceptsLargestServerId() {
        var script = new ScriptedCluster(1, 3, 1);
        int gatewayId = script.getLeaderId(ROOT);
        var address = new ServerAddress(Integer.MAX_VALUE, "absent:1", "http://absent", "absent", "absent");

        for (PlacementChange change :
                List.of(new PlacementChange.AddServer(address), new PlacementChange.RemoveServer(address.id()))) {
            script.client.retryCall(() -> script.client.changePlacement(gatewayId, change));
        }

        script.recoverAndAudit();
    }

    /** An import checks a version before each request. */
    @Test
    void checksRequiredVersionBesideBatchReadsAtTheirLimit() {
        var script = new ScriptedCluster(1, 3, 1);
        long version = script.writeEdge(0, "a", "b");
        // With the cost of a request, 64 of these equal the limit.
        List<byte[]> keys =
                Stream.generate(() -> "a".getBytes(UTF_8)).limit(1016).toList();

        Call<Long> check = script.client.sendCall("requireVersion", 0, DEFAULT_TIMEOUT_MILLIS, (service, callback) -> {
            for (int index = 0; index < 64; index++) {
                service.readComponents(
                        keys, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS, Callback.create(_ -> {}, (_, _) -> {}));
            }
            service.requireVersion(version, DEFAULT_TIMEOUT_MILLIS, callback);
        });

        assertThat(script.client.waitForCall(check).isSuccessful()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void admitsLargestWritesBesideSmallOnes(long seed) {
        checkLargestWrites(new ScriptedCluster(seed, 3, 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void admitsLargestWritesWithTinyWindow(long seed) {
        checkLargestWrites(new ScriptedCluster(new ClusterSettings(
                seed, 1, GraphCluster.createAddresses(3), ScriptedCluster.WINDOW_ENTRY_COUNT, 8, 1 << 20, 25, 0)));
    }

    @Test
    void admitsLargestWritesWithTinyCheckpoints() {
        checkLargestWrites(new ScriptedCluster(2, 3, 1, 25, 1_000_000));
    }

    @Test
    void admitsLargestWritesWithDefaultSettings() {
        checkLargestWrites(new ScriptedCluster(ClusterSettings.createDefault(2, 1, GraphCluster.createAddresses(3))));
    }

    private static void checkLargestWrites(ScriptedCluster script) {
        List<String> keys = createKeys("key", MAX_REQUEST_ITEM_COUNT, MAX_KEY_BYTES);
        List<TextEdge> edges =
                keys.stream().map(key -> new TextEdge(key, key, "link")).toList();

        script.sendEdge(0, "a", "b");
        Call<Components> edgeWrite = script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
        script.sendEdge(1, "c", "d");
        Call<BanResult> banWrite = script.client.writeBans(1, keys, true, DEFAULT_TIMEOUT_MILLIS);
        script.client.waitForAllCalls();

        assertThat(edgeWrite.getResult().stamp().version()).isPositive();
        assertThat(banWrite.getResult().version()).isPositive();
        assertThat(script.readNode(2, keys.getLast()).banned()).isTrue();
    }

    @Test
    void admitsSmallWritesButNoSecondLargeOneDuringALargeWrite() {
        var script = new ScriptedCluster(1, 3, 1);
        List<TextEdge> edges = createKeys("key", 3000, 24).stream()
                .map(key -> new TextEdge(key, key, "link"))
                .toList();

        Call<Components> firstLargeWrite = script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
        Call<Components> smallWrite = script.sendEdge(0, "a", "b");
        Call<Components> secondLargeWrite = script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
        script.client.waitForAllCalls();

        assertThat(List.of(firstLargeWrite, smallWrite)).allMatch(Call::isSuccessful);
        assertThat(secondLargeWrite.getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    }

    @Test
    void refusesWritesAboveCostLimitUntilEarlierOnesEnd() {
        var script = new ScriptedCluster(1, 3, 1);

        List<Call<Components>> calls = IntStream.range(0, 1200)
                .mapToObj(index -> script.sendEdge(0, "source" + index, "target"))
                .toList();
        script.client.waitForAllCalls();

        // The limit for checks is 8,192, and each call costs 8, 1 for its edge and 1 for its check key.
        assertThat(calls.subList(0, 819)).allMatch(Call::isSuccessful);
        assertThat(calls.subList(819, 1200)).allMatch(call -> call.getErrorCode() == ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(script.client.waitForCall(script.sendEdge(0, "a", "b")).isSuccessful())
                .isTrue();
        script.recoverAndAudit();
    }

    @Test
    void boundsHeapOfServerWithManyShards() {
        var script = new ScriptedCluster(1, 1, 64);
        // The budget of this heap is 8 times checkpointBytes between the checkpoints of all shards.
        script.getServer(0)
                .getMemory()
                .setMaxHeapBytes(12 * 3 * 8L * script.cluster.getSettings().checkpointBytes());
        script.getServer(0).crash();
        script.cluster.startServer(0);
        script.cluster.waitUntilReady();

        // Each shard gets about checkpointBytes of entries. The pause ends the checkpoints, and is too short for the
        // idle flush.
        createKeys("key", 350, MAX_KEY_BYTES).forEach(key -> script.writeEdge(0, key, "hub"));
        script.runFor(Duration.ofSeconds(3));

        assertThat(script.cluster.findStatus(0).orElseThrow().gauges().get("edge_backlog_bytes"))
                .isLessThan(8L * script.cluster.getSettings().checkpointBytes());
        script.recoverAndAudit();
    }

    @Test
    void boundsHeapOfFewShardsByTheBudgetAndNotByCheckpointBytes() {
        var script = new ScriptedCluster(ClusterSettings.createDefault(1, 3, GraphCluster.createAddresses(1)));
        long heapBytes = 24 << 20;
        script.getServer(0).getMemory().setMaxHeapBytes(heapBytes);
        script.getServer(0).crash();
        script.cluster.startServer(0);
        script.cluster.waitUntilReady();

        for (int batch = 0; batch < 80; batch++) {
            List<TextEdge> edges = createLoops("key" + batch, 200);
            script.client.retryCall(() -> script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
            assertThat(script.cluster.findStatus(0).orElseThrow().gauges().get("edge_backlog_bytes"))
                    .isLessThan(new MemoryBudget(heapBytes).getShardLogBytes());
        }
    }

    @Test
    void refusesGrowthWhenTheRootsWindowExceedsItsAllowanceAndTheRestOfTheMemory() {
        var script = new ScriptedCluster(ClusterSettings.createDefault(1, 1, GraphCluster.createAddresses(1)));
        script.client.retryCall(
                () -> script.client.writeEdges(0, createLoops("key", 10_000), List.of(), DEFAULT_TIMEOUT_MILLIS));
        var gauges = script.cluster.findStatus(0).orElseThrow().gauges();
        script.getServer(0).getMemory().setMaxIndexBytes(gauges.get("label_index_bytes") * 5 / 4);
        script.runFor(Duration.ofSeconds(2));
        assertThat(script.client.waitForCall(script.sendEdge(0, "a", "b")).isSuccessful())
                .isTrue();

        script.getServer(0).getMemory().setMaxHeapBytes(gauges.get("root_window_bytes"));
        script.runFor(Duration.ofSeconds(2));

        assertThat(script.client.waitForCall(script.sendEdge(0, "c", "d")).getErrorCode())
                .isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    }

    @Test
    void endsAPageOfLongKeysAtItsTargetSizeAndListsTheRest() {
        var script = new ScriptedCluster(ClusterSettings.createDefault(1, 3, GraphCluster.createAddresses(1)));
        List<String> keys = createKeys("key", 20_000, MAX_KEY_BYTES);
        for (List<String> batch : List.of(keys.subList(0, 10_000), keys.subList(10_000, 20_000))) {
            List<TextEdge> edges = batch.stream()
                    .map(key -> new TextEdge(key, keys.getFirst(), "link"))
                    .toList();
            script.client.retryCall(() -> script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        }

        Page<byte[]> first = listMembers(
                script, new ListingStart.Node(Keys.encodeKey(keys.getFirst()), false, ReadMode.FRESH), 100_000);
        assertThat(first.items().size() * MAX_KEY_BYTES).isLessThan(Page.TARGET_BYTES + 2048 * MAX_KEY_BYTES);
        Page<byte[]> second = listMembers(script, new ListingStart.Cursor(first.nextCursor()), 100_000);

        assertThat(second.nextCursor()).isNull();
        assertThat(Stream.concat(first.items().stream(), second.items().stream())
                        .map(key -> new String(key, UTF_8))
                        .sorted()
                        .toList())
                .isEqualTo(keys.stream().sorted().toList());
    }

    @Test
    void waitsForSlowEdgeScansAndRefusesExcessAsOverload() {
        var script = new ScriptedCluster(1, 3, 1);
        script.writeEdge(0, "a", "b");
        script.runFor(Duration.ofSeconds(1));
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getDisk().setLatencyFactor(500));
        var start = new ListingStart.Node(Keys.encodeKey("a"), false, ReadMode.FRESH);
        long timeoutMillis = 25_000;

        List<Call<Page<VersionedEdge>>> calls = IntStream.range(0, 1200)
                .mapToObj(index -> script.client.<Page<VersionedEdge>>sendCall(
                        "subgraph",
                        index % 3,
                        timeoutMillis,
                        (service, callback) -> service.listEdges(start, 10, timeoutMillis, callback)))
                .toList();
        script.client.waitForAllCalls();

        assertThat(script.client.countCalls()).doesNotContainKey("UNAVAILABLE").containsKey("RESOURCE_EXHAUSTED");
        assertThat(calls)
                .anyMatch(call -> call.isSuccessful()
                        && call.getEndNanos() - call.getStartNanos()
                                > Duration.ofSeconds(3).toNanos());
    }

    /** A cluster that is founded again from the same configuration has the same hash seed and another history. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void refusesCursorOfEarlierClusterWithSameSettings(int sourceShardId) {
        var earlier = new ScriptedCluster(1, 1, 8);
        String key = earlier.findKey("first", 7);
        earlier.writeEdge(0, key, earlier.findKey("second", 7));
        earlier.writeEdge(0, key, earlier.findKey("third", 7));
        earlier.writeEdge(0, key, earlier.findKey("fourth", 7));
        String cursor = listMembers(earlier, new ListingStart.Node(Keys.encodeKey(key), false, ReadMode.FRESH))
                .nextCursor();
        var script = new ScriptedCluster(1, 1, 8);
        for (int index = 0; index < 3; index++) {
            script.writeEdge(0, script.findKey("source", sourceShardId), script.findKey("target", 0));
        }

        assertThatThrownBy(() -> listMembers(script, new ListingStart.Cursor(cursor)))
                .hasMessageContaining("INVALID_ARGUMENT cursor");
    }

    private static Page<byte[]> listMembers(ScriptedCluster script, ListingStart start) {
        return listMembers(script, start, 3);
    }

    private static Page<byte[]> listMembers(ScriptedCluster script, ListingStart start, int limit) {
        Call<Page<byte[]>> call = script.client.sendCall(
                "members",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.listMembers(start, limit, DEFAULT_TIMEOUT_MILLIS, callback));
        return script.client.waitForCall(call).getResult();
    }

    private static List<TextEdge> createLoops(String type, int edgeCount) {
        return createKeys(type, edgeCount, MAX_KEY_BYTES).stream()
                .map(key -> new TextEdge(key, key, "link"))
                .toList();
    }

    private static List<String> createKeys(String type, int keyCount, int keyBytes) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> type + ":" + index + "-")
                .map(prefix -> prefix + "x".repeat(keyBytes - prefix.length()))
                .toList();
    }
}
