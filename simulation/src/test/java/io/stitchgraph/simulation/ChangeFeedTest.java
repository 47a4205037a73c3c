package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.oracle.FeedEvent;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
    private final ScriptedRemovals graph = new ScriptedRemovals(1, 3, 3, 1 << 14);
    private final ScriptedCluster script = graph.script;

    @Test
    void flagsEachPartWithoutBanWhicheverIdSurvives() {
        graph.writeEdges(createStar("large", 4));
        graph.writeEdges(createStar("small", 1));
        graph.writeEdges(createStar("ring", 2));
        graph.writeBan("ring", true);
        String largeId = requireNonNull(script.readNode(0, "large").componentId());
        String smallId = requireNonNull(script.readNode(0, "small").componentId());
        long startVersion = script.client.getObservedVersion();
        long version = graph.writeEdges(
                List.of(createEdge("large", "ring"), createEdge("small", "ring"), createEdge("new", "ring")));
        graph.writeEdges(List.of(createEdge("later", "large")));

        assertThat(readAllEvents(startVersion))
                .containsExactlyInAnyOrder(
                        new FeedEvent.Flagged(version, largeId, 5, largeId),
                        new FeedEvent.Flagged(version, smallId, 2, largeId));
        script.recoverAndAudit();
    }

    @Test
    void marksLoadsAndRemovalsOnce() {
        graph.writeEdges(createStar("honest", 2));
        graph.writeBan("ring", true);
        long startVersion = script.client.getObservedVersion();
        graph.loadEdges(List.of(createEdge("honest", "ring")));
        long removalVersion = graph.waitForResult(
                        graph.startRemoval(Remover.Selection.selectNodes(List.of("ring"), false)))
                .version();

        List<FeedEvent> events = readAllEvents(startVersion);

        assertThat(events).hasSize(2).endsWith(new FeedEvent.Removed(removalVersion));
        assertThat(events.getFirst()).isInstanceOf(FeedEvent.Loaded.class);
        script.recoverAndAudit();
    }

    @Test
    void pagesThroughOneVersionAfterPowerLossOfAllServers() {
        List<String> keys =
                IntStream.range(0, 700).mapToObj(index -> "account:" + index).toList();
        script.client.retryCall(() -> script.client.writeBans(0, keys, true, DEFAULT_TIMEOUT_MILLIS));
        ChangePage first = readPage(new ChangeQuery(0L, null, 7, 0)).getResult();
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        List<ChangeEvent> events = new ArrayList<>(first.events());
        for (ChangePage page = first; page.resolvedVersion() < page.latestVersion(); events.addAll(page.events())) {
            var query = new ChangeQuery(null, page.nextCursor(), 100, 0);
            page = script.client.retryCall(() -> readPage(query));
        }

        assertThat(first.events()).hasSize(7);
        assertThat(events)
                .extracting(event -> Keys.decodeKey(((ChangeEvent.Ban) event).key()))
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void endsAWaitWhenItsServerDrains() {
        var query = new ChangeQuery(null, null, 10, 30_000);
        Call<ChangePage> call = script.client.sendCall(
                "readChanges", 1, 35_000, (service, callback) -> service.readChanges(query, 35_000, callback));
        script.runFor(Duration.ofSeconds(10));

        script.cluster.getIncarnation(1).setDraining(true);
        script.runFor(Duration.ofMillis(100));

        assertThat(call.isDone()).isTrue();
        assertThat(call.getResult().events()).isEmpty();
    }

    @Test
    void waitsForAnEventAndNotForOtherVersions() {
        var query = new ChangeQuery(null, null, 10, 3_000);
        Call<ChangePage> call = script.client.sendCall(
                "readChanges", 1, 8_000, (service, callback) -> service.readChanges(query, 8_000, callback));
        graph.writeEdges(createStar("honest", 2));
        script.runFor(Duration.ofSeconds(1));
        assertThat(call.isDone()).isFalse();

        graph.writeBan("honest", true);
        script.runFor(Duration.ofMillis(50));

        assertThat(call.getResult().events()).hasSize(1);
        ChangePage empty = readPage(new ChangeQuery(null, call.getResult().nextCursor(), 10, 1_000))
                .getResult();
        assertThat(empty.events()).isEmpty();
        assertThat(empty.resolvedVersion()).isEqualTo(call.getResult().resolvedVersion());
    }

    @Test
    void refusesStartsOutsideThisHistory() {
        String cursor = readPage(new ChangeQuery(0L, null, 1, 0)).getResult().nextCursor();

        assertThat(List.of(
                        new ChangeQuery(script.firstVersion + 1000, null, 1, 0),
                        new ChangeQuery(script.firstVersion - 1, null, 1, 0),
                        new ChangeQuery(null, cursor.substring(1), 1, 0),
                        new ChangeQuery(null, "", 1, 0)))
                .extracting(query -> readPage(query).getErrorCode())
                .containsOnly(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void refusesCursorOfHistoryThatRestoredDisksHaveLost() {
        graph.writeBan("kept", true);
        script.runFor(Duration.ofSeconds(2));
        String keptCursor =
                readPage(new ChangeQuery(0L, null, 10, 0)).getResult().nextCursor();
        List<Integer> serverIds = script.cluster.getServerIds();
        serverIds.forEach(serverId -> script.getServer(serverId).losePower());
        var copies = serverIds.stream()
                .map(serverId -> script.getServer(serverId).getDisk().takeSnapshot())
                .toList();
        serverIds.forEach(script.cluster::startServer);
        graph.writeBan("lost", true);
        String lostCursor = script.client
                .retryCall(() -> readPage(new ChangeQuery(null, keptCursor, 10, 0)))
                .nextCursor();
        for (int serverId : serverIds) {
            script.getServer(serverId).losePower();
            script.getServer(serverId).getDisk().restoreSnapshot(copies.get(serverId));
        }
        serverIds.forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        var client = new RecordingClient(script.cluster);
        client.retryCall(() -> client.writeBans(0, List.of("new"), true, DEFAULT_TIMEOUT_MILLIS));

        assertThat(readPage(new ChangeQuery(null, lostCursor, 10, 0)).getErrorCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(readPage(new ChangeQuery(null, keptCursor, 10, 0))
                        .getResult()
                        .events())
                .extracting(event -> Keys.decodeKey(((ChangeEvent.Ban) event).key()))
                .containsExactly("new");
    }

    private List<FeedEvent> readAllEvents(long afterVersion) {
        return new FeedConsumer(script.cluster, script.client, new SplittableRandom(1), afterVersion).finishReading();
    }

    private Call<ChangePage> readPage(ChangeQuery query) {
        return script.client.waitForCall(script.client.sendUncheckedCall(
                "readChanges",
                2,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.readChanges(query, DEFAULT_TIMEOUT_MILLIS, callback)));
    }
}
