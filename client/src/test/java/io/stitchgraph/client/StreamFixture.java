package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.schema.Routing;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Creates clusters of stub servers that stream. Server N has the id N + 1, and answers with that as the version. */
abstract class StreamFixture extends ClientFixture {
    static final List<Edge> EDGES = List.of(new Edge("a", "b"));

    /** Has one shard on the first three servers, which the first one leads. */
    static Routing.Builder createRouting(List<StubStreamServer> servers) {
        Routing.Builder routing = Routing.newBuilder().setClusterId("cluster").setHashSeed(7);
        servers.forEach(server -> routing.addServersBuilder()
                .setId(server.id)
                .setUrl(server.getUrl().toString()));
        routing.addShardsBuilder()
                .setLeader(servers.get(0).id)
                .addAllReplicas(
                        servers.stream().limit(3).map(server -> server.id).toList());
        return routing;
    }

    static void publishRouting(List<StubStreamServer> servers, Routing.Builder routing) {
        servers.forEach(server -> server.publishRouting(routing));
    }

    static ClientOptions createStreamOptions(StubStreamServer seed) {
        return new ClientOptions(List.of(seed.getUrl())).setIoThreadCount(2).setTimeout(Duration.ofSeconds(20));
    }

    List<StubStreamServer> startCluster(int serverCount) {
        List<StubStreamServer> servers = IntStream.rangeClosed(1, serverCount)
                .mapToObj(id -> register(new StubStreamServer(id, 0, null)))
                .toList();
        publishRouting(servers, createRouting(servers));
        return servers;
    }

    StitchgraphClient createRoutedClient(ClientOptions options) {
        StitchgraphClient client = createClient(options);
        client.warmUp();
        assertThat(client.isRouted()).isTrue();
        return client;
    }
}
