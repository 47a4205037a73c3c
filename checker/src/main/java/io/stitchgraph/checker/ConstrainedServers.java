package io.stitchgraph.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A local cluster at the limits that the simulation lacks. It has the smallest heap, more data files than may be open at once, and
 * relays at any size.
 */
final class ConstrainedServers {
    /** Precedes each command, whose servers inherit the limits. */
    static final List<String> COMMAND_PREFIX =
            List.of("prlimit", "--nofile=256:256", "env", "STITCHGRAPH_SERVER_JAVA_OPTS=-Xms320m -Xmx320m");

    private static final int SHARDS_PER_SERVER = 6;

    private ConstrainedServers() {}

    /** Writes what 'cluster start' would create in directory, with other fixed settings. */
    static void writeConfigs(Path directory, int serverCount, int basePort, long hashSeed) throws IOException {
        String clusterId = "%016x".formatted(UUID.randomUUID().getMostSignificantBits());
        List<String> addresses = IntStream.range(0, serverCount)
                .mapToObj(id -> """
                        {"id": %d, "peerAddress": "127.0.0.1:%d", "url": "http://127.0.0.1:%d", "machine": "local-%d", "zone": "local"}""".formatted(id, basePort + serverCount + id, basePort + id, id))
                .toList();
        String settings = """
                {"hashSeed": %d, "shardCount": %d, "foundingServers": %s, "windowEntryCount": 65536, "heavyThreshold": 65536,
                 "checkpointBytes": 262144, "relayThreshold": 3, "dedicatedThreshold": 0}""".formatted(hashSeed, SHARDS_PER_SERVER * serverCount, addresses);
        for (int id = 0; id < serverCount; id++) {
            Path serverDirectory = Files.createDirectories(directory.resolve("server-" + id));
            Files.writeString(serverDirectory.resolve("config.json"), """
                    {"formatVersion": 2, "clusterId": "%s", "server": %s, "httpBindAddress": "127.0.0.1:%d", "peerBindAddress": "127.0.0.1:%d",
                     "dataDirectory": "data", "security": null, "placeholderIds": ["null", "undefined", "nan"], "settings": %s}
                    """.formatted(
                            clusterId, addresses.get(id), basePort + id, basePort + serverCount + id, settings));
            Files.writeString(serverDirectory.resolve("server-" + id + ".founding"), clusterId + "\n");
        }
    }
}
