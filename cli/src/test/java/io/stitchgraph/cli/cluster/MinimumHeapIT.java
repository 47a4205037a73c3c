package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Keys;
import io.stitchgraph.http.request.LoadRequests;
import io.stitchgraph.platform.ByteWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loads and an audit on the smallest heap, with the most shards of one server, the longest keys and the largest batches. */
@Timeout(600)
class MinimumHeapIT {
    private static final int NODE_COUNT = 600_000;
    private static final int MAX_EDGE_BYTES = 3 * Keys.MAX_LENGTH;

    @TempDir
    Path directory;

    private URI url;

    @AfterEach
    void stopServer() {
        runCommand("cluster", "stop", "--directory", directory.resolve("cluster"));
    }

    @Test
    void loadsMergesAndAudits() throws Exception {
        int port = TestPorts.reserveRange();
        url = URI.create("http://127.0.0.1:" + port);
        runProcess(Commands.prepareMinimumHeapCluster(directory.resolve("cluster"), 1, 64, port), 0);

        try (var client = new StitchgraphClient(new ClientOptions(List.of(url)).setTimeout(Duration.ofMinutes(1)))) {
            assertThat(loadPairs(client, 0).counts()).containsEntry("newNodeCount", (long) NODE_COUNT);
            assertThat(loadPairs(client, 1).counts()).containsEntry("newNodeCount", 0L);
            assertThat(client.awaitOperation(client.startAudit(ReadMode.FRESH).operationId(), _ -> {})
                            .counts())
                    .containsEntry("mismatchCount", 0L)
                    .containsEntry("largestComponentSize", (long) NODE_COUNT);
        }
    }

    /** Links every second node from firstIndex on to its successor. */
    private OperationStatus loadPairs(StitchgraphClient client, int firstIndex) throws Exception {
        BulkLoad load = client.startLoad(LoadPart.createWhole("pairs-" + firstIndex), 1);
        var request = HttpRequest.newBuilder(
                        url.resolve("/v1/loads/edges?timeoutMillis=60000&operationId=" + load.getOperationId()))
                .header("Content-Type", "application/octet-stream");
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int index = firstIndex; index + 1 < NODE_COUNT; ) {
                var batch = new ByteWriter();
                for (;
                        index + 1 < NODE_COUNT && batch.getLength() + MAX_EDGE_BYTES <= LoadRequests.MAX_BATCH_BYTES;
                        index += 2) {
                    new Edge(createKey(index), createKey(index + 1), "link".getBytes(StandardCharsets.UTF_8))
                            .encode(batch);
                }
                request.POST(HttpRequest.BodyPublishers.ofByteArray(batch.toByteArray()));
                HttpResponse<String> response;
                do {
                    response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
                } while (List.of(429, 503, 504).contains(response.statusCode()));
                assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            }
        }
        load.finishPart((NODE_COUNT - firstIndex) / 2);
        return client.awaitOperation(load.getOperationId(), _ -> {});
    }

    private static byte[] createKey(int index) {
        String id = Integer.toString(index);
        return ("n".repeat(Keys.MAX_LENGTH - id.length()) + id).getBytes(StandardCharsets.UTF_8);
    }
}
