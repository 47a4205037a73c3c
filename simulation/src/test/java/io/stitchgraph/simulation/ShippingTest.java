package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ForcedVerificationTest.startAndForce;
import static io.stitchgraph.simulation.ForcedVerificationTest.wipeServers;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults during the handover of edges. Each shard has servers of its own, and the leader of ORIGIN is the gateway. */
class ShippingTest {
    private static final int ORIGIN = 0;
    private static final int DESTINATION = 1;
    private static final int THIRD = 2;

    private record Sent(int senderId, int receiverId, Message message) {
        boolean isShipmentTo(int shardId) {
            return message instanceof CallRequest request
                    && request.groupId() == shardId
                    && request.groupRequest() instanceof Shipment;
        }

        boolean isReportOf(int shardId) {
            return message instanceof RootCommand.Report report && report.shardId() == shardId;
        }
    }

    private final ScriptedCluster script = new ScriptedCluster(1, 15, 3, 25, 1024);
    private final int gatewayId = script.getLeaderId(ORIGIN);
    private final List<Integer> originIds = script.getReplicaIds(ORIGIN);
    private final List<Integer> destinationIds = script.getReplicaIds(DESTINATION);
    private final int readerId = script.findServerOutside(ORIGIN);
    private Predicate<Sent> isDropped = _ -> false;

