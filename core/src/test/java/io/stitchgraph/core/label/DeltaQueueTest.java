package io.stitchgraph.core.label;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.TestGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a replica that is in the middle of a version with one that applies whole versions. */
final class DeltaQueueTest {
    private static final int KEY_COUNT = 2500;
    private static final int HEAVY_THRESHOLD = 16;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void appliesOnlyTheVersionsThatAReadNeeds(int shardCount) {
        var graph = new TestGraph(new Partitioner(shardCount, shardCount), 1 << 14, HEAVY_THRESHOLD);
        var queue = new DeltaQueue(new LabelIndex(graph.partitioner, 0, HEAVY_THRESHOLD, TestGraph.MEMORY));
        var random = new Random(shardCount);
        queueVersion(graph, queue, random);
        queueVersion(graph, queue, random);
        long version = graph.version;
        queueVersion(graph, queue, random);

        assertThat(describeIndex(graph, queue.applyThrough(version), version))
                .isEqualTo(describeIndex(graph, graph.indexes.getFirst(), version));
        assertThat(queue.getAppliedVersion(graph.version)).isEqualTo(version);
    }

    private static void queueVersion(TestGraph graph, DeltaQueue queue, Random random) {
        for (int count = 0; count < 250; count++) {
            graph.addEdge("k" + random.nextInt(KEY_COUNT), "k" + random.nextInt(KEY_COUNT));
        }
        random.ints(0, 300).distinct().limit(200).forEach(index -> {
            String key = "k" + index;
            graph.changeBan(key, !graph.findNode(key, graph.version).banned());
        });
        long previousVersion = graph.version;
        for (ShardDeltas deltas : graph.commitVersion(previousVersion + 3).shardDeltas()) {
            if (deltas.shardId() == 0) {
                queue.addVersion(previousVersion, graph.version, deltas.deltas());
            }
        }
    }

    /** Returns all that shard 0 can tell about version, except shard sets, which have no history. */
    private static List<Object> describeIndex(TestGraph graph, LabelIndex index, long version) {
        List<Object> facts = new ArrayList<>();
        var batch = new NodeBatch();
        var labels = new TreeSet<Long>();
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            byte[] key = ("k" + keyIndex).getBytes(UTF_8);
            batch.addKey(key, 0, key.length, version);
            labels.add(graph.findNode("k" + keyIndex, version).label());
        }
        index.findNodes(batch);
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            facts.add(new TestGraph.Node(batch.getLabel(keyIndex), batch.isBanned(keyIndex)));
        }
        for (int sequence = 1; sequence <= KEY_COUNT; sequence++) {
            StoredSummary summary = index.findSummary(Labels.createLabel(0, sequence), version);
            facts.add(
                    summary instanceof Summary totals
                            ? List.of(totals.size(), totals.bannedCount())
                            : summary instanceof SummaryReference reference
                                    ? List.of(reference.shardId(), reference.version())
                                    : List.of());
        }
        for (long label : labels.tailSet(1L)) {
            for (boolean bannedOnly : new boolean[] {false, true}) {
                facts.add(index.listMembers(label, version, bannedOnly, new byte[0], KEY_COUNT).items().stream()
                        .map(key -> new String(key, UTF_8))
                        .toList());
            }
        }
        facts.add(index.listBanChanges(version, new byte[0], KEY_COUNT).items().size());
        return facts;
    }
}
