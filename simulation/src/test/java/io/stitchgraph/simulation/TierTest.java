package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.TIMEOUT;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scripts the life of a label tier on 15 servers, of which 6 are label servers. Each test ends with the oracle. */
class TierTest {
    private static final int SERVER_COUNT = 15;
    private static final int LABEL_SERVER_COUNT = 6;
    private static final String ERASED_KEY = "account:4711081542";

    private final ScriptedRemovals removals = new ScriptedRemovals(1, SERVER_COUNT, SERVER_COUNT, 1 << 14);
    private final ScriptedCluster script = removals.script;
    private final GraphCluster cluster = script.cluster;
    private final RecordingClient client = script.client;

    @Test
    void convertsAClusterWithDataInPlaceAndBack() {
        removals.loadEdges(createStar("loaded:", 300));
        removals.writeEdges(createStar("written:", 100));
        List<List<Integer>> replicaIds = listReplicaIds();

        setLabelServerCount(LABEL_SERVER_COUNT);
        assertThat(script.getCounter("mirror_chunks")).isPositive();
        assertThat(listReplicaIds()).isEqualTo(replicaIds);
        assertReadsStayInTier("loaded:", 301);
        assertReadsStayInTier("written:", 101);

        setLabelServerCount(0);
        script.runFor(Duration.ofSeconds(2));
        assertThat(cluster.getServerIds()).allMatch(id -> listMirrorPaths(id).isEmpty());
        script.recoverAndAudit();
    }

    @Test
    void followsALoadAndARemoval() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        removals.loadEdges(createStar("loaded:", 300));
        assertReadsStayInTier("loaded:", 301);

