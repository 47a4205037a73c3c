package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk requests beside checks: the size of their slices, their order, and their results. */
class YieldingTest {
    private static final int BULK_COUNT = 3000;

    private ScriptedCluster script =
            new ScriptedCluster(ClusterSettings.createDefault(1, 5, GraphCluster.createAddresses(5)));

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void slicesALargeWriteWhileAnyGatewayServesChecks(int checkServerId) {
        IntStream.range(0, 100).forEach(_ -> sendCheckAndWait(checkServerId, Duration.ofMillis(20)));
        Call<Components> write = writeStar("star", BULK_COUNT, 60_000);

        long writtenCount = 0;
        while (!write.isDone()) {
            sendCheckAndWait(checkServerId, Duration.ofMillis(1));
            long newCount = script.getCounter("edges_written");
            assertThat(newCount - writtenCount).isLessThan(BULK_COUNT / 10);
            writtenCount = newCount;
        }

        assertThat(write.getResult().nodes().getFirst().size()).isEqualTo(BULK_COUNT);
        script.recoverAndAudit();
    }

    @Test
    void delaysNeitherBulkWorkWithoutChecksNorOrdinaryBatches() {
        writeStar("first", BULK_COUNT, DEFAULT_TIMEOUT_MILLIS);
        writeStar("second", BULK_COUNT, DEFAULT_TIMEOUT_MILLIS);
        script.client.waitForAllCalls();
        sendCheckAndWait(0, Duration.ofMillis(1));
        writeStar("third", 1000, DEFAULT_TIMEOUT_MILLIS);
        writeStar("fourth", 1000, DEFAULT_TIMEOUT_MILLIS);
        script.client.waitForAllCalls();

        assertThat(script.client.countCalls()).doesNotContainKey("RESOURCE_EXHAUSTED");
        assertThat(script.getCounter("delayed_slices")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"probe:7, false", "card:7, true"})
    void yieldsToReadsUnlessTheyAreProbesOfAClient(String key, boolean expectedToYield) {
        for (int index = 0; index < 100; index++) {
            script.client.readComponents(0, List.of(key), ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS);
            script.runFor(Duration.ofMillis(20));
        }

        script.client.waitForCall(writeStar("star", BULK_COUNT, DEFAULT_TIMEOUT_MILLIS));

        assertThat(script.getCounter("delayed_slices") > 0).isEqualTo(expectedToYield);
    }

    @Test
    void enlargesSlicesToMeetTheTimeoutOnASlowNetwork() {
        Duration oneWay = Duration.ofMillis(10);
        script.cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(oneWay, oneWay));
        sendCheckAndWait(0, oneWay);

        List<Call<Components>> writes = IntStream.range(0, 3)
                .mapToObj(index -> writeStar("star" + index, BULK_COUNT, 1500))
                .toList();

