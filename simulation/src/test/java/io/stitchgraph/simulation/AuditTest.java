package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Audits a graph of a heavy chain, two pairs and a banned node without edges, with planted errors. */
class AuditTest {
    private static final int SHARD_COUNT = 7;
    private static final int CHAIN_LENGTH = 40;
    private static final long TIMEOUT_MILLIS = 2000;

    /** The shard of both pairs, and so the home of their labels. */
    private static final int PAIR_SHARD = 1;

    private static final int DELTA_KIND_BITS = 2;
    private static final int DELTA_SELECT = 3;

    private final ScriptedCluster scripted = new ScriptedCluster(1, 4, SHARD_COUNT);
    private final List<String> pairKeys = IntStream.range(0, 4)
            .mapToObj(index -> scripted.findKey("pair" + index, PAIR_SHARD))
            .toList();

    /** The latest version. It has no deltas for PAIR_SHARD, so that a test can plant some. */
    private long version;

    private int auditCount;

    @BeforeEach
    void writeGraph() {
        List<TextEdge> edges = new ArrayList<>();
        for (int index = 1; index < CHAIN_LENGTH; index++) {
            edges.add(new TextEdge("chain:" + (index - 1), "chain:" + index, "link"));
        }
        edges.add(new TextEdge("chain:0", "chain:1", "other"));
        edges.add(new TextEdge(pairKeys.get(0), pairKeys.get(1), "link"));
        edges.add(new TextEdge(pairKeys.get(2), pairKeys.get(3), "link"));
        for (TextEdge edge : edges) {
            scripted.client.retryCall(() -> scripted.client.writeEdges(0, List.of(edge), List.of(), TIMEOUT_MILLIS));
        }
        scripted.client.retryCall(
                () -> scripted.client.writeBans(0, List.of("chain:5", "isolated:1"), true, TIMEOUT_MILLIS));
        String loopKey = scripted.findKey("loop", 0);
        version = scripted.writeEdge(0, loopKey, loopKey);
        scripted.runFor(Duration.ofSeconds(1));
    }

    @Test
    void countsTheGraphOfTheAuditedVersion() {
        scripted.writeEdge(0, pairKeys.get(0), "chain:0");

        OperationResult earlier = awaitResult(startAudit());
        version = scripted.writeEdge(0, "chain:0", "new:1");
        OperationResult later = awaitResult(startAudit());

        assertThat(earlier.counts()).containsAllEntriesOf(createCounts(43, 46, 5, 40));
        assertThat(later.counts()).containsAllEntriesOf(createCounts(45, 47, 4, 43));
        assertThat(later.counts()).containsEntry("uncheckedReplicaCount", 0L);
        assertThat(later.version()).isEqualTo(version);
    }

    @Test
    void findsAMissedMerge() {
        plantEdge(pairKeys.get(0), pairKeys.get(2));

        assertThat(findMismatches())
                .anySatisfy(finding ->
                        assertThat(finding).contains("are connected, but have different component ids", "pair"));
    }

    @Test
    void findsANodeWithoutALabel() {
        plantEdge(pairKeys.get(0), "missing:1");

        assertThat(findMismatches()).contains("wrong label: \"missing:1\" has an edge, but no component");
    }

    @Test
    void findsAFalseMerge() {
        ByteWriter link = selectLabel(pairKeys.get(0))
                .writeVarint(findLabel(pairKeys.get(2)) << DELTA_KIND_BITS | DeltaWriter.LINK);
        plantDeltas(scripted.getReplicaIds(PAIR_SHARD), link);

        assertThat(findMismatches())
                .singleElement()
                .asString()
                .contains("are not connected, but have the same component id", "pair");
    }

    @Test
    void findsAWrongSize() {
        plantDeltas(scripted.getReplicaIds(PAIR_SHARD), createSummary(3, 0));

        assertThat(findMismatches())
                .singleElement()
                .asString()
                .matches("wrong size: .*pair.* has 2 nodes, .* serves 3");
    }

    @Test
    void findsAWrongBannedCount() {
        plantDeltas(scripted.getReplicaIds(PAIR_SHARD), createSummary(2, 1));

        assertThat(findMismatches())
                .singleElement()
                .asString()
                .matches("wrong banned count: .*pair.* has 0 banned nodes, .* serves 1");
    }

    @Test
    void findsAnErrorOnOneFollower() {
        int followerId = scripted.getFollowerIds(PAIR_SHARD).getFirst();
        plantDeltas(List.of(followerId), createSummary(3, 0));

        assertThat(findMismatches())
                .singleElement()
                .asString()
                .contains("different replicas", "shard " + PAIR_SHARD + " on server " + followerId);
    }

