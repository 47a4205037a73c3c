package io.stitchgraph.protocol.gateway.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.EdgeList;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResolutionTest {
    private static final long LABEL = 4096;
    private static final Summary SUMMARY = new Summary(5, 1, ShardSet.EMPTY);

    private final RecordingServer server = new RecordingServer(0, 3, 25, 0);
    private final Services services = Services.create(
            server.context, new ReadVersions(server.context, new RootLink(server.context, _ -> {}, () -> {})));
    private final List<String> events = new ArrayList<>();

    @Test
    void givesARedundantEdgeNoPairButTheVersionOfItsOlderLookup() {
        Resolution resolution = startResolution("a", "b");
        resolution.handleNode(0, LABEL, false, 9);
        resolution.handleNode(1, LABEL, false, 7);

        assertThat(events).containsExactly("resolved", "done");
        WriteBatch batch = buildBatch(resolution);
        assertThat(batch.changes().length()).isZero();
        assertThat(batch.resolvedVersion()).isEqualTo(7);
    }

    @Test
    void waitsForOneSummaryOfEachLabelAndCountsItsVersion() {
        Resolution resolution = startResolution("a", "new", "b", "new");
        server.runTask(() -> {
            resolution.handleNode(0, LABEL, false, 9);
            resolution.handleNode(1, Labels.NONE, false, 9);
            resolution.handleNode(2, LABEL, false, 9);
        });
        assertThat(events).isEmpty();
        resolution.handleSummary(0, SUMMARY, 6);

        assertThat(events).containsExactly("resolved", "done");
        var expected = new ByteWriter();
        for (int edge = 0; edge < 2; edge++) {
            GraphChanges.writePair(
                    expected,
                    new Endpoint(encode("a"), LABEL, SUMMARY),
                    new Endpoint(encode("new"), Labels.NONE, null));
        }
        WriteBatch batch = buildBatch(resolution);
        assertThat(batch.changes().array()).isEqualTo(expected.toByteArray());
        assertThat(batch.resolvedVersion()).isEqualTo(6);
        assertThat(resolution.copyFacts(2))
                .extracting(facts -> facts.summary, facts -> facts.version, facts -> facts.newestVersion)
                .containsExactly(SUMMARY, 6L, 9L);
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        var keys = new WriteKeys(new Partitioner(1, 4, 0), createEdges("a", "b", "b", "ab", "a", "a"));

        assertThat(IntStream.range(0, 6).map(keys::getKey)).containsExactly(0, 1, 1, 3, 0, 0);
        assertThat(keys.findKey(encode("ab"), 0)).isEqualTo(3);
        assertThat(keys.findKey(encode("c"), 0)).isEqualTo(WriteKeys.NO_KEY);
    }

    private Resolution startResolution(String... endpoints) {
        var request = new Request<Long>(Callback.create(_ -> {}, (_, _) -> {})) {
            @Override
            public void start() {}
        };
        var owner = new Resolution.Owner() {
            @Override
            public Request<?> getRequest() {
                return request;
            }

            @Override
            public boolean handleResolved() {
                return events.add("resolved");
            }

            @Override
            public void handleLookupsDone() {
                events.add("done");
            }
        };
        var resolution = new Resolution(services, owner, createEdges(endpoints), Lookups.At.ANY_VERSION);
        server.runTask(() -> resolution.start(/* isPayment= */ false, /* isSaturated= */ false));
        return resolution;
    }

    private WriteBatch buildBatch(Resolution resolution) {
        var builder = new WriteBatchBuilder();
        resolution.addEdges(builder, 0, resolution.getEdges().size());
        return builder.takeBatch(server.context);
    }

    private static EdgeList createEdges(String... endpoints) {
        return EdgeList.copyOf(IntStream.range(0, endpoints.length / 2)
                .mapToObj(
                        edge -> new Edge(encode(endpoints[2 * edge]), encode(endpoints[2 * edge + 1]), encode("link")))
                .toList());
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
