package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ForcedVerificationTest.restartServers;
import static io.stitchgraph.simulation.ForcedVerificationTest.startAndForce;
import static io.stitchgraph.simulation.ForcedVerificationTest.wipeServers;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.OperationTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The salvage of shard 0 has every acknowledged write of its only surviving replica. */
class SalvageTest {
    private static final long TIMEOUT_MILLIS = 5000;
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(60);

    /** The sources of the edges, and the last ban state of each node. */
    record Content(Set<String> sources, Map<String, Boolean> banStates) {}

    private final Content expected = new Content(new HashSet<>(), new HashMap<>());
    private ScriptedCluster script;
    private int gatewayId;

    enum LastWrite {
        EDGES,
        BAN,
        UNBAN
    }

    /** The survivor leads, and loses power at an acknowledgement: its log lacks that outcome, and its labels are older. */
    @CartesianTest
    void returnsWritesWithoutLoggedOutcome(
            @Values(longs = {1, 2, 3}) long seed, @CartesianTest.Enum LastWrite lastWrite) {
        startCluster(seed);
        int survivorId = script.getLeaderId(0);
        writeEdges("old", 2500);
        writeBan("early", true);
        writeBan("lifted", true);
        script.runFor(Duration.ofSeconds(2));
        writeBan("late", true);
        writeBan("lifted", false);
        writeBan("absent", false);
        expected.banStates().remove(script.findKey("absent", 0));
        switch (lastWrite) {
            case EDGES -> writeEdges("last", 3);
            case BAN -> writeBan("last", true);
            case UNBAN -> writeBan("early", false);
        }
        script.getServer(survivorId).losePower();
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
        restartServers(script, script.getReplicaIds(0));
        script.runFor(Duration.ofSeconds(3));
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    @Test
    void hasTheTimesOfBansWhileTheRootServes() {
        startCluster(1);
        writeBan("early", true);
        script.runFor(Duration.ofSeconds(2));
        int survivorId = script.getLeaderId(0);
        script.getServer(survivorId).losePower();
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readChunks(script, gatewayId, 0, ReadMode.FRESH))
                .flatMap(ExportChunk::banTimes)
                .isNotEmpty()
                .doesNotContain(BanNote.NO_TIME);
    }

