package io.stitchgraph.protocol.ball;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BallTableTest {
    private static final int SHARD_COUNT = 3;

    private record Node(int shardId, int fingerprint) {}

    private final Random random = new Random(1);

    @Test
    void keepsLowestDistancesThroughCopies() {
        List<Node> nodes = drawNodes(5000);
        var table = new BallTable(SHARD_COUNT);
        Map<Node, Integer> distances = new HashMap<>();
        Map<Node, Integer> hubDistances = new HashMap<>();
        for (int round = 0; round < 20; round++) {
            var added = new BallTable(SHARD_COUNT);
            for (int count = 0; count < 400; count++) {
                Node node = nodes.get(random.nextInt(nodes.size()));
                int distance = random.nextInt(BallTable.OUTSIDE);
                if (random.nextBoolean()) {
                    added.addHub(node.shardId(), node.fingerprint(), distance);
                    hubDistances.merge(node, distance, Math::min);
                } else {
                    added.addNode(node.shardId(), node.fingerprint(), distance);
                    distances.merge(node, distance, Math::min);
                }
            }
            added.flushEntries();
            for (int index = 0; index < added.getBucketCount(); ) {
                var writer = new ByteWriter();
                index = added.encodeBuckets(index, added.getBucketCount(), 100, writer);
                table.mergeBuckets(Bytes.wrap(writer).openReader());
            }
        }

        assertThat(table.getEntryCount()).isEqualTo(distances.size() + hubDistances.size());
        for (Node node : nodes) {
            int expected = distances.getOrDefault(node, BallTable.OUTSIDE);
            assertThat(table.getDistance(node.shardId(), node.fingerprint())).isEqualTo(expected);
            assertThat(table.getHubDistance(node.shardId(), node.fingerprint()))
                    .isEqualTo(hubDistances.getOrDefault(node, BallTable.OUTSIDE));
        }
        List<Node> hubs = new ArrayList<>();
        IntStream.range(0, SHARD_COUNT)
                .forEach(shardId -> table.forEachHub(shardId, hub -> hubs.add(new Node(shardId, hub))));
        assertThat(new HashSet<>(hubs)).hasSameSizeAs(hubs).isEqualTo(hubDistances.keySet());
    }

    @Test
    void queueReturnsEveryNodeThatNeedsReadInSpiteOfSorts() {
        List<Node> nodes = drawNodes(30_000);
        var queue = new NodeQueue(SHARD_COUNT, (_, fingerprint) -> fingerprint % 3 != 0);
        Set<Node> expected = new HashSet<>();
        Set<Node> taken = new HashSet<>();
        for (int count = 0; count < 200_000; count++) {
            Node node = nodes.get(random.nextInt(nodes.size()));
            queue.addNode(node.shardId(), node.fingerprint());
            if (node.fingerprint() % 3 != 0) {
                expected.add(node);
            }
            if (count % 20_000 == 0) {
                takeNodes(queue, node.shardId(), taken);
            }
        }
        for (int shardId = 0; queue.getSize() > 0; shardId = (shardId + 1) % SHARD_COUNT) {
            takeNodes(queue, shardId, taken);
        }

        assertThat(taken).isEqualTo(expected);
    }

    private static void takeNodes(NodeQueue queue, int shardId, Set<Node> taken) {
        IntList fingerprints = queue.takeNodes(shardId, 100);
        assertThat(fingerprints.size()).isLessThanOrEqualTo(100);
        fingerprints.forEach(fingerprint -> taken.add(new Node(shardId, fingerprint)));
    }

    /** The nodes crowd in a few buckets, among them the first and the last. */
    private List<Node> drawNodes(int count) {
        List<Node> nodes = new ArrayList<>(List.of(new Node(0, 0), new Node(SHARD_COUNT - 1, -1)));
        while (nodes.size() < count) {
            nodes.add(new Node(random.nextInt(SHARD_COUNT), random.nextInt(-(3 << 21), 3 << 21)));
        }
        return nodes;
    }
}
