package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.VERSION;
import static io.stitchgraph.client.StubServer.respondWith;
import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client calls one cluster only, also after another has taken over one of its addresses. */
class ClusterBindingTest extends StreamFixture {
    private StubServer startServerOf(String clusterId) throws IOException {
        StubServer server = startServer(respondWith(200, VERSION));
        server.clusterId = clusterId;
        return server;
    }

    @Test
    void sendsNoWriteToClusterThatTookOverAddressBetweenCalls() throws Exception {
        StubServer server = startServerOf("own");
        StitchgraphClient client = createClient(createOptions(server).setMaxAttempts(2));
        client.writeEdges(EDGES);

        server.clusterId = "other";
        assertThat(assertFails(ErrorCode.CONNECTION_FAILED, () -> client.writeEdges(EDGES)))
                .isNotInstanceOf(UnknownOutcomeException.class)
                .hasMessageContainingAll("clusterId=other", "clusterId=own");
        assertThat(server.requests).hasSize(1);

        server.clusterId = "own";
        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
    }

    @Test
    void usesNoAnswerOfServerThatNamesNoCluster() throws Exception {
        StubServer server = startServerOf("own");
        StitchgraphClient client = createClient(createOptions(server).setMaxAttempts(1));
        client.readVersion();
        server.clusterId = null;
        assertFails(ErrorCode.CONNECTION_FAILED, client::readVersion);
    }

    @Test
    void avoidsOtherServiceThatTookOverAddress() throws Exception {
        StubServer otherService = startServer(respondWith(404, "Not Found"));
        ClientOptions options =
                createOptions(otherService, startServerOf("own")).setHttpOnly(true);
        StitchgraphClient client = createClient(options);
        for (int index = 0; index < 20; index++) {
            assertThat(client.writeEdges(EDGES)).isEqualTo(7);
        }
    }

    @Test
    void takesNoNotFoundOfOtherServiceForAnswerOfCluster() throws Exception {
        StubServer otherService = startServer(StubServer.respondWithError(404, "no such path"));
        StitchgraphClient client = createClient(
                createOptions(otherService).setMaxAttempts(1).setClusterBinding(new ClusterBinding("own")));
        assertThat(assertFails(ErrorCode.CONNECTION_FAILED, client::readVersion))
                .hasMessageContaining("lacks the header");
    }

    @Test
    void usesNoAnswerWithoutClusterAfterBindingByStream() {
        StubStreamServer server = startCluster(1).get(0);
        server.hasClusterHeaderInStreams = true;
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(server).setMaxAttempts(1));
        assertFails(
                ErrorCode.CONNECTION_FAILED,
                () -> client.readComponents(Collections.nCopies(200, "a"), ReadMode.FRESH));
    }

    @Test
    void selectsClusterOfMostUrlsBeforeFirstWrite() throws Exception {
        StubServer stranger = startServerOf("other");
        ClientOptions options = createOptions(stranger, startServerOf("own"), startServerOf("own"))
                .setHttpOnly(true);
        var binding = new ClusterBinding();
        StitchgraphClient client = createClient(options.setClusterBinding(binding));
        for (int index = 0; index < 6; index++) {
            client.writeEdges(EDGES);
        }
        assertThat(binding.getClusterId()).isEqualTo("own");
        assertThat(stranger.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 429, 500, 502, 503})
    void repeatsDiscoveryAfterErrorsOfProxy(int status) throws Exception {
        StubServer[] servers = {startServerOf("own"), startServerOf("own")};
        var binding = new ClusterBinding();
        StitchgraphClient client = createClient(
                createOptions(servers).setHttpOnly(true).setMaxAttempts(1).setClusterBinding(binding));
        Stream.of(servers).forEach(server -> server.proxyStatus = target -> status);
        assertFails(ErrorCode.fromHttpStatus(status), client::readVersion);

        Stream.of(servers).forEach(server -> server.proxyStatus = target -> target.startsWith("/v1/edges") ? 413 : 0);
        assertFails(ErrorCode.PAYLOAD_TOO_LARGE, () -> client.writeEdges(EDGES));
        assertThat(binding.getClusterId()).isEqualTo("own");
    }

    /** The proxy refuses the write too, so only the discovery can bind the client. */
    @ParameterizedTest
    @ValueSource(ints = {403, 404, 503})
    void discoversClusterBehindProxyWithoutLivenessPath(int status) throws Exception {
        StubServer[] servers = {startServerOf("own"), startServerOf("own")};
        Stream.of(servers)
                .forEach(server -> server.proxyStatus =
                        target -> target.startsWith("/v1/edges") ? 413 : target.startsWith("/v1/") ? 0 : status);
        var binding = new ClusterBinding();
        StitchgraphClient client =
                createClient(createOptions(servers).setHttpOnly(true).setClusterBinding(binding));

        assertFails(ErrorCode.PAYLOAD_TOO_LARGE, () -> client.writeEdges(EDGES));
        assertThat(binding.getClusterId()).isEqualTo("own");
    }

    @Test
    void callsEarlierReleaseBehindProxyWithoutLivenessPath() throws Exception {
        StubServer[] servers = {startServerOf(null), startServerOf(null)};
        Stream.of(servers).forEach(server -> server.proxyStatus = target -> target.startsWith("/v1/") ? 0 : 503);
        assertThat(createClient(servers).writeEdges(EDGES)).isEqualTo(7);
    }

    @Test
    void sendsNothingIfUrlsNameTwoClustersEqually() throws Exception {
        StubServer first = startServerOf("own");
        StubServer second = startServerOf("other");
        // Class loading must not delay one of the answers.
        createClient(first).readVersion();
        createClient(second).readVersion();
        assertThat(assertFails(
                        ErrorCode.INVALID_ARGUMENT,
                        () -> createClient(first, second).writeEdges(EDGES)))
                .hasMessageContainingAll("=own", "=other");
        assertThat(List.of(first, second)).allMatch(server -> server.requests.size() == 1);
    }

    @Test
    void followsGivenOrSharedBinding() throws Exception {
        StubServer stranger = startServerOf("other");
        var shared = new ClusterBinding();
        createClient(createOptions(startServerOf("own")).setClusterBinding(shared))
                .readVersion();
        for (ClusterBinding binding : List.of(shared, new ClusterBinding("own"))) {
            StitchgraphClient client =
                    createClient(createOptions(stranger).setMaxAttempts(1).setClusterBinding(binding));
            assertFails(ErrorCode.CONNECTION_FAILED, () -> client.writeEdges(EDGES));
        }
        assertThat(stranger.requests).isEmpty();
    }

    @Test
    void opensNoStreamToOtherClusterAfterLosingAllStreams() throws Exception {
        List<StubStreamServer> servers = startCluster(1);
        StubStreamServer server = servers.get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));

        publishRouting(servers, createRouting(servers).setClusterId("other"));
        server.sendGoAway();
        waitUntil(() -> server.authorizations.size() >= 3);
        assertThat(client.isRouted()).isFalse();

        publishRouting(servers, createRouting(servers));
        waitUntil(client::isRouted);
    }
}
