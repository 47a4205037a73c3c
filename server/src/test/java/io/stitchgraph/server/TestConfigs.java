package io.stitchgraph.server;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import java.util.List;

final class TestConfigs {
    private TestConfigs() {}

    static ServerConfig createConfig(String clusterId, int serverId, int shardCount) {
        return createConfig(clusterId, serverId, shardCount, null);
    }

    static ServerConfig createConfig(String clusterId, int serverId, int shardCount, ServerConfig.Security security) {
        var server = new ServerAddress(serverId, "127.0.0.1:7401", "http://127.0.0.1:7400", "machine", "zone");
        return new ServerConfig(
                ServerConfig.FORMAT_VERSION,
                clusterId,
                server,
                "127.0.0.1:7400",
                "127.0.0.1:7401",
                "data",
                security,
                List.of("null"),
                ClusterSettings.createDefault(1, shardCount, List.of(server)));
    }
}