    @Test
    void findsAWrongSizeOfAHeavyComponent() {
        plantEdge(pairKeys.get(0), "chain:0");
        plantDeltas(
                scripted.getReplicaIds(PAIR_SHARD),
                selectLabel("chain:0").writeVarint(findLabel(pairKeys.get(0)) << DELTA_KIND_BITS | DeltaWriter.LINK));

        assertThat(findMismatches())
                .hasSize(scripted.cluster.getServerIds().size())
                .allMatch(finding -> finding.matches("wrong size: .* has 42 nodes, but server . serves 40"));
    }

    @Test
    void continuesWithoutAServerThatHasStopped() {
        int stoppedId = scripted.getLeaderId(PAIR_SHARD) == 0 ? 1 : scripted.getLeaderId(PAIR_SHARD);
        String publicId = startAudit();
        scripted.getServer(stoppedId).pause();

        OperationResult result = awaitResult(publicId);

        assertThat(result.counts()).containsAllEntriesOf(createCounts(43, 46, 5, 40));
        assertThat(result.counts().get("uncheckedReplicaCount")).isPositive();
    }

    private static Map<String, Long> createCounts(long edges, long nodes, long components, long largestSize) {
        return Map.of(
                "edgeCount", edges,
                "nodeCount", nodes,
                "componentCount", components,
                "largestComponentSize", largestSize,
                "mismatchCount", 0L);
    }

    private List<String> findMismatches() {
        OperationResult result = awaitResult(startAudit());
        assertThat(result.counts().get(OperationResult.MISMATCH_COUNT))
                .isGreaterThanOrEqualTo(result.findings().size());
        return result.findings();
    }

    @Test
    void finishesBesideDiskThatStallsAfterStart() {
        String publicId = startAudit();
        scripted.getServer(1).getDisk().setLatencyFactor(10_000_000);

        assertThat(awaitResult(publicId).counts()).containsAllEntriesOf(createCounts(43, 46, 5, 40));
    }

    private String startAudit() {
        String requestId = "audit-" + auditCount++;
        return scripted.client
                .retryCall(() -> scripted.client.<OperationStatus>sendCall(
                        "startAudit",
                        0,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.getOperations()
                                .startAudit(requestId, new ReadMode.Pinned(version), TIMEOUT_MILLIS, callback)))
                .record()
                .formatPublicId();
    }

    private OperationResult awaitResult(String publicId) {
        scripted.cluster.waitUntil(
                "the audit ends",
                Duration.ofSeconds(60),
                () -> getRecord(publicId).isEnded());
        OperationRecord record = getRecord(publicId);
        assertThat(record.state()).as(record.error()).isEqualTo(OperationRecord.State.DONE);
        return record.result();
    }

    private OperationRecord getRecord(String publicId) {
        return scripted.client
                .retryCall(() -> scripted.client.<Optional<OperationStatus>>sendCall(
                        "getOperation",
                        0,
                        TIMEOUT_MILLIS,
                        (service, callback) ->
                                service.getOperations().getOperation(publicId, TIMEOUT_MILLIS, callback)))
                .orElseThrow()
                .record();
    }

    private ByteWriter createSummary(long size, long bannedCount) {
        return selectLabel(pairKeys.get(0))
                .writeVarint(size << DELTA_KIND_BITS | DeltaWriter.SUMMARY)
                .writeVarint(bannedCount)
                .writeVarint(0);
    }

    private ByteWriter selectLabel(String key) {
        return new ByteWriter().writeVarint(findLabel(key) << DELTA_KIND_BITS | DELTA_SELECT);
    }

    private long findLabel(String key) {
        var batch = new NodeBatch();
        byte[] bytes = Keys.encodeKey(key);
        batch.addKey(bytes, 0, bytes.length, version);
        int shardId = scripted.cluster.getShardId(key);
        scripted.getReplica(scripted.getLeaderId(shardId), shardId)
                .findIndex(version)
                .findNodes(batch);
        assertThat(batch.getLabel(0)).isNotEqualTo(Labels.NONE);
        return batch.getLabel(0);
    }

    private void plantDeltas(List<Integer> serverIds, ByteWriter deltas) {
        for (int serverId : serverIds) {
            scripted.getReplica(serverId, PAIR_SHARD)
                    .findIndex(version)
                    .applyDeltas(version, new ByteReader(deltas.toByteArray()));
        }
    }

    private void plantEdge(String source, String target) {
        var writer = new ByteWriter();
        new Edge(Keys.encodeKey(source), Keys.encodeKey(target), Keys.encodeKey("link")).encode(writer);
        for (int serverId : scripted.getReplicaIds(PAIR_SHARD)) {
            scripted.getReplica(serverId, PAIR_SHARD)
                    .findEdgeStore()
                    .addEdges(version, writer.toByteArray(), 0, writer.getLength());
        }
    }
}
