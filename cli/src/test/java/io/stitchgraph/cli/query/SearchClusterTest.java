package io.stitchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.PathResult;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of a real server through the Java client, in both protocols. */
@Timeout(120)
class SearchClusterTest {
    private static final SearchOptions OPTIONS = SearchOptions.DEFAULT.withMaxDegree(3);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 1, 3, TestPorts.reserveRange());
    }

    @AfterAll
    static void deleteCluster() throws Exception {
        cluster.delete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsPathsAndNearestBans(boolean isHttpOnly) {
        String card = "card:" + isHttpOnly;
        String account = "account:" + isHttpOnly;
        String device = "device:" + isHttpOnly;
        String banned = "banned:" + isHttpOnly;
        try (var client = new StitchgraphClient(new ClientOptions(cluster.getUrls()).setHttpOnly(isHttpOnly))) {
            client.warmUp();
            assertThat(client.isRouted()).isEqualTo(!isHttpOnly);
            long edgeVersion = client.writeEdges(List.of(new Edge(account, device, "used"), new Edge(banned, device)));
            long banVersion = client.writeBans(List.of(banned), true);
            List<Edge> payment = List.of(new Edge(account, card, "paid_with"));

            for (ReadMode mode : List.of(ReadMode.FRESH, ReadMode.stale(1))) {
                CheckResult result = client.writeEdges(payment, List.of(card, "card:absent"), OPTIONS, mode);
                var answer = (NearestBan.Answer) result.nearestBans().getFirst();
                assertThat(answer.path().nodes()).containsExactly(card, account, device, banned);
                assertThat(answer.path().edges().getLast())
                        .isEqualTo(new VersionedEdge(banned, device, "link", edgeVersion));
                assertThat(answer.edgeVersion()).isEqualTo(result.version());
                assertThat(((NearestBan.Answer) result.nearestBans().getLast())
                                .path()
                                .isFound())
                        .isFalse();
            }
            CheckResult limited = client.writeEdgesSkippingPlaceholders(
                    List.of(new Edge(account, "device:null")),
                    List.of(card),
                    OPTIONS.withMaxVisited(1),
                    ReadMode.FRESH);
            assertThat(limited.skippedEdges()).containsExactly(0);
            assertThat(((NearestBan.Failure) limited.nearestBans().getFirst()).code())
                    .isEqualTo(ErrorCode.LIMIT_EXCEEDED);

            assertThat(client.findPathToBan(List.of(card, device), OPTIONS, ReadMode.FRESH)
                            .path()
                            .getHopCount())
                    .isEqualTo(1);
            assertThat(client.findPath(List.of(card), device, OPTIONS, ReadMode.FRESH)
                            .path()
                            .getHopCount())
                    .isEqualTo(2);
            assertThat(client.findPathToBan(List.of(card), OPTIONS, ReadMode.pinned(banVersion)))
                    .isEqualTo(new PathResult(new GraphPath(List.of(), List.of(), 0), banVersion, 0));
            for (SearchOptions options : List.of(
                    OPTIONS.withMaxHops(2),
                    OPTIONS.withMaxDegree(1),
                    OPTIONS.withEdgeTypes(List.of("paid_with", "used")))) {
                assertThat(client.findPathToBan(List.of(card), options, ReadMode.FRESH)
                                .path()
                                .isFound())
                        .isFalse();
            }
            assertThatThrownBy(() -> client.findPathToBan(List.of(card), OPTIONS.withMaxVisited(1), ReadMode.FRESH))
                    .isInstanceOfSatisfying(
                            StitchgraphException.class,
                            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
            assertThatThrownBy(() -> client.writeEdges(payment, List.of(card), SearchOptions.DEFAULT, ReadMode.FRESH))
                    .hasMessageMatching(".*(maxDegree|max_degree) is required.*");
        }
    }
}
