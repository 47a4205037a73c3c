package io.stitchgraph.core.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.TestGraph;
import io.stitchgraph.platform.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangeDigestTest {
    private final List<ChangeDigest> digests = new ArrayList<>();
    private TestGraph graph = new TestGraph(3);

    @Test
    void followsMergesAndBansOfOtherNodes() {
        graph.addEdge("a", "b").addEdge("c", "d").addEdge("d", "e");
        commitVersion();
        graph.addEdge("b", "c");
        commitVersion();
        graph.changeBan("e", true);
        commitVersion();

        LookupResult facts = readFacts("a", 1);

        assertThat(advanceFacts(facts, 3)).isTrue();
        assertThat(facts.label).isEqualTo(graph.getLabel("c"));
        assertThat(List.of(facts.summary.size(), facts.summary.bannedCount())).containsExactly(5L, 1L);
        assertThat(advanceFacts(readFacts("e", 1), 3)).isFalse();
    }

    @Test
    void findsNewNodeOnlyIfItMustExist() {
        graph.addEdge("a", "b");
        commitVersion();
        LookupResult written = readFacts("a", 0);
        written.willExist = true;

        assertThat(advanceFacts(written, 1)).isTrue();
        assertThat(written.label).isEqualTo(graph.getLabel("a"));
        assertThat(advanceFacts(readFacts("a", 0), 1)).isFalse();
    }

    /** The masks leave 8, 64 and all hashes, so that most matches belong to other keys. */
    @ParameterizedTest
    @ValueSource(longs = {0xC00001, 0xF00003, -1})
    void givesExactFactsOrNoneWhenHashesCollide(long hashMask) {
        graph = new TestGraph(new Partitioner(7, 4, hashMask), 1 << 12, 16);
        var random = new Random(hashMask);
        int keyCount = 120;
        for (int step = 0; step < 80; step++) {
            graph.addEdge("k" + random.nextInt(keyCount), "k" + random.nextInt(keyCount));
            if (random.nextBoolean()) {
                String key = "k" + random.nextInt(keyCount);
                graph.changeBan(key, !graph.findNode(key, graph.version).banned());
            }
            commitVersion();
        }
        int creationCount = 0;
        for (int attempt = 0; attempt < 50_000; attempt++) {
            String key = "k" + random.nextInt(keyCount);
            int fromVersion = random.nextInt(75);
            int toVersion = fromVersion + 1 + random.nextInt(5);
            LookupResult facts = readFacts(key, fromVersion);
            LookupResult expected = readFacts(key, toVersion);
            boolean isCreated = facts.label == Labels.NONE && expected.label != Labels.NONE;
            facts.willExist = expected.label != Labels.NONE && random.nextBoolean();
            if (advanceFacts(facts, toVersion)) {
                assertThat(describeFacts(facts)).isEqualTo(describeFacts(expected));
                creationCount += isCreated ? 1 : 0;
            }
        }
        assertThat(creationCount).isPositive();
    }

    private void commitVersion() {
        List<byte[]> deltas = graph.commitVersion().shardDeltas().stream()
                .map(ShardDeltas::deltas)
                .toList();
        digests.add(new ChangeDigest(
                new ByteReader(ChangeDigest.encode(deltas, graph.partitioner).toByteArray())));
    }

    private LookupResult readFacts(String key, long version) {
        var facts = new LookupResult(graph.partitioner.hashKey(key.getBytes(UTF_8)));
        TestGraph.Node node = graph.findNode(key, version);
        facts.version = version;
        facts.label = node.label();
        facts.banned = node.banned();
        facts.summary = node.label() == Labels.NONE ? null : graph.findSummary(node.label(), version);
        return facts;
    }

    private boolean advanceFacts(LookupResult facts, int version) {
        return digests.subList((int) facts.version, version).stream().allMatch(digest -> digest.advanceFacts(facts));
    }

    private static List<Object> describeFacts(LookupResult facts) {
        return facts.summary == null
                ? List.of(facts.label, facts.banned)
                : List.of(facts.label, facts.banned, facts.summary.size(), facts.summary.bannedCount());
    }
}
