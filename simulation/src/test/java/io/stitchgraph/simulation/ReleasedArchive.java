package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The data of three real servers of an earlier release, for simulated machines. ReleasedClusterIT uses the same archives. */
record ReleasedArchive(Path directory) {
    static final List<Integer> SERVER_IDS = List.of(0, 1, 2);
    private static final String STATE_PREFIX = "state-";

    static ReleasedArchive unpackArchive(String release, Path directory) throws IOException, InterruptedException {
        String archive = "../cli/src/test/resources/released-data/cluster-" + release + ".tar.gz";
        assertThat(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString())
                        .start()
                        .waitFor())
                .isZero();
        return new ReleasedArchive(directory);
    }

    /** Returns a cluster whose servers have these files, and are stopped. */
    GraphCluster createCluster(long seed) throws IOException {
        String clusterId = findStateDirectory(0).getFileName().toString().split("-", -1)[1];
        var machines = new SimulatedCluster(seed, clusterId);
        for (int serverId : SERVER_IDS) {
            Path state = findStateDirectory(serverId);
            var editor = new DiskEditor(machines.getServer(serverId).getDisk());
            try (Stream<Path> paths = Files.walk(state)) {
                for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                    editor.writeFile(state.relativize(file).toString(), Files.readAllBytes(file));
                }
            }
        }
        List<ServerAddress> founders = SERVER_IDS.stream()
                .map(id -> new ServerAddress(id, "127.0.0.1:" + (7493 + id), "", "machine-" + id, "local"))
                .toList();
        return new GraphCluster(machines, new ClusterSettings(1, 3, founders, 512, 100, 4096, 25, 0));
    }

    private Path findStateDirectory(int serverId) throws IOException {
        try (Stream<Path> entries = Files.list(directory.resolve("server-" + serverId + "/data"))) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith(STATE_PREFIX))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
