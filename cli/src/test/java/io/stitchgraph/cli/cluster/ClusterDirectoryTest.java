package io.stitchgraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ServerAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    @Test
    void readsOtherConfigsWhileOneIsRetired(@TempDir Path path) throws Exception {
        ClusterDirectory directory = createDirectory(path);
        Path configFile = directory.getConfigFile(0);
        Path retiredFile = configFile.resolveSibling("config.json.removed");
        var renames = new FutureTask<Void>(() -> {
            for (int index = 0; index < 50_000; index++) {
                Files.move(configFile, retiredFile);
                Files.move(retiredFile, configFile);
            }
            return null;
        });
        assertThat(directory.readConfigs()).hasSize(3);

        Thread.ofPlatform().start(renames);
        try {
            while (!renames.isDone()) {
                assertThat(directory.readConfigs())
                        .map(config -> config.server().id())
                        .contains(1, 2);
            }
        } finally {
            renames.get();
        }
    }

    private static ClusterDirectory createDirectory(Path path) throws IOException {
        List<ServerAddress> servers = IntStream.range(0, 3)
                .mapToObj(id -> new ServerAddress(
                        id,
                        "127.0.0.1:" + (7401 + 4 * id),
                        "http://127.0.0.1:" + (7400 + 4 * id),
                        "machine-" + id,
                        "zone"))
                .toList();
        var sharedConfig = ClusterDirectory.SharedConfig.createCluster(servers, 3, null);
        var directory = new ClusterDirectory(path);
        for (ServerAddress server : servers) {
            directory.writeConfig(sharedConfig.configureServer(server, "127.0.0.1:7400", server.peerAddress(), "data"));
        }
        return directory;
    }
}