        removals.waitForResult(removals.startRemoval(Selection.selectNodes(List.of("loaded:"), /* blocks= */ false)));
        assertReadsStayInTier("loaded:", 1);
        script.recoverAndAudit();
    }

    @Test
    void restartsMirrorsFromTheirOwnFiles() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        removals.loadEdges(createStar("loaded:", 300));
        script.runFor(Duration.ofSeconds(2));
        int serverId = getLabelServerIds().getFirst();
        script.getServer(serverId).losePower();
        cluster.startServer(serverId);
        cluster.waitUntilReady();
        TierWorkload.waitForMirrors(cluster);

        assertThat(getStatus(serverId).counters()).containsEntry("mirror_chunks", 0L);
        assertReadsStayInTier("loaded:", 301);
        script.recoverAndAudit();
    }

    @Test
    void refusesOnlyTheKeysOfAShardWithoutAMajority() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        List<Integer> labelIds = getLabelServerIds();
        int deadShardId = IntStream.range(0, SERVER_COUNT)
                .filter(shardId -> script.getReplicaIds(shardId).stream()
                                .filter(labelIds::contains)
                                .count()
                        == 1)
                .findFirst()
                .orElseThrow();
        List<Integer> deadIds = script.getReplicaIds(deadShardId).stream()
                .filter(id -> !labelIds.contains(id))
                .toList();
        int liveShardId = IntStream.range(0, SERVER_COUNT)
                .filter(shardId -> script.getReplicaIds(shardId).stream().noneMatch(deadIds::contains))
                .findFirst()
                .orElseThrow();
        deadIds.forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofSeconds(2));

        for (int serverId : labelIds) {
            assertThat(client.waitForCall(script.sendFreshRead(serverId, script.findKey("dead", deadShardId)))
                            .getErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            Call<Components> write = script.sendEdge(
                    serverId, script.findKey("source", liveShardId), script.findKey("target" + serverId, liveShardId));
            assertThat(client.waitForCall(write).isSuccessful()).as("%s", write).isTrue();
        }
        script.recoverAndAudit();
    }

    @Test
    void servesFromTheReplicasWhileAllOtherLabelServersAreCutOff() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        removals.writeEdges(createStar("written:", 100));
        List<Integer> labelIds = getLabelServerIds();
        int serverId = labelIds.getFirst();
        cluster.getNetwork()
                .setFilter((senderId, receiverId, _) -> senderId != serverId || !labelIds.contains(receiverId));

        for (int leaf = 0; leaf < 100; leaf++) {
            Call<Components> read = client.waitForCall(script.sendFreshRead(serverId, "written:" + leaf));
            assertThat(read.getResult().nodes().getFirst().size()).isEqualTo(101);
        }
        cluster.getNetwork().setFilter((_, _, _) -> true);
        script.recoverAndAudit();
    }

    @Test
    void replacesALabelServerThatStaysSlow() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        removals.writeEdges(createStar("written:", 100));
        List<Integer> oldIds = getLabelServerIds();
        int slowId = oldIds.getLast();
        cluster.getNetwork().setServerDelay(slowId, Duration.ofMillis(20));

        // Servers measure their round trips only while there are checks.
        for (int step = 0; step < 1800 && getLabelServerIds().contains(slowId); step++) {
            var _ = script.sendFreshRead(oldIds.getFirst(), "written:");
            script.runFor(Duration.ofMillis(50));
        }
        assertThat(getLabelServerIds())
                .hasSize(LABEL_SERVER_COUNT)
                .doesNotContain(slowId)
                .containsAll(oldIds.subList(0, LABEL_SERVER_COUNT - 1));
        cluster.getNetwork().setServerDelay(slowId, Duration.ZERO);
        script.runFor(Duration.ofSeconds(1));
        assertReadsStayInTier("written:", 101);
        script.recoverAndAudit();
    }

    @Test
    void keepsALabelServerAcrossARestartAndReplacesADeadOne() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        List<Integer> oldIds = getLabelServerIds();
        int serverId = oldIds.getLast();
        script.getServer(serverId).crash();
        script.runFor(Duration.ofSeconds(30));
        assertThat(getLabelServerIds()).isEqualTo(oldIds);

        cluster.waitUntil(
                "the server is replaced", TIMEOUT, () -> !getLabelServerIds().contains(serverId));
        assertThat(getLabelServerIds()).hasSize(LABEL_SERVER_COUNT);
        script.recoverAndAudit();
    }

    @Test
    void replacesARemovedLabelServer() {
        setLabelServerCount(LABEL_SERVER_COUNT);
        removals.loadEdges(createStar("loaded:", 300));
        int serverId = getLabelServerIds().getLast();
        script.addServer(SERVER_COUNT);
        client.retryCall(() -> client.changePlacement(0, new PlacementChange.RemoveServer(serverId)));
        cluster.waitUntil(
                "the server has left",
                TIMEOUT,
                () -> getStatus(0).servers().stream().noneMatch(server -> server.id() == serverId));
        cluster.retireServer(serverId);
        cluster.waitUntilReady();

        assertThat(getLabelServerIds()).hasSize(LABEL_SERVER_COUNT).doesNotContain(serverId);
        assertReadsStayInTier("loaded:", 301);
        script.recoverAndAudit();
    }

    @Test
    void leavesNoTraceOfAnErasedKeyInAMirror() {
        setLabelServerCount(3);
        removals.loadEdges(createStar(ERASED_KEY.substring(0, ERASED_KEY.length() - 2), 100));
        removals.writeBan(ERASED_KEY, true);
        script.runFor(Duration.ofSeconds(5));
        assertThat(listErasedKeyPaths()).anyMatch(path -> path.startsWith("mirrors/"));

        long version = removals.waitForResult(
                        removals.startRemoval(Selection.selectNodes(List.of(ERASED_KEY), /* blocks= */ true)))
                .version();
        var retainer = new Retainer(cluster, client, new SplittableRandom(1), "retention", version, () -> true);
        cluster.waitUntil(() -> retainer + " is done", TIMEOUT, retainer::isDone);
        assertThat(listErasedKeyPaths()).isEmpty();

        // These mirrors start from the base, because no replica has the earlier deltas.
        setLabelServerCount(LABEL_SERVER_COUNT);
        assertThat(script.readNode(getLabelServerIds().getLast(), "account:471108151")
                        .size())
                .isEqualTo(100);
        script.recoverAndAudit();
    }

    @Test
    void deletesMirrorsInsteadOfRefusingWrites() {
        setLabelServerCount(3);
        removals.writeEdges(createStar("written:", 300));
        script.runFor(Duration.ofSeconds(2));
        int serverId = getLabelServerIds().getFirst();
        long replicaBytes = getGauge(serverId, "label_index_bytes") + getGauge(serverId, "edge_index_bytes");
        // Edges are refused from 90% of the limit, so this leaves the mirrors half of what they have.
        long limitBytes = (replicaBytes + getGauge(serverId, "mirror_bytes") / 2) * 10 / 9;
        script.getServer(serverId).getMemory().setMaxIndexBytes(limitBytes);
        script.runFor(Duration.ofSeconds(10));

        assertThat(getGauge(serverId, "mirrors_not_ready")).isPositive();
        assertThat(getGauge(serverId, "mirrors_ready")).isPositive();
        assertThat(getStatus(serverId).writeRefusal()).isNull();
        assertThat(script.readNode(serverId, "written:7").size()).isEqualTo(301);

        script.getServer(serverId).getMemory().setMaxIndexBytes(4 * limitBytes);
        assertReadsStayInTier("written:", 301);
        script.recoverAndAudit();
    }

    @Test
    void refusesMoreLabelServersThanServers() {
        Call<Long> call = client.waitForCall(client.<Long>sendUncheckedCall(
                "setTiers",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.changePlacement(
                        new PlacementChange.SetLabelServerCount(SERVER_COUNT + 1), DEFAULT_TIMEOUT_MILLIS, callback)));

        assertThat(call.getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(call.getErrorMessage()).isEqualTo("labelServerCount=16 exceeds the cluster's 15 servers");
    }

    private void setLabelServerCount(int count) {
        client.retryCall(() -> client.changePlacement(0, new PlacementChange.SetLabelServerCount(count)));
        cluster.waitUntil(
                "every server knows of " + count + " label servers",
                TIMEOUT,
                () -> cluster.getStatuses().stream()
                        .allMatch(status -> status.labelServerIds().size() == count));
        TierWorkload.waitForMirrors(cluster);
    }

    /** Reads the first leaves of a star on each label server, and expects that mirrors answer and no lookup needs a second attempt. */
    private void assertReadsStayInTier(String hub, long expectedSize) {
        TierWorkload.waitForMirrors(cluster);
        // A gateway prefers the replica that last answered for a second.
        script.runFor(Duration.ofSeconds(2));
        long mirrorCount = script.getCounter("mirror_lookups");
        long hedgeCount = script.getCounter("hedged_lookups");
        List<Integer> labelIds = getLabelServerIds();
        for (int serverId : labelIds) {
            for (int leaf = 0; leaf < 30; leaf++) {
                assertThat(script.readNode(serverId, hub + leaf).size()).isEqualTo(expectedSize);
            }
        }
        assertThat(script.getCounter("mirror_lookups") - mirrorCount).isGreaterThan(10L * labelIds.size());
        assertThat(script.getCounter("hedged_lookups")).isEqualTo(hedgeCount);
    }

    private ServerStatus getStatus(int serverId) {
        return cluster.findStatus(serverId).orElseThrow();
    }

    private long getGauge(int serverId, String name) {
        return requireNonNull(getStatus(serverId).gauges().get(name));
    }

    private List<Integer> getLabelServerIds() {
        return cluster.getStatuses().getFirst().labelServerIds();
    }

    private List<List<Integer>> listReplicaIds() {
        return IntStream.range(0, SERVER_COUNT).mapToObj(script::getReplicaIds).toList();
    }

    private List<String> listMirrorPaths(int serverId) {
        return new DiskEditor(script.getServer(serverId).getDisk()).listPaths("mirrors/.*|scratch/mirror-.*");
    }

    private List<String> listErasedKeyPaths() {
        return cluster.getServerIds().stream()
                .flatMap(id -> KeyFinder.findPaths(script.getServer(id).getDisk(), ERASED_KEY).stream())
                .toList();
    }
}
