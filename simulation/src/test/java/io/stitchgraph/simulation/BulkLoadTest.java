package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Components.NodeState;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class BulkLoadTest {
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(60);

    private ScriptedCluster scripted = new ScriptedCluster(7, 5, 6, 25, 256);
    private final List<Call<Components>> backgroundWrites = new ArrayList<>();
    private int loadCount;
    private boolean isWriting;

    @Test
    void givesPartitionOfOrdinaryWrites() {
        List<TextEdge> edges = drawEdges(1, 1_000, 1_600);
        var ordinary = new ScriptedCluster(8, 3, 4);
        ordinary.client.retryCall(() -> ordinary.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));

        writeEdges(edges.subList(0, 300));
        loadEdges(edges.subList(200, 700));
        loadEdges(edges.subList(700, 1_000));

        assertThat(readPartition(scripted, edges)).hasSizeGreaterThan(50).isEqualTo(readPartition(ordinary, edges));
        scripted.recoverAndAudit();
    }

    /** The hub's shard receives most entries, so the other workers wait for it. */
    @Test
    void storesReverseEntriesOnEveryReplicaDespiteCrashDuringLabeling() {
        List<TextEdge> edges = new ArrayList<>(drawEdges(1, 500, 100));
        IntStream.range(0, 3_000).forEach(index -> edges.add(createEdge("leaf:" + "x".repeat(200) + index, "hub:0")));
        edges.add(createEdge("hub:0", "hub:0"));
        BulkLoader loader = startLoad(edges);
        int hubLeaderId = scripted.getLeaderId(scripted.cluster.getShardId("hub:0"));
        scripted.cluster.waitUntil(
                "a load is labeling",
                LOAD_TIMEOUT,
                () -> scripted.cluster.getServerIds().stream()
                        .anyMatch(id -> scripted.cluster
                                .getIncarnation(id)
                                .listActivities()
                                .contains("labeling")));
        scripted.runFor(Duration.ofMillis(5));
        scripted.getServer(hubLeaderId).crash();
        scripted.cluster.startServer(hubLeaderId);

        OperationRecord load = waitForEnd(loader);
        scripted.cluster.waitUntilReady();
        scripted.runFor(Duration.ofSeconds(2));

        assertThat(load.attempt().number()).isGreaterThan(1);
        long version = load.result().version();
        for (String key : Stream.concat(
                        Stream.of("hub:0"), edges.stream().limit(50).map(TextEdge::target))
                .toList()) {
            long expectedDegree = edges.stream()
                    .filter(edge -> edge.source().equals(key) || edge.target().equals(key))
                    .distinct()
                    .count();
            assertThat(countEdgesOnEachReplica(key, version))
                    .containsExactly(expectedDegree, expectedDegree, expectedDegree);
            assertThat(countEdgesOnEachReplica(key, version - 1)).containsExactly(0L, 0L, 0L);
        }
    }

    /** Small heaps make small calls, so the crash finds acknowledged, pending and unsent entries in each worker. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void skipsAcknowledgedReverseEntriesInNextAttempt(int crashedId) {
        scripted.cluster
                .getServerIds()
                .forEach(id -> scripted.getServer(id).getMemory().setMaxHeapBytes(1 << 20));
        List<TextEdge> edges = createChain("loaded:" + "x".repeat(100), 3_000);
        // The end of a reverse entry: the number in its second key, and its type.
        Pattern entryPattern = Pattern.compile("(?s):(\\d+).\\xFFlink");
        Set<String> sentEntries = new HashSet<>();
        scripted.cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            // The restarted server's replicas fetch earlier entries.
            if (senderId != crashedId && receiverId != crashedId) {
                entryPattern
                        .matcher(new String(frame, ISO_8859_1))
                        .results()
                        .forEach(match -> sentEntries.add(match.group(1)));
            }
            return true;
        });
        BulkLoader loader = startLoad(edges);
        scripted.cluster.waitUntil("1,500 reverse entries are sent", LOAD_TIMEOUT, () -> sentEntries.size() >= 1_500);
        scripted.getServer(crashedId).crash();
        scripted.cluster.startServer(crashedId);
        Set<String> earlierEntries = Set.copyOf(sentEntries);
        sentEntries.clear();

        OperationRecord load = waitForEnd(loader);
        assertThat(load.attempt().number()).isGreaterThan(1);
        sentEntries.retainAll(earlierEntries);
        assertThat(sentEntries.size()).as("repeated entries").isLessThan(earlierEntries.size() * 2 / 3);
        scripted.cluster.waitUntilReady();
        scripted.runFor(Duration.ofSeconds(2));
        for (TextEdge edge : edges.subList(0, edges.size() - 1)) {
            assertThat(countEdgesOnEachReplica(edge.target(), load.result().version()))
                    .containsExactly(2L, 2L, 2L);
        }
    }

    /** Each worker has several windows of entries for the stalled shard, and they fit its share of the heap. */
    @Test
    void sendsReverseEntriesToOtherShardsWhileOneIsStalled() {
        scripted.cluster
                .getServerIds()
                .forEach(id -> scripted.getServer(id).getMemory().setMaxHeapBytes(4 << 20));
        String type = "loaded:" + "x".repeat(100);
        List<TextEdge> edges = createChain(type, 4_000);
        int stalledShardId = 0;
        int stalledLeaderId = scripted.getLeaderId(stalledShardId);
        Set<String> sentTargets = new HashSet<>();
        scripted.cluster.getNetwork().setFilter((_, _, frame) -> {
            List<String> targets = listReverseEntryTargets(type, frame);
            sentTargets.addAll(targets);
            return targets.stream().noneMatch(key -> scripted.cluster.getShardId(key) == stalledShardId);
        });
        BulkLoader loader = startLoad(edges);
        scripted.runFor(Duration.ofSeconds(5));

        assertThat(loader.isEnded()).isFalse();
        // A lost frame may also have had calls for the other shards of its receiver.
        assertThat(edges.stream()
                        .map(TextEdge::target)
                        .filter(key -> !scripted.getReplicaIds(scripted.cluster.getShardId(key))
                                .contains(stalledLeaderId)))
                .hasSizeGreaterThan(500)
                .allMatch(sentTargets::contains);
        scripted.cluster.getNetwork().setFilter((_, _, _) -> true);
        assertThat(waitForEnd(loader).state()).isEqualTo(OperationRecord.State.DONE);
        scripted.recoverAndAudit();
    }

    /** The followers of one shard do not receive its reverse entries for several retry intervals. */
    @Test
    void probesForOverdueReverseEntriesWithoutRepeatingThem() {
        String type = "loaded:" + "x".repeat(100);
        int leaderId = scripted.getLeaderId(0);
        List<String> deliveredTargets = new ArrayList<>();
        scripted.cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            List<String> targets = listReverseEntryTargets(type, frame).stream()
                    .filter(key -> scripted.cluster.getShardId(key) == 0)
                    .toList();
            if (receiverId == leaderId) {
                deliveredTargets.addAll(targets);
            }
            return targets.isEmpty() || senderId != leaderId;
        });
        BulkLoader loader = startLoad(createChain(type, 600));
        scripted.cluster.waitUntil("reverse entries arrive", LOAD_TIMEOUT, () -> !deliveredTargets.isEmpty());
        scripted.runFor(Duration.ofMillis(500));

        assertThat(loader.isEnded()).isFalse();
        assertThat(deliveredTargets).hasSizeGreaterThan(50).doesNotHaveDuplicates();
        scripted.cluster.getNetwork().setFilter((_, _, _) -> true);
        assertThat(waitForEnd(loader).state()).isEqualTo(OperationRecord.State.DONE);
    }

    /** The servers include the coordinator and the root's leader. The lost frames keep the attempt labeling. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void keepsOldAttemptDuringNetworkStall(int stalledId) {
        scripted.cluster.getNetwork().setFilter((_, _, frame) -> !new String(frame, ISO_8859_1).contains("\u00FFlink"));
        BulkLoader loader = startLoad(createChain("loaded", 2_000));
        scripted.runFor(Duration.ofSeconds(80));
        assertThat(loader.findStatus().orElseThrow().progress().phase()).isEqualTo("labeling");
        scripted.cluster.getNetwork().isolateServer(stalledId);
        scripted.cluster.getNetwork().setFilter((_, _, _) -> true);
        scripted.runFor(Duration.ofSeconds(18));
        scripted.cluster.getNetwork().healPartitions();

        OperationRecord load = waitForEnd(loader);

        assertThat(load.state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(load.attempt().number()).as(load.error()).isEqualTo(1);
        assertThat(scripted.readNode(0, "loaded:0").size()).isEqualTo(2_000);
        scripted.recoverAndAudit();
    }

    private List<Long> countEdgesOnEachReplica(String key, long version) {
        int shardId = scripted.cluster.getShardId(key);
        List<Long> degrees = new ArrayList<>();
        scripted.getReplicaIds(shardId)
                .forEach(serverId -> scripted.getReplica(serverId, shardId)
                        .findEdgeStore()
                        .countEdges(Keys.encodeKey(key), version, degrees::add));
        scripted.runFor(Duration.ofMillis(100));
        return degrees;
    }

    @Test
    void keepsIdsOfUntouchedAndLargestComponents() {
        writeEdges(Stream.of(createChain("large", 20), createChain("small", 5), createChain("untouched", 3))
                .flatMap(List::stream)
                .toList());
        scripted.client.retryCall(() -> scripted.client.writeBans(0, List.of("small:1"), true, DEFAULT_TIMEOUT_MILLIS));
        NodeState large = scripted.readNode(0, "large:0");
        NodeState untouched = scripted.readNode(0, "untouched:0");
        List<TextEdge> edges = new ArrayList<>(createChain("loaded", 100));
        edges.addAll(List.of(createEdge("loaded:0", "small:0"), createEdge("large:3", "loaded:99")));

        long version = loadEdges(edges);

        NodeState merged = scripted.readNode(1, "loaded:50");
        assertThat(merged.componentId()).isEqualTo(large.componentId());
        assertThat(merged.size()).isEqualTo(125);
        assertThat(merged.bannedCount()).isEqualTo(1);
        assertThat(scripted.readNode(2, "untouched:0").componentId()).isEqualTo(untouched.componentId());
        assertThat(readNodes(scripted, List.of("loaded:50", "small:0"), new ReadMode.Pinned(version - 1)))
                .extracting(NodeState::size)
                .containsExactly(0L, 5L);
        scripted.recoverAndAudit();
    }

    @Test
    void listsUnrankedComponentsAfterLoadHasMergedAllRankedOnes() {
        writeEdges(IntStream.range(0, 140)
                .mapToObj(index -> createChain("ring" + index, index < 130 ? 5 : 4))
                .flatMap(List::stream)
                .toList());
        List<TextEdge> edges = new ArrayList<>(createChain("loaded", 3));
        IntStream.range(1, 130).forEach(index -> edges.add(createEdge("ring0:0", "ring" + index + ":0")));
        loadEdges(edges);

        for (int leaderCount = 0; leaderCount < 2; leaderCount++) {
            scripted.runFor(Duration.ofSeconds(5));
            assertThat(scripted.cluster.getStatuses().getFirst().graph().largestComponents().stream()
                            .map(component -> component.size()))
                    .containsExactly(650L, 4L, 4L, 4L, 4L, 4L, 4L, 4L, 4L, 4L);
            int leaderId = scripted.getLeaderId(ScriptedCluster.ROOT);
            scripted.getServer(leaderId).crash();
            scripted.cluster.startServer(leaderId);
        }
    }

    @Test
    void endsBesideFullServersThatLeadDifferentShards() {
        scripted = new ScriptedCluster(1, 12, 2, 25, 256);
        List.of(scripted.getLeaderId(0), scripted.getLeaderId(1))
                .forEach(id -> scripted.getServer(id).getDisk().setFreeBytes(0));
        scripted.runFor(Duration.ofSeconds(6));

        OperationRecord load = waitForEnd(startLoad(createChain("loaded", 100)));

        assertThat(load.error()).contains("does not fit the disk of server");
        assertThat(scripted.readNode(11, "loaded:0").size()).isZero();
        scripted.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void finishesBesideDiskThatStallsAfterStart(int stalledId) {
        BulkLoader loader = startLoadAndWaitForLabeling();
        scripted.getServer(stalledId).getDisk().setLatencyFactor(10_000_000);

        OperationRecord load = waitForEnd(loader);

        assertThat(load.state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(load.attempt().number()).isEqualTo(2);
        assertThat(scripted.readNode((stalledId + 1) % 5, "loaded:0").size()).isEqualTo(2_000);
        scripted.getServer(stalledId).losePower();
        scripted.recoverAndAudit();
    }

    /** The load has so many chunks that it awaits them, for up to 10 s on a slow replica. */
    @Test
    void awaitsNoChunksOnStalledReplica() {
        scripted = new ScriptedCluster(7, 3, 1, 25, 256);
        scripted.getServer(1).getDisk().blockSyncs();
        writeEdges(createChain("written", 2));
        scripted.runFor(Duration.ofSeconds(12));
        long startNanos = scripted.cluster.getScheduler().getNanoTime();

        loadEdges(createChain("loaded:" + "x".repeat(100), 30_000));

        assertThat(Duration.ofNanos(scripted.cluster.getScheduler().getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void blocksRestartsOnlyWhileLoadIsLabeled() {
        BulkLoader loader = startLoadAndWaitForLabeling();
        assertThat(scripted.cluster.getStatuses())
                .allSatisfy(status -> assertThat(status.restartBlocker()).contains("is being labeled"));
        scripted.cluster.waitUntil(
                "every server is restartable",
                LOAD_TIMEOUT,
                () -> scripted.cluster.getStatuses().stream().allMatch(status -> status.restartBlocker() == null));
        scripted.runFor(Duration.ofSeconds(1));
        assertThat(loader.findStatus().orElseThrow().record().state()).isEqualTo(OperationRecord.State.DONE);
    }

    @Test
    void keepsAttemptDuringShortStall() {
        BulkLoader loader = startLoadAndWaitForLabeling();
        scripted.getServer(1).getDisk().setLatencyFactor(10_000_000);
        scripted.runFor(Duration.ofSeconds(20));

        assertThat(scripted.cluster.getStatuses().get(1).gauges()).containsEntry("disk_stalled", 1L);
        assertThat(loader.findStatus().orElseThrow().record().attempt().number())
                .isEqualTo(1);
    }

    /** Slow disks make the phase last until the loader polls its progress. */
    private BulkLoader startLoadAndWaitForLabeling() {
        scripted.cluster
                .getServerIds()
                .forEach(id -> scripted.getServer(id).getDisk().setLatencyFactor(30));
        BulkLoader loader = startLoad(createChain("loaded", 2_000));
        scripted.cluster.waitUntil(
                "the load is labeling",
                LOAD_TIMEOUT,
                () -> loader.findStatus()
                        .filter(status -> status.progress().phase().equals("labeling"))
                        .isPresent());
        scripted.cluster
                .getServerIds()
                .forEach(id -> scripted.getServer(id).getDisk().clearFaults());
        return loader;
    }

    @Test
    void changesNothingWithSameInputTwice() {
        List<TextEdge> edges = drawEdges(2, 300, 500);
        loadEdges(edges);
        List<NodeState> before = readNodes(scripted, listKeys(edges), ReadMode.FRESH);

        BulkLoader loader = startLoad(edges);

        assertThat(requireNonNull(waitForEnd(loader).result()).counts()).containsEntry("newNodeCount", 0L);
        assertThat(readNodes(scripted, listKeys(edges), ReadMode.FRESH))
                .usingRecursiveComparison()
                .isEqualTo(before);
        scripted.recoverAndAudit();
    }

    /** The two components overtake each other with each write, so the rounds keep changing the survivor. */
    @Test
    void followsSurvivorThatChangesBetweenRounds() {
        for (int index = 0; index < 6; index++) {
            String suffix = "-" + index;
            writeInBackground(
                    step -> List.of(
                            createEdge((step % 2 == 0 ? "first" : "second") + suffix, "a:" + step + suffix),
                            createEdge((step % 2 == 0 ? "first" : "second") + suffix, "b:" + step + suffix)),
                    Duration.ofMillis(3 + index));
            loadEdges(List.of(
                    createEdge("first" + suffix, "via" + suffix), createEdge("via" + suffix, "second" + suffix)));
            stopWrites();
        }
        scripted.recoverAndAudit();
    }

    @Test
    void voidsHiddenNodesThatWritesCreateFirst() {
        writeInBackground(step -> List.of(createEdge("pair:" + 2 * step, "live:" + step % 7)), Duration.ofMillis(1));

        OperationRecord record = waitForEnd(startLoad(IntStream.range(0, 1_000)
                .mapToObj(index -> createEdge("pair:" + 2 * index, "pair:" + (2 * index + 1)))
                .toList()));

        stopWrites();
        assertThat(requireNonNull(record.result()).counts().get("newNodeCount")).isBetween(1_001L, 1_999L);
        scripted.recoverAndAudit();
    }

    @Test
    void followsComponentsThatWritesAbsorb() {
        writeEdges(createChain("large", 5));
        writeEdges(IntStream.range(0, 400)
                .mapToObj(index -> createEdge("left:" + index, "right:" + index))
                .toList());
        writeInBackground(step -> List.of(createEdge("right:" + step, "large:0")), Duration.ofMillis(1));

        loadEdges(IntStream.range(0, 400)
                .mapToObj(index -> createEdge("left:" + index, "loaded:" + index))
                .toList());

        stopWrites();
        scripted.recoverAndAudit();
    }

    /** Each replica has more links than one step of the activation applies, so a server's replicas take turns. */
    @Test
    void activatesManyLinksOnEveryReplicaWhileWritesContinue() {
        scripted = new ScriptedCluster(7, 5, 2, 25, 256);
        int pairCount = 7_000;
        loadEdges(IntStream.range(0, pairCount)
                .mapToObj(index -> createEdge("left:" + index, "right:" + index))
                .toList());
        writeInBackground(step -> List.of(createEdge("left:" + step, "live:" + step)), Duration.ofMillis(20));
        loadEdges(IntStream.range(1, pairCount)
                .filter(index -> index % 100 != 0)
                .mapToObj(index -> createEdge("right:" + (index - 1), "left:" + index))
                .toList());
        stopWrites();

        assertThat(backgroundWrites).allMatch(Call::isSuccessful);
        scripted.recoverAndAudit();
    }

    @Test
    void mergesAcrossMoreShardsThanOneWordHasBits() {
        scripted = new ScriptedCluster(7, 5, 70, 25, 256);
        writeEdges(drawEdges(5, 300, 600));
        writeInBackground(step -> List.of(createEdge("node:" + step, "live:" + step)), Duration.ofMillis(5));
        loadEdges(drawEdges(6, 400, 1_000));
        stopWrites();
        scripted.recoverAndAudit();
    }

    /** The delays cover every phase, and the servers include the coordinator and the root's leader. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void finishesAfterCrashAtAnyTime(int serverId) {
        long retryCount = 0;
        for (int delayMillis = serverId * 3; delayMillis < 180; delayMillis += 15) {
            BulkLoader loader = startLoad(drawEdges(delayMillis, 60, 2_000));
            scripted.runFor(Duration.ofMillis(delayMillis));
            scripted.getServer(serverId).crash();
            scripted.runFor(Duration.ofMillis(200));
            scripted.cluster.startServer(serverId);
            OperationRecord record = waitForEnd(loader);
            assertThat(record.state()).isEqualTo(OperationRecord.State.DONE);
            retryCount += record.attempt().number() - 1;
            scripted.cluster.waitUntilReady();
        }
        assertThat(retryCount).isPositive();
        scripted.recoverAndAudit();
    }

    /** With these delays an attempt takes longer than the interval between two crashes. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "each attempt labels the load from its beginning")
    void finishesWhileServersRestartInTurn() {
        BulkLoader loader = startLoad(createChain("loaded", 1_000));
        List<Integer> serverIds = scripted.cluster.getServerIds();
        serverIds.forEach(sourceId -> serverIds.forEach(
                targetId -> scripted.cluster.getNetwork().setLinkDelay(sourceId, targetId, Duration.ofMillis(50))));
        for (int round = 0; round < 40; round++) {
            scripted.runFor(Duration.ofSeconds(3));
            scripted.getServer(round % 5).crash();
            scripted.cluster.startServer(round % 5);
        }
        assertThat(loader.findStatus().orElseThrow().record().state()).isEqualTo(OperationRecord.State.DONE);
    }

    @Test
    void finishesAfterPowerLossOfEveryServerAtAnyTime() {
        Set<Boolean> wereLabeling = new HashSet<>();
        for (int delayMillis = 10; delayMillis < 180; delayMillis += 10) {
            BulkLoader loader = startLoad(drawEdges(delayMillis, 60, 2_000));
            scripted.runFor(Duration.ofMillis(delayMillis));
            scripted.cluster.getServerIds().forEach(id -> scripted.getServer(id).losePower());
            scripted.cluster.getServerIds().forEach(scripted.cluster::startServer);

            OperationRecord record = waitForEnd(loader);
            assertThat(record.state()).as(record.error()).isEqualTo(OperationRecord.State.DONE);
            if (record.recoveryRevision() > 0) {
                wereLabeling.add(record.attempt().number() > 1);
            }
            scripted.cluster.waitUntilReady();
        }
        assertThat(wereLabeling).containsExactlyInAnyOrder(false, true);
        scripted.recoverAndAudit();
    }

    @Test
    void delaysWritesByLessThanGoalAtSwitch() {
        writeInBackground(step -> List.of(createEdge("node:" + step, "live:" + step)), Duration.ofMillis(2));
        loadEdges(drawEdges(3, 2_000, 2_000));
        stopWrites();

        assertThat(getLongestWrite()).isLessThan(Duration.ofMillis(200));
        assertThat(scripted.getCounter("aborted_switches")).isZero();
        scripted.recoverAndAudit();
    }

    @Test
    void abortsPauseThatSlowServerOutlasts() {
        writeInBackground(step -> List.of(createEdge("node:" + step, "live:" + step)), Duration.ofMillis(20));
        // A pause allows for the measured rounds, so the servers become slow only at its start.
        scripted.cluster.getNetwork().setFilter((_, _, frame) -> {
            if (ScriptedRemovals.containsMessage(
                    frame,
                    message -> message instanceof CallRequest call
                            && call.groupRequest() instanceof StageRequest.Pause pause
                            && pause.timeoutMillis() > 0)) {
                scripted.cluster
                        .getServerIds()
                        .forEach(id -> scripted.cluster.getNetwork().setServerDelay(id, Duration.ofMillis(10)));
            }
            return true;
        });
        loadEdges(drawEdges(4, 500, 500));
        stopWrites();

        assertThat(scripted.getCounter("aborted_switches")).isPositive();
        assertThat(backgroundWrites).allMatch(Call::isSuccessful);
        scripted.recoverAndAudit();
    }

    @Test
    void leavesNothingOfCancelledLoad() {
        for (int delayMillis = 10; delayMillis < 200; delayMillis += 10) {
            String prefix = "load" + delayMillis;
            BulkLoader loader = startLoad(createChain(prefix, 30));
            scripted.runFor(Duration.ofMillis(delayMillis));
            loader.cancelLoad();
            boolean isDone = waitForEnd(loader).state() == OperationRecord.State.DONE;
            assertThat(scripted.readNode(0, prefix + ":1").size()).isEqualTo(isDone ? 30 : 0);
            scripted.writeEdge(1, prefix + ":2", prefix + ":3");
            assertThat(scripted.readNode(2, prefix + ":2").size()).isEqualTo(isDone ? 30 : 2);
        }
        assertThat(scripted.readNode(0, "load10:1").size()).isZero();
        scripted.recoverAndAudit();
    }

    /** Each worker's buffers are so small that its nodes and its links take many appends. */
    @Test
    void mergesAndAuditsThroughTheSmallestBuffers() {
        scripted = new ScriptedCluster(7, 3, 4, 25, 256);
        List<TextEdge> pairs = IntStream.range(0, 2_000)
                .mapToObj(index -> createEdge("node:" + 2 * index, "node:" + (2 * index + 1)))
                .toList();
        scripted.cluster
                .getServerIds()
                .forEach(id -> scripted.getServer(id).getMemory().setMaxHeapBytes(256 << 10));
        loadEdges(pairs);
        loadEdges(createChain("node", 4_000));

        assertThat(scripted.readNode(0, "node:0").size()).isEqualTo(4_000);
        scripted.recoverAndAudit();
    }

    /** The existing nodes hide the load's size from the upload's estimate, and one shard has only one worker. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void failsBeforeItsReservationIfAnyServerLacksMemory(int serverId) {
        scripted = new ScriptedCluster(7, 3, 1, 25, 256);
        loadEdges(createChain("old", 6_000));
        long indexBytes = readIndexBytes(serverId);
        scripted.getServer(serverId).getMemory().setMaxIndexBytes((indexBytes + (64 << 10)) * 10 / 9);
        scripted.runFor(Duration.ofSeconds(3));

        assertThat(waitForEnd(startLoad(createChain("new", 4_000))).error()).containsPattern("memory");
        scripted.runFor(Duration.ofSeconds(3));
        assertThat(readIndexBytes(serverId)).isEqualTo(indexBytes);
        scripted.writeEdge(0, "old:0", "card:1");
    }

    private long readIndexBytes(int serverId) {
        scripted.runFor(Duration.ofSeconds(1));
        return requireNonNull(
                scripted.cluster.getStatuses().get(serverId).gauges().get("label_index_bytes"));
    }

    /** Returns the targets of the edges of {@link #createChain} whose reverse entries are in frame. */
    private static List<String> listReverseEntryTargets(String type, byte[] frame) {
        return Pattern.compile("(?s):(\\d+).\\xFFlink")
                .matcher(new String(frame, ISO_8859_1))
                .results()
                .map(match -> type + ":" + (Integer.parseInt(match.group(1)) + 1))
                .toList();
    }

    private BulkLoader startLoad(List<TextEdge> edges) {
        var caller = new OperationCaller(scripted.cluster, scripted.client, new SplittableRandom(loadCount));
        var loader = new BulkLoader(scripted.cluster, scripted.client, caller, "load" + loadCount++, edges, 2, 500);
        loader.startLoad(false);
        return loader;
    }

    private OperationRecord waitForEnd(BulkLoader loader) {
        scripted.cluster.waitUntil(() -> loader.findStatus() + " has ended", LOAD_TIMEOUT, loader::isEnded);
        return loader.findStatus().orElseThrow().record();
    }

    /** Returns the load's version. */
    private long loadEdges(List<TextEdge> edges) {
        BulkLoader loader = startLoad(edges);
        waitForEnd(loader);
        return loader.getVersion();
    }

    private void writeEdges(List<TextEdge> edges) {
        scripted.client.retryCall(() -> scripted.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
    }

    private void writeInBackground(IntFunction<List<TextEdge>> createEdges, Duration interval) {
        isWriting = true;
        sendWrite(createEdges, interval, 0);
    }

    private void sendWrite(IntFunction<List<TextEdge>> createEdges, Duration interval, int step) {
        if (isWriting) {
            backgroundWrites.add(
                    scripted.client.writeEdges(step % 5, createEdges.apply(step), List.of(), DEFAULT_TIMEOUT_MILLIS));
            scripted.cluster
                    .getScheduler()
                    .schedule(interval.toNanos(), () -> sendWrite(createEdges, interval, step + 1));
        }
    }

    private void stopWrites() {
        isWriting = false;
        scripted.runFor(Duration.ofMillis(50));
        scripted.client.waitForAllCalls();
    }

    private Duration getLongestWrite() {
        return Duration.ofNanos(backgroundWrites.stream()
                .mapToLong(call -> call.getEndNanos() - call.getStartNanos())
                .max()
                .orElseThrow());
    }

    private static Set<Set<String>> readPartition(ScriptedCluster target, List<TextEdge> edges) {
        return Set.copyOf(readNodes(target, listKeys(edges), ReadMode.FRESH).stream()
                .collect(groupingBy(
                        node -> requireNonNull(node.componentId()),
                        mapping(node -> Keys.decodeKey(node.key()), toSet())))
                .values());
    }

    private static List<NodeState> readNodes(ScriptedCluster target, List<String> keys, ReadMode mode) {
        return target.client
                .retryCall(() -> target.client.readComponents(0, keys, mode, DEFAULT_TIMEOUT_MILLIS))
                .nodes();
    }

    private static List<String> listKeys(List<TextEdge> edges) {
        return edges.stream()
                .flatMap(edge -> Stream.of(edge.source(), edge.target()))
                .distinct()
                .toList();
    }

    private static List<TextEdge> drawEdges(long seed, int edgeCount, int keyCount) {
        var random = new SplittableRandom(seed);
        return Stream.generate(() -> createEdge("node:" + random.nextInt(keyCount), "node:" + random.nextInt(keyCount)))
                .limit(edgeCount)
                .toList();
    }

    private static List<TextEdge> createChain(String type, int nodeCount) {
        return IntStream.range(1, nodeCount)
                .mapToObj(index -> createEdge(type + ":" + (index - 1), type + ":" + index))
                .toList();
    }

    private static TextEdge createEdge(String source, String target) {
        return new TextEdge(source, target, "link");
    }
}