        assertThat(writes).allMatch(write -> waitBesideChecks(write).isSuccessful());
        assertThat(script.getCounter("delayed_slices")).isPositive();
    }

    @Test
    void servesASingleBanBeforeAnEarlierBulkBanEnds() {
        sendCheckAndWait(0, Duration.ofMillis(1));
        Call<BanResult> bulkBan = script.client.writeBans(0, listKeys("bulk", BULK_COUNT), true, 60_000);
        sendCheckAndWait(0, Duration.ofMillis(1));

        assertThat(waitBesideChecks(script.client.writeBans(0, List.of("single"), true, 60_000))
                        .isSuccessful())
                .isTrue();
        assertThat(bulkBan.isDone()).isFalse();
        assertThat(waitBesideChecks(bulkBan).isSuccessful()).isTrue();
    }

    @Test
    void reportsEachSkippedKeyOfASlicedBanOnce() {
        List<String> keys = listKeys("key", 1400);
        List<String> bannedKeys = List.of("key:0", "key:1399");
        long staleVersion = script.writeEdge(0, "a", "b");
        script.client.retryCall(() -> script.client.writeBans(0, bannedKeys, true, DEFAULT_TIMEOUT_MILLIS));
        sendCheckAndWait(0, Duration.ofMillis(1));

        Call<BanResult> unban = script.client.writeBans(
                0,
                Stream.concat(keys.stream(), bannedKeys.stream()).toList(),
                false,
                OptionalLong.of(staleVersion),
                60_000);

        assertThat(waitBesideChecks(unban).getResult().skippedKeys())
                .containsExactlyElementsOf(
                        bannedKeys.stream().map(Keys::encodeKey).toList());
        script.recoverAndAudit();
    }

    @Test
    void readsAllSlicesAtOneVersionWhileTheComponentGrows() {
        script.client.waitForCall(writeStar("star", BULK_COUNT, DEFAULT_TIMEOUT_MILLIS));
        sendCheckAndWait(0, Duration.ofMillis(1));

        Call<Components> read =
                script.client.readComponents(0, listKeys("star", BULK_COUNT), new ReadMode.Stale(5), 60_000);
        for (int index = 0; !read.isDone(); index++) {
            script.sendEdge(0, "added" + index, "star:0");
            script.runFor(Duration.ofMillis(1));
        }

        assertThat(read.getResult().nodes()).hasSize(BULK_COUNT);
        assertThat(read.getResult().nodes().stream()
                        .map(Components.NodeState::size)
                        .distinct())
                .hasSize(1);
        assertThat(script.readNode(0, "star:0").size())
                .isGreaterThan(read.getResult().nodes().getFirst().size());
    }

    @Test
    void runsTheScansOfConcurrentListingsInTurn() {
        script.client.waitForCall(writeStar("star", 9000, DEFAULT_TIMEOUT_MILLIS));
        var start = new ListingStart.Node(Keys.encodeKey("star:0"), false, ReadMode.FRESH);
        sendCheckAndWait(0, Duration.ofMillis(1));

        List<Call<Page<byte[]>>> pages = IntStream.range(0, 4)
                .mapToObj(_ -> script.client.<Page<byte[]>>sendCall(
                        "members",
                        0,
                        60_000,
                        (service, callback) -> service.listMembers(start, 10_000, 60_000, callback)))
                .toList();

        assertThat(pages)
                .allMatch(page -> waitBesideChecks(page).getResult().items().size() == 9000);
        assertThat(script.getCounter("delayed_slices")).isGreaterThanOrEqualTo(4 * 5 - 2);
    }

    @Test
    void runsTheScansOfAPageInParallelInALargeCluster() {
        script = new ScriptedCluster(ClusterSettings.createDefault(1, 32, GraphCluster.createAddresses(32)));
        script.client.waitForCall(writeStar("star", 4000, 60_000));
        var start = new ListingStart.Node(Keys.encodeKey("star:0"), false, ReadMode.FRESH);
        sendCheckAndWait(0, Duration.ofMillis(1));
        long delayedSliceCount = script.getCounter("delayed_slices");

        Call<Page<byte[]>> page = script.client.sendCall(
                "members", 0, 60_000, (service, callback) -> service.listMembers(start, 10_000, 60_000, callback));

        assertThat(waitBesideChecks(page).getResult().items()).hasSize(4000);
        assertThat(script.getCounter("delayed_slices")).isEqualTo(delayedSliceCount);
    }

    @Test
    void admitsAChecksWriteWhenOtherWritesAreRefused() {
        List<Call<Components>> batches = new ArrayList<>();
        IntStream.range(0, 70).forEach(index -> batches.add(writeStar("batch" + index, 1000, DEFAULT_TIMEOUT_MILLIS)));
        List<Call<BanResult>> bans = IntStream.range(0, 200)
                .mapToObj(index -> script.client.writeBans(0, List.of("ban" + index), true, DEFAULT_TIMEOUT_MILLIS))
                .toList();
        Call<Components> check = script.sendEdge(0, "a", "b");
        script.client.waitForAllCalls();

        assertThat(batches.getLast().getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(bans.getLast().getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(check.isSuccessful()).isTrue();
    }

    @Test
    void boundsTheKeyBytesInFlightByTheHeap() {
        script.getServer(0).getMemory().setMaxHeapBytes(48 << 20);
        String longType = "x".repeat(240);

        List<Call<Components>> writes = IntStream.range(0, 3)
                .mapToObj(index -> writeStar(longType + index, 1000, DEFAULT_TIMEOUT_MILLIS))
                .toList();
        script.client.waitForAllCalls();

        assertThat(writes.subList(0, 2)).allMatch(Call::isSuccessful);
        assertThat(writes.getLast().getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    }

    private <T> Call<T> waitBesideChecks(Call<T> call) {
        while (!call.isDone()) {
            sendCheckAndWait(0, Duration.ofMillis(2));
        }
        return call;
    }

    private void sendCheckAndWait(int serverId, Duration duration) {
        script.sendFreshRead(serverId, "checked");
        script.runFor(duration);
    }

    private Call<Components> writeStar(String type, int size, long timeoutMillis) {
        List<String> keys = listKeys(type, size);
        List<TextEdge> edges = keys.stream()
                .map(key -> new TextEdge(key, keys.getFirst(), "link"))
                .toList();
        return script.client.writeEdges(0, edges, List.of(keys.getFirst()), timeoutMillis);
    }

    private static List<String> listKeys(String type, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> type + ":" + index)
                .toList();
    }
}
