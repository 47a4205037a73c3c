package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Status;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A request that names its cluster never runs in another. */
class ClusterIdTest {
    private static final String HEADER = "stitchgraph-cluster-id";
    private static final Metadata.Key<String> HEADER_KEY = Metadata.Key.of(HEADER, Metadata.ASCII_STRING_MARSHALLER);
    private static final String EDGES = "{'edges':[{'source':'a','target':'b'}]}";

    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void refusesRequestForOtherClusterAndNamesItsOwnInEachResponse() throws Exception {
        RawClient client = server.connect();
        RawClient.Response refusal = client.post("/v1/edges", EDGES, HEADER + ": other");
        assertThat(refusal.assertError(421, "MISDIRECTED_REQUEST")).contains("clusterId=other", "clusterId=test");
        assertThat(refusal.headers()).containsEntry(HEADER, "test");
        assertThat(server.service.edges).isEmpty();

        RawClient.Response success = client.post("/v1/edges", EDGES, HEADER + ": test");
        assertThat(success.status()).isEqualTo(200);
        assertThat(success.headers()).containsEntry(HEADER, "test");
        assertThat(client.get("/health/live").headers()).containsEntry(HEADER, "test");
        assertThat(client.get("/v1/export").headers()).containsEntry(HEADER, "test");
    }

    @Test
    void refusesStreamForOtherCluster() throws Exception {
        try (GrpcClient own = openStream("test");
                GrpcClient other = openStream("other")) {
            assertThat(own.readResponse().getRouting().getClusterId()).isEqualTo("test");
            assertThat(own.responseHeaders.get(HEADER_KEY)).isEqualTo("test");
            assertThat(other.awaitStatus().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
        }
    }

    private GrpcClient openStream(String clusterId) {
        var headers = new Metadata();
        headers.put(HEADER_KEY, clusterId);
        return new GrpcClient(GrpcClient.createBuilder(server).usePlaintext(), null, headers);
    }
}