    @Test
    void omitsEdgeOfRemovalThatTheShardHasLost() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        writeEdges("removed", 1);
        script.runFor(Duration.ofSeconds(2));
        script.getServer(survivorId).losePower();
        runRemoval("r", new RemovalRequest.Nodes(Keys.encodeKeys(List.copyOf(expected.sources())), false));
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH).sources())
                .doesNotContainAnyElementsOf(expected.sources());
    }

    @Test
    void keepsOnlyWhatLostRemovalsHaveSpared() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        writeEdges("kept", 1500);
        writeBan("spared", true);
        Set<String> keptSources = Set.copyOf(expected.sources());
        long rangeVersion = writeEdges("ranged", 1);
        writeBan("erased", true);
        script.runFor(Duration.ofSeconds(2));
        script.getServer(survivorId).losePower();
        runRemoval("range", new RemovalRequest.Versions(rangeVersion, rangeVersion));
        runRemoval("node", new RemovalRequest.Nodes(Keys.encodeKeys(List.of(script.findKey("erased", 0))), false));
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH))
                .isEqualTo(new Content(keptSources, Map.of(script.findKey("spared", 0), true)));
        assertThat(readChunks(script, gatewayId, 0, ReadMode.FRESH))
                .flatMap(ExportChunk::bareNodes)
                .map(node -> new String(node.key(), UTF_8))
                .contains(script.findKey("ranged0", 0))
                .doesNotContain(script.findKey("erased", 0));
    }

    /** The holder's disk has the commit index of its last write only if a later record follows. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void hasWritesOfReplicaThatReturnsAfterPeerResumedWithItsMemory(int writeCount) {
        startCluster(1);
        writeEdges("early", 1);
        script.runFor(Duration.ofSeconds(2));
        int holderId = script.getLeaderId(0);
        List<Integer> followerIds = script.getFollowerIds(0);
        Runnable resume = script.getServer(followerIds.getFirst()).createRollback();
        script.getServer(followerIds.getLast()).crash();
        IntStream.range(0, writeCount).forEach(index -> writeEdges("late" + index + "-", 1));
        script.getServer(holderId).crash();
        resume.run();
        followerIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isNotEqualTo(expected);

        script.cluster.startServer(holderId);
        script.runFor(Duration.ofSeconds(5));
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);

        List.of(followerIds.getFirst(), holderId)
                .forEach(id -> script.getServer(id).crash());
        List.of(followerIds.getFirst(), holderId).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    @Test
    void includesBanWithoutLoggedOutcome() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        writeBan("early", true);
        script.runFor(Duration.ofSeconds(2));
        writeBan("last", true);
        script.getServer(survivorId).losePower();
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readChunks(script, gatewayId, 0, ReadMode.FRESH))
                .flatMap(ExportChunk::banChanges)
                .map(change -> new String(change.node(), UTF_8))
                .containsExactly(script.findKey("early", 0), script.findKey("last", 0));
    }

    /** The root still has the deltas of the ban, which the survivor's log lacks. */
    @Test
    void keepsBanThatFollowedUnbanWithoutLoggedOutcome() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        writeBan("account", true);
        writeBan("account", false);
        script.getServer(survivorId).crash();
        writeBan("account", true);
        loseWrite(survivorId, Duration.ZERO);

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    /** The survivor installs a checkpoint, or takes one, that covers its last outcome. */
    @CartesianTest
    void advisesLastVersionOfCheckpoint(@Values(ints = {1, 2, 3, 4, 5, 6}) int writeCount) {
        startCluster(1);
        int survivorId = script.getFollowerIds(0).getFirst();
        long version = IntStream.range(0, writeCount)
                .mapToLong(index -> writeEdges("old" + index + "-", 300))
                .max()
                .orElseThrow();
        script.runFor(Duration.ofSeconds(5));
        script.getServer(survivorId).crash();
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(script.cluster.describeServers()).contains("export it at version=" + version);
        var export = new ChunkedExport(script.client, gatewayId, 0, new ReadMode.Pinned(version));
        export.waitForLastCall().getResult();
        assertThat(export.getAnswer().edges()).hasSameSizeAs(expected.sources());
        var laterExport = new ChunkedExport(script.client, gatewayId, 0, new ReadMode.Pinned(version + 1));
        assertThat(laterExport.waitForLastCall().describeFailure()).contains("lost acknowledged writes");
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    @Test
    void returnsEdgesOfShardThatLacksOnlyLabels() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        Runnable relabelKey = script.prepareRelabeling(script.findKey("target", 0), 1);
        writeEdges("last", 3);
        script.runFor(Duration.ofMillis(300));
        script.getServer(survivorId).losePower();
        relabelKey.run();
        forceSurvivor(survivorId, Duration.ofSeconds(5));
        script.runFor(Duration.ofSeconds(3));

        assertThat(script.cluster.describeServers()).contains("shard 0 lacks the labels after");
        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    /** The survivor stops after the upload. Without a delay, the root still has the activation, whose chunks are lost. */
    @CartesianTest
    void returnsUploadOfLoadThatFinishedLater(@Values(ints = {0, 3}) int delaySeconds) {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        long loadVersion = finishLoadWithout(survivorId);
        loseWrite(survivorId, Duration.ofSeconds(delaySeconds));

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
        if (delaySeconds > 0) {
            assertThat(readChunks(script, gatewayId, 0, ReadMode.FRESH))
                    .allMatch(chunk -> chunk.findMaxVersion() < loadVersion);
        }
    }

    /** The survivor has two uploads, and the root's table has the record of neither load. */
    @Test
    void returnsOnlyFinishedUploadAfterManyLaterOperations() {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        BulkLoader abandoned = startAbandonedLoad(
                "abandoned", List.of(new History.TextEdge(script.findKey("cancelled", 0), "target", "link")));
        script.runFor(Duration.ofSeconds(1));
        finishLoadWithout(survivorId);
        cancelLoad(abandoned);
        for (int index = 0; index <= OperationTable.MAX_ENDED_COUNT; index++) {
            cancelLoad(startAbandonedLoad("later" + index, List.of()));
        }
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readSalvage(script, gatewayId, 0, ReadMode.FRESH)).isEqualTo(expected);
    }

    /** With a delay, the survivor's log has the outcome, but its labels still lack the node. */
    @CartesianTest
    void returnsBareNodeWithoutLoggedOutcome(@Values(ints = {0, 100}) int delayMillis) {
        startCluster(1);
        int survivorId = script.getLeaderId(0);
        List<byte[]> keys = List.of(script.findKey("bare", 0).getBytes(UTF_8));
        script.client.waitForCall(script.client.<Long>sendCall(
                "writeNodes",
                gatewayId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.writeNodes(keys, TIMEOUT_MILLIS, callback)));
        script.runFor(Duration.ofMillis(delayMillis));
        script.getServer(survivorId).losePower();
        loseWrite(survivorId, Duration.ofSeconds(3));

        assertThat(readChunks(script, gatewayId, 0, ReadMode.FRESH))
                .flatMap(ExportChunk::bareNodes)
                .hasSize(1);
    }

    @Test
    void refusesShardThatAcceptsWrites() {
        startCluster(1);
        assertThat(startSalvage(script, gatewayId, 0, ReadMode.FRESH).describeFailure())
                .contains("INVALID_ARGUMENT", "shard=0 accepts writes");
    }

    private static List<ExportChunk> readChunks(ScriptedCluster script, int gatewayId, int shardId, ReadMode mode) {
        List<ExportChunk> chunks = new ArrayList<>(
                List.of(startSalvage(script, gatewayId, shardId, mode).getResult()));
        while (chunks.getLast().next() != null) {
            ExportChunk.Position next = chunks.getLast().next();
            Call<ExportChunk> call = script.client.sendCall(
                    "continueExport",
                    gatewayId,
                    TIMEOUT_MILLIS,
                    (service, callback) -> service.continueExport(next, TIMEOUT_MILLIS, callback));
            chunks.add(script.client.waitForCall(call).getResult());
        }
        return chunks;
    }

    static Content readSalvage(ScriptedCluster script, int gatewayId, int shardId, ReadMode mode) {
        List<ExportChunk> chunks = readChunks(script, gatewayId, shardId, mode);
        var content = new Content(new HashSet<>(), new HashMap<>());
        chunks.stream()
                .flatMap(chunk -> chunk.edges().stream())
                .forEach(
                        stored -> content.sources().add(new String(stored.edge().source(), UTF_8)));
        chunks.stream()
                .flatMap(chunk -> chunk.banChanges().stream())
                .sorted(Comparator.comparingLong(BanChange::version))
                .forEach(change -> content.banStates().put(new String(change.node(), UTF_8), change.banned()));
        return content;
    }

    private static Call<ExportChunk> startSalvage(ScriptedCluster script, int gatewayId, int shardId, ReadMode mode) {
        return script.client.waitForCall(script.client.sendUncheckedCall(
                "salvage",
                gatewayId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.startSalvage(shardId, mode, TIMEOUT_MILLIS, callback)));
    }

    private void startCluster(long seed) {
        script = new ScriptedCluster(seed, 12, 2);
        gatewayId = script.findServerOutside(0);
    }

    private List<History.TextEdge> createEdges(String prefix, int edgeCount) {
        List<History.TextEdge> edges = IntStream.range(0, edgeCount)
                .mapToObj(index -> new History.TextEdge(script.findKey(prefix + index, 0), "target", "link"))
                .toList();
        edges.forEach(edge -> expected.sources().add(edge.source()));
        return edges;
    }

    private BulkLoader createLoader(String name, List<History.TextEdge> edges, int partCount) {
        var caller = new OperationCaller(script.cluster, script.client, new SplittableRandom(1));
        return new BulkLoader(script.cluster, script.client, caller, name, edges, partCount, 500);
    }

    /** Stops survivorId after the upload, and returns the load's version. */
    private long finishLoadWithout(int survivorId) {
        BulkLoader loader = createLoader("load", createEdges("loaded", 2500), 2);
        loader.startLoad(false);
        script.cluster.waitUntil(
                () -> "the upload has ended",
                LOAD_TIMEOUT,
                () -> loader.findStatus()
                        .filter(status -> status.record().state() == OperationRecord.State.RUNNING)
                        .isPresent());
        script.getServer(survivorId).crash();
        script.cluster.waitUntil(() -> "the load has ended", LOAD_TIMEOUT, loader::isEnded);
        return loader.getVersion();
    }

    private BulkLoader startAbandonedLoad(String name, List<History.TextEdge> edges) {
        BulkLoader loader = createLoader(name, edges, 1);
        loader.startLoad(true);
        script.cluster.waitUntil(
                () -> "the load has begun",
                LOAD_TIMEOUT,
                () -> loader.findStatus().isPresent());
        return loader;
    }

    private void cancelLoad(BulkLoader loader) {
        loader.cancelLoad();
        script.cluster.waitUntil(() -> "the load is cancelled", LOAD_TIMEOUT, loader::isEnded);
    }

    private void runRemoval(String name, RemovalRequest.Selector selector) {
        var request = new RemovalRequest(selector, false, false);
        script.client.<OperationStatus>retryCall(() -> script.client.sendUncheckedCall(
                "removal",
                gatewayId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.getOperations().startRemoval(name, request, TIMEOUT_MILLIS, callback)));
        script.runFor(Duration.ofSeconds(20));
    }

    private long writeEdges(String prefix, int edgeCount) {
        List<History.TextEdge> edges = createEdges(prefix, edgeCount);
        return script.client
                .retryCall(() -> script.client.writeEdges(gatewayId, edges, List.of(), TIMEOUT_MILLIS))
                .stamp()
                .version();
    }

    private void writeBan(String type, boolean banned) {
        String key = script.findKey(type, 0);
        script.client.retryCall(() -> script.client.writeBans(gatewayId, List.of(key), banned, TIMEOUT_MILLIS));
        expected.banStates().put(key, banned);
    }

    /** Writes an edge while survivorId is down, wipes the other replicas after delay, and forces the shard. */
    private void loseWrite(int survivorId, Duration delay) {
        script.writeEdge(gatewayId, script.findKey("lost", 0), "target");
        forceSurvivor(survivorId, delay);
    }

    private void forceSurvivor(int survivorId, Duration delay) {
        List<Integer> replicaIds = script.getReplicaIds(0);
        script.runFor(delay);
        List<Integer> lostIds =
                replicaIds.stream().filter(id -> id != survivorId).toList();
        wipeServers(script, lostIds);
        startAndForce(script, replicaIds, survivorId, lostIds.getFirst());
    }
}
