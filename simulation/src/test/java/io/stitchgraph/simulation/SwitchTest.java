package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Keys.encodeKey;
import static io.stitchgraph.simulation.ScriptedLoad.PATH_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged edges and labels take effect in one version, on every replica, or not at all. */
class SwitchTest {
    private static final String LIVE_KEY = "live:0";

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);
    private final long liveVersion = script.writeEdge(0, LIVE_KEY, "live:1");
    private final ScriptedLoad load = new ScriptedLoad(script, "new", LIVE_KEY);
    private final int otherId = (load.getCoordinatorId() + 1) % 3;

    /** Returns the call once it is done. The recording client would reject the refusals that these tests expect. */
    static <T> Call<T> sendCall(ScriptedCluster script, int serverId, BiConsumer<GraphService, Callback<T>> request) {
        GraphCluster.Incarnation incarnation = script.cluster.getIncarnation(serverId);
        var call = new Call<T>("call", script.cluster.getScheduler(), incarnation);
        incarnation.getLoop().execute(() -> request.accept(incarnation.getService(), call));
        script.cluster.waitUntil("the call is done", Duration.ofSeconds(30), call::isDone);
        return call;
    }

    @Test
    void showsTheLoadFromOneVersionAndRedoesHeldWrites() {
        load.stageNodes();
        load.awaitChunks();
        long pausedVersion = load.pauseReports(1000);
        Call<Components> beforeChunks = script.sendEdge(otherId, "new:7", "held:0");
        script.runFor(Duration.ofMillis(50));
        StageRequest.Switch request = load.prepareSwitch(pausedVersion);
        Call<BanResult> afterChunks = script.client.writeBans(otherId, List.of("new:9"), true, 5000);
        script.runFor(Duration.ofMillis(50));
        assertThat(beforeChunks.isDone() || afterChunks.isDone()).isFalse();

        long version = load.sendSwitch(request).getResult().orElseThrow();
        script.client.waitForAllCalls();

        assertThat(version).isEqualTo(pausedVersion + 1);
        assertThat(beforeChunks.getResult().nodes().getFirst().size()).isEqualTo(PATH_LENGTH + 3);
        assertThat(afterChunks.isSuccessful()).isTrue();
        assertThat(script.readNode(otherId, LIVE_KEY).bannedCount()).isEqualTo(1);
        assertThat(load.sendSwitch(request).getResult()).hasValue(version);
        assertThat(load.readRecord().result().version()).isEqualTo(version);
        checkLoad(version, 2);
    }

    @Test
    void refusesAMovedVersionAndAcceptsALaterRound() {
        load.stageNodes();
        StageRequest.Switch request = load.prepareSwitch(load.pauseReports(100));
        script.writeEdge(otherId, LIVE_KEY, "live:2");

        assertThat(load.sendSwitch(request).getResult()).isEmpty();
        checkLoad(load.finishLoad(), 3);
    }

    @Test
    void refusesAnEndedAttemptAndDeletesItsFiles() {
        assertThat(load.reserveLabels(2).getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        load.stageNodes();
        IntStream.range(0, 200).forEach(index -> script.writeEdge(0, LIVE_KEY + index, "filler"));
        assertThat(countChunkFiles()).isPositive();
        StageRequest.Switch request = load.prepareSwitch(load.pauseReports(0));
        load.cancelOperation();

        assertThat(load.sendSwitch(request).getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        script.runFor(Duration.ofSeconds(15));

        assertThat(countChunkFiles()).isZero();
        script.recoverAndAudit();
    }

    @Test
    void survivesNewLeadersAndARestartBeforeTheSwitch() {
        load.stageNodes();
        for (int serverId : List.of(otherId, (otherId + 1) % 3)) {
            script.getServer(serverId).losePower();
            script.runFor(Duration.ofSeconds(3));
            script.cluster.startServer(serverId);
            script.cluster.waitUntilReady();
        }

        checkLoad(load.finishLoad(), 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesAReplicaThatMissedTheChunks(boolean losesDisk) {
        script.getServer(otherId).crash();
        script.runFor(Duration.ofSeconds(2));
        load.stageNodes();
        load.awaitChunks();
        long version = load.finishLoad();
        IntStream.range(0, 200)
                .forEach(index -> script.writeEdge(load.getCoordinatorId(), "filler:" + index, "filler"));
        script.runFor(Duration.ofSeconds(3));
        if (losesDisk) {
            script.getServer(otherId).getDisk().wipe();
        }
        script.cluster.startServer(otherId);
        script.cluster.waitUntilReady();

        checkLoad(version, 2);
    }

    /** With no delay, the power fails before any replica has stored the activation or logged the commit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void keepsTwoLoadsThroughAPowerFailure(int delayMillis) {
        load.stageNodes();
        long firstVersion = load.finishLoad();
        var second = new ScriptedLoad(script, "second", LIVE_KEY);
        second.stageNodes();
        long secondVersion = second.finishLoad();
        script.runFor(Duration.ofMillis(delayMillis));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        checkLoad(firstVersion, 2);
        assertThat(readNode(0, "second:5", secondVersion).size()).isEqualTo(2 * PATH_LENGTH + 2);
    }

    @Test
    void takesTheChunksFromTheLogIfEveryHistoryHasLostThem() {
        load.stageNodes();
        long version = load.finishLoad();
        script.writeEdge(0, "later:0", "later:1");
        script.runFor(Duration.ofSeconds(3));
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).crash();
            var editor = new DiskEditor(script.getServer(serverId).getDisk());
            assertThat(editor.listPaths("history/.*shared-labels-.*"))
                    .isNotEmpty()
                    .allSatisfy(editor::deleteFile);
            editor.listPaths("history/.*snapshot.*").forEach(editor::deleteFile);
        }
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        checkLoad(version, 2);
        assertThat(script.readNode(0, "later:0").size()).isEqualTo(2);
    }

    @Test
    void takesTheChunksFromTheLogIfHistoryHasThoseOfAnotherShard() {
        load.stageNodes();
        long version = load.finishLoad();
        script.runFor(Duration.ofSeconds(3));
        script.getServer(0).crash();
        var editor = new DiskEditor(script.getServer(0).getDisk());
        List<String> paths = editor.listPaths("history/.*/shared-labels-[0-9]+-0-.*");
        byte[] otherContent = editor.readFile(paths.getLast());
        // The name includes the number of chunks, and must fit the content.
        editor.deleteFile(paths.getFirst());
        editor.writeFile(
                paths.getFirst().replaceFirst("shared-.*", "") + paths.getLast().replaceFirst(".*/", ""), otherContent);
        editor.listPaths("history/.*snapshot.*").forEach(editor::deleteFile);
        script.cluster.startServer(0);
        script.cluster.waitUntilReady();

        checkLoad(version, 2);
    }

    private void checkLoad(long version, int liveSize) {
        String liveId = readNode(0, LIVE_KEY, liveVersion).componentId();
        for (int serverId : script.cluster.getServerIds()) {
            assertThat(readNode(serverId, "new:5", version - 1).componentId()).isNull();
            assertThat(readNode(serverId, LIVE_KEY, version - 1).size()).isEqualTo(liveSize);
            assertThat(readNode(serverId, "new:5", version))
                    .extracting(Components.NodeState::componentId, Components.NodeState::size)
                    .containsExactly(liveId, (long) PATH_LENGTH + liveSize);
            assertThat(listEdgeVersions(serverId, version - 1)).hasSize(liveSize - 1);
            assertThat(listEdgeVersions(serverId, version))
                    .filteredOn(edgeVersion -> edgeVersion == version)
                    .hasSize(PATH_LENGTH);
        }
    }

    private Components.NodeState readNode(int serverId, String key, long version) {
        return script.client
                .retryCall(
                        () -> script.client.readComponents(serverId, List.of(key), new ReadMode.Pinned(version), 5000))
                .nodes()
                .getFirst();
    }

    private List<Long> listEdgeVersions(int serverId, long version) {
        List<Long> versions = new ArrayList<>();
        ListingStart start = new ListingStart.Node(encodeKey(LIVE_KEY), false, new ReadMode.Pinned(version));
        while (start != null) {
            ListingStart pageStart = start;
            Page<VersionedEdge> page = SwitchTest.<Page<VersionedEdge>>sendCall(
                            script, serverId, (service, callback) -> service.listEdges(pageStart, 100, 5000, callback))
                    .getResult();
            page.items().forEach(edge -> versions.add(edge.version()));
            start = page.nextCursor() == null ? null : new ListingStart.Cursor(page.nextCursor());
        }
        return versions;
    }

    private long countChunkFiles() {
        return script.getServer(0).getDisk().getFileSizes().keySet().stream()
                .filter(path -> path.contains("shared-labels-"))
                .count();
    }
}