    ShippingTest() {
        List<Integer> hostIds = Stream.of(ORIGIN, DESTINATION, THIRD, ROOT)
                .flatMap(groupId -> script.getReplicaIds(groupId).stream())
                .toList();
        assertThat(hostIds).doesNotHaveDuplicates();
        script.cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            var reader = new ByteReader(frame);
            reader.readByte(); // The wire version.
            boolean isDelivered = true;
            while (reader.hasRemaining()) {
                isDelivered &=
                        !isDropped.test(new Sent(senderId, receiverId, MessageCodec.decode(reader, Message.class)));
            }
            return isDelivered;
        });
    }

    @Test
    void logsAPaymentOnceWhereItArrives() {
        isDropped = sent -> sent.isReportOf(DESTINATION) || sent.isReportOf(THIRD);
        List<TextEdge> payment = List.of(createEdge("card", DESTINATION), createEdge("device", THIRD));

        long version = writeEdges(payment);

        isDropped = _ -> false;
        var export = new ChunkedExport(script.client, readerId, null, ReadMode.FRESH);
        export.waitForLastCall().getResult();
        assertThat(export.getAnswer().edges())
                .extracting(History.StoredEdge::version)
                .containsExactly(version, version);
        script.recoverAndAudit();
    }

    @Test
    void logsAPaymentElsewhereIfTheGatewaysShardHasNoMajority() {
        script.getFollowerIds(ORIGIN).forEach(id -> script.getServer(id).crash());

        assertThat(script.client
                        .waitForCall(sendEdges(List.of(createEdge("first", DESTINATION))))
                        .isSuccessful())
                .isTrue();
        Call<Components> secondWrite = script.client.waitForCall(sendEdges(List.of(createEdge("second", DESTINATION))));

        assertThat(secondWrite.isSuccessful()).isTrue();
        assertThat(secondWrite.getEndNanos() - secondWrite.getStartNanos()).isLessThan(50_000_000);
        script.recoverAndAudit();
    }

    @Test
    void startsARoundForAWaitingRead() {
        writeEdges(List.of(createEdge("first", DESTINATION)));
        script.runFor(Duration.ofMillis(20));
        TextEdge edge = createEdge("second", DESTINATION);
        writeEdges(List.of(edge));
        long startNanos = script.cluster.getScheduler().getNanoTime();

        assertThat(exportEdges(readerId, DESTINATION, ReadMode.FRESH)).contains(edge);

        assertThat(script.cluster.getScheduler().getNanoTime() - startNanos).isLessThan(50_000_000);
    }

    /** The destination commits the shipment, and gets it again from the origin's next leader. */
    @ParameterizedTest
    @ValueSource(ints = {ORIGIN, DESTINATION})
    void trimsNothingUntilTheCutIncludesTheShipment(int failingShardId) {
        isDropped = sent -> sent.isReportOf(DESTINATION);
        writeEdges(List.of(createEdge("card", DESTINATION)));
        script.runFor(Duration.ofSeconds(1));
        script.getServer(script.getLeaderId(failingShardId)).losePower();
        script.runFor(Duration.ofSeconds(3));
        assertThat(getOutboxBytes(script.getLeaderId(ORIGIN))).isPositive();

        isDropped = _ -> false;
        script.runFor(Duration.ofSeconds(2));

        assertThat(getOutboxBytes(script.getLeaderId(ORIGIN))).isZero();
        script.recoverAndAudit();
    }

    @Test
    void shipsAnOutboxThatOnlyACheckpointHas() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        IntStream.range(0, 100).forEach(index -> writeEdges(List.of(createEdge("x".repeat(100) + index, DESTINATION))));
        script.runFor(Duration.ofSeconds(2));

        originIds.forEach(id -> script.getServer(id).losePower());
        isDropped = _ -> false;

        script.recoverAndAudit();
        assertThat(script.getCounter("checkpoints_restored")).isGreaterThanOrEqualTo(originIds.size());
    }

    /** The destination's files have the edge with a later version, so its search for repeats finds it. */
    @Test
    void keepsFirstVersionOfAnEdgeWhoseRepeatArrivesFirst() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION) && originIds.contains(sent.senderId());
        TextEdge edge = createEdge("card", DESTINATION);
        long firstVersion = writeEdges(List.of(edge));
        script.writeEdge(script.getLeaderId(THIRD), edge.source(), edge.target());
        for (int index = 0; index < 100; index++) {
            TextEdge filler = createEdge("x".repeat(100) + index, DESTINATION);
            script.writeEdge(script.getLeaderId(THIRD), filler.source(), filler.target());
        }
        script.runFor(Duration.ofSeconds(3));

        isDropped = _ -> false;
        script.runFor(Duration.ofSeconds(1));

        assertThat(exportEdges(readerId, DESTINATION, new ReadMode.Pinned(firstVersion)))
                .containsExactly(edge);
        script.recoverAndAudit();
    }

    @Test
    void shipsAnOutboxAfterEveryReplicaOfItsOriginHasBeenRebuilt() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        IntStream.range(0, 100).forEach(index -> writeEdges(List.of(createEdge("x".repeat(100) + index, DESTINATION))));
        for (int serverId : originIds) {
            wipeServers(script, List.of(serverId));
            script.cluster.startServer(serverId);
            script.cluster.waitUntilReady();
        }
        assertThat(getOutboxBytes(gatewayId)).isPositive();

        isDropped = _ -> false;
        script.runFor(Duration.ofSeconds(2));

        assertThat(exportEdges(readerId, DESTINATION, ReadMode.FRESH)).hasSize(100);
        script.recoverAndAudit();
    }

    /** The origin stops at the acknowledgement, so its outbox is still empty, and it has stated that to the root. */
    @Test
    void refusesOnlyNewerEdgeReadsWhileAnOriginWithUnshippedEdgesIsDown() {
        TextEdge shipped = createEdge("shipped", DESTINATION);
        long shippedVersion = writeEdges(List.of(shipped));
        script.runFor(Duration.ofSeconds(2));
        TextEdge unshipped = createEdge("unshipped", DESTINATION);
        writeEdges(List.of(unshipped));
        assertThat(getOutboxBytes(gatewayId)).isZero();
        originIds.forEach(id -> script.getServer(id).crash());

        var export = new ChunkedExport(script.client, readerId, DESTINATION, ReadMode.FRESH);

        assertThat(export.waitForLastCall().describeFailure())
                .isEqualTo(
                        "UNAVAILABLE some edges have not reached their shard, because shard 0 has no reachable majority");
        assertThat(exportEdges(readerId, DESTINATION, new ReadMode.Pinned(shippedVersion)))
                .containsExactly(shipped);
        assertThat(script.readNode(readerId, unshipped.source()).size()).isEqualTo(2);
        script.recoverAndAudit();
    }

    @Test
    void readsEdgesWhileAnOriginWithoutUnshippedEdgesIsDown() {
        writeEdges(List.of(createEdge("shipped", DESTINATION)));
        script.runFor(Duration.ofSeconds(2));
        originIds.forEach(id -> script.getServer(id).crash());
        ForcedVerificationTest.restartServers(script, script.getReplicaIds(ROOT));

        TextEdge edge = createEdge("later", DESTINATION);
        script.writeEdge(script.getLeaderId(THIRD), edge.source(), edge.target());

        assertThat(exportEdges(destinationIds.getFirst(), DESTINATION, ReadMode.FRESH))
                .hasSize(2);
        script.recoverAndAudit();
    }

    @Test
    void answersNoEdgeReadOnAFollowerThatLacksAShipment() {
        int followerId = script.getFollowerIds(DESTINATION).getFirst();
        script.cluster.getNetwork().blockLink(script.getLeaderId(DESTINATION), followerId);
        TextEdge edge = createEdge("card", DESTINATION);
        writeEdges(List.of(edge));

        assertThat(exportEdges(followerId, DESTINATION, ReadMode.FRESH)).containsExactly(edge);
        script.recoverAndAudit();
    }

    @Test
    void refusesOnlyTheWritesOfADestinationThatTakesNoShipments() {
        long maxOutboxBytes = limitHeap();
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        fillOutbox(script.getLeaderId(ORIGIN), DESTINATION);

        // The gateway puts both writes into one call.
        TextEdge edge = createEdge("accepted", THIRD);
        int leaderId = script.getLeaderId(ORIGIN);
        script.getServer(leaderId).pause();
        Call<Components> refusedWrite =
                script.sendEdge(leaderId, edge.source(), script.findKey("refused", DESTINATION));
        Call<Components> acceptedWrite = script.sendEdge(leaderId, edge.source(), edge.target());
        script.getServer(leaderId).resume();
        script.client.waitForAllCalls();

        assertThat(refusedWrite.describeFailure()).isEqualTo("RESOURCE_EXHAUSTED shard 1 is overloaded");
        assertThat(acceptedWrite.isSuccessful()).isTrue();
        assertThat(getOutboxBytes(leaderId)).isLessThan(maxOutboxBytes);
        assertThat(exportEdges(readerId, THIRD, ReadMode.FRESH)).containsExactly(edge);
        var export = new ChunkedExport(script.client, readerId, DESTINATION, ReadMode.FRESH);
        assertThat(export.waitForLastCall().describeFailure()).contains("some edges have not reached their shard");
        isDropped = _ -> false;
        script.recoverAndAudit();
    }

    @Test
    void drainsTwoOutboxesThatAreFullOfEachOthersEdges() {
        limitHeap();
        isDropped = sent -> sent.isShipmentTo(DESTINATION) || sent.isShipmentTo(ORIGIN);
        fillOutbox(script.getLeaderId(ORIGIN), DESTINATION);
        fillOutbox(script.getLeaderId(DESTINATION), ORIGIN);

        isDropped = _ -> false;
        script.runFor(Duration.ofSeconds(5));

        assertThat(Stream.of(ORIGIN, DESTINATION).map(script::getLeaderId).map(this::getOutboxBytes))
                .containsOnly(0L);
        script.recoverAndAudit();
    }

    /** The edge changes no label, and the root never learns of the shipment, so the watermark is its only trace. */
    @Test
    void suspendsRootThatIsRestoredWithAnOriginBehindAWatermark() {
        TextEdge edge = createEdge("card", DESTINATION);
        writeEdges(List.of(edge));
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisksExcept(destinationIds);
        isDropped = sent -> sent.isReportOf(DESTINATION);
        writeEdges(List.of(new TextEdge(edge.source(), edge.target(), "redundant")));
        script.runFor(Duration.ofSeconds(1));

        checkRootIsSuspendedAfterRestore(snapshots, destinationIds);
    }

    /** The copies have the edge's version, so the trim is the only trace of what the destination loses. */
    @Test
    void suspendsRootThatIsRestoredWithADestinationBehindATrim() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        writeEdges(List.of(createEdge("card", DESTINATION)));
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisksExcept(originIds);
        isDropped = _ -> false;
        script.runFor(Duration.ofSeconds(3));
        assertThat(getOutboxBytes(gatewayId)).isZero();

        checkRootIsSuspendedAfterRestore(snapshots, originIds);
    }

    @Test
    void salvagesEdgesFromTheOutboxWhileTheRootIsSuspended() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        Set<String> sources = writeOutboxAndUnassignedEntry();
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        wipeServers(script, rootIds);
        isDropped = _ -> false;
        startAndForce(script, rootIds, rootIds.get(0), rootIds.get(1), rootIds.get(2));

        assertThat(SalvageTest.readSalvage(script, readerId, DESTINATION, new ReadMode.Pinned(0))
                        .sources())
                .isEqualTo(sources);
    }

    @Test
    void salvagesAHealthyShardWhoseEdgesASuspendedOriginHolds() {
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        Set<String> sources = writeOutboxAndUnassignedEntry();
        int survivorId = script.getFollowerIds(ORIGIN).getFirst();
        script.getServer(survivorId).crash();
        isDropped = sent -> sent.isShipmentTo(DESTINATION);
        writeEdges(List.of(createEdge("lost", DESTINATION)));
        List<Integer> lostIds =
                originIds.stream().filter(id -> id != survivorId).toList();
        wipeServers(script, lostIds);
        isDropped = _ -> false;
        startAndForce(script, originIds, lostIds.getFirst());

        var export = new ChunkedExport(script.client, readerId, DESTINATION, ReadMode.FRESH);

        assertThat(export.waitForLastCall().describeFailure()).contains("shard 0 lost acknowledged writes");
        assertThat(SalvageTest.readSalvage(script, readerId, DESTINATION, ReadMode.FRESH)
                        .sources())
                .isEqualTo(sources);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnEdgeWithEitherNodeOnASuspendedShard(boolean isTargetSuspended) {
        int survivorId = script.getFollowerIds(DESTINATION).getFirst();
        script.getServer(survivorId).crash();
        writeEdges(List.of(createEdge("lost", DESTINATION)));
        script.runFor(Duration.ofSeconds(1));
        List<Integer> lostIds =
                destinationIds.stream().filter(id -> id != survivorId).toList();
        wipeServers(script, lostIds);
        startAndForce(script, destinationIds, lostIds.getFirst());
        String healthyKey = script.findKey("account", THIRD);
        String suspendedKey = script.findKey("card", DESTINATION);
        TextEdge healthyEdge = createEdge("device", THIRD);
        TextEdge refusedEdge = isTargetSuspended
                ? new TextEdge(healthyKey, suspendedKey, "link")
                : new TextEdge(suspendedKey, healthyKey, "link");

        Call<Components> write = script.client.waitForCall(sendEdges(List.of(healthyEdge, refusedEdge)));

        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(write.describeFailure()).contains("shard 1 lost acknowledged writes");
        writeEdges(List.of(healthyEdge));
    }

    /** Returns the sources of more edges than one slice has, and of one that the origin commits but cannot report. */
    private Set<String> writeOutboxAndUnassignedEntry() {
        List<TextEdge> edges = new ArrayList<>();
        for (int index = 0; index <= GroupRequest.Scan.MAX_LIMIT; index++) {
            edges.add(createEdge("card" + index, DESTINATION));
        }
        writeEdges(edges);
        writeEdges(List.of(edges.getFirst()));
        script.runFor(Duration.ofSeconds(1));
        isDropped = isDropped.or(sent -> sent.isReportOf(ORIGIN));
        TextEdge unassigned = createEdge("unassigned", DESTINATION);
        sendEdges(List.of(unassigned));
        script.runFor(Duration.ofSeconds(1));
        return Stream.concat(edges.stream(), Stream.of(unassigned))
                .map(TextEdge::source)
                .collect(Collectors.toSet());
    }

    private Map<Integer, SimulatedDisk.Snapshot> copyDisksExcept(List<Integer> newerIds) {
        return RestoredDisksTest.copyDisks(
                script,
                script.cluster.getServerIds().stream()
                        .filter(id -> !newerIds.contains(id))
                        .toList());
    }

    private void checkRootIsSuspendedAfterRestore(
            Map<Integer, SimulatedDisk.Snapshot> snapshots, List<Integer> newerIds) {
        newerIds.forEach(id -> script.getServer(id).losePower());
        RestoredDisksTest.restoreDisks(script, snapshots);
        isDropped = _ -> false;
        newerIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(20));

        assertThat(script.client
                        .waitForCall(sendEdges(List.of(createEdge("refused", DESTINATION))))
                        .describeFailure())
                .contains("the root group lacks versions that another server has seen");
    }

    /** Restarts the two shards with a small heap, and returns the limit of each outbox. */
    private long limitHeap() {
        var budget = new MemoryBudget(4 << 20);
        List<Integer> serverIds =
                Stream.concat(originIds.stream(), destinationIds.stream()).toList();
        serverIds.forEach(id -> script.getServer(id).getMemory().setMaxHeapBytes(budget.heapBytes()));
        ForcedVerificationTest.restartServers(script, serverIds);
        return budget.getOutboxBytes();
    }

    private void fillOutbox(int leaderId, int destinationId) {
        for (int index = 0; index < 1000; index++) {
            TextEdge edge = createEdge("x".repeat(200) + index, destinationId);
            Call<Components> write = script.client.waitForCall(script.sendEdge(leaderId, edge.source(), edge.target()));
            if (write.getErrorCode() == ErrorCode.RESOURCE_EXHAUSTED) {
                return;
            }
        }
        throw new AssertionError("no write was refused at outboxBytes=" + getOutboxBytes(leaderId));
    }

    /** Both keys belong to shardId. */
    private TextEdge createEdge(String type, int shardId) {
        return new TextEdge(script.findKey(type, shardId), script.findKey("owner-of-" + type, shardId), "link");
    }

    private Call<Components> sendEdges(List<TextEdge> edges) {
        return script.client.writeEdges(gatewayId, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
    }

    private long writeEdges(List<TextEdge> edges) {
        return script.client.waitForCall(sendEdges(edges)).getResult().stamp().version();
    }

    private List<TextEdge> exportEdges(int serverId, int shardId, ReadMode mode) {
        var export = new ChunkedExport(script.client, serverId, shardId, mode);
        export.waitForLastCall().getResult();
        return export.getAnswer().edges().stream().map(History.StoredEdge::edge).toList();
    }

    private long getOutboxBytes(int serverId) {
        return script.cluster.findStatus(serverId).orElseThrow().gauges().get("outbox_bytes");
    }
}
