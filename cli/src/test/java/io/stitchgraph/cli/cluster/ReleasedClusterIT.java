package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts on the data directories of three killed servers of each release, of which one lags, and expects the answers
 * that this release gave. released-data/create-cluster.sh describes the graph.
 */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedClusterIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String EXPORT_SUFFIX = ".export.jsonl";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void answersAsTheReleaseDidAndAcceptsWrites(String release) throws Exception {
        try (var cluster = new ReleasedCluster(release, directory)) {
            cluster.startServer(0);
            cluster.startServer(1);
            if (release.compareTo("0.6.0") < 0) {
                cluster.waitForStatus(
                        1,
                        status -> String.valueOf(status.replicas().getFirst().waitReason())
                                .startsWith("migrating: waiting for servers [2]"));
            }
            cluster.startServers();
            checkStoredVersions(cluster);
            try (StitchgraphClient client = cluster.openClient(0)) {
                checkBanRequests(client);
                checkPayment(client);
            }
            runCommand("audit", "--url", cluster.getUrl(0));

            runCommand("cluster", "finalize-upgrade", "--url", cluster.getUrl(0));

            cluster.killServers();
            cluster.startServers();
            checkStoredVersions(cluster);
        }
    }

    @Test
    void migratesWithoutExcludedServer() throws Exception {
        try (var cluster = new ReleasedCluster("0.5.0", directory)) {
            cluster.startServer(0);
            cluster.startServer(1, "--without-server", "2");

            cluster.waitForStatus(
                    0,
                    status -> String.valueOf(status.replicas().getFirst().waitReason())
                            .startsWith("unverified"));

            // The archive has no markers, as after a reboot, so a root of three needs its third server.
            runProcess(
                    new ProcessBuilder(
                            "rm", "-r", directory.resolve("server-2/data").toString()),
                    0);
            cluster.startServers();

            cluster.waitForStatus(2, status -> status.getClusterVersion() == 7);
            try (StitchgraphClient client = cluster.openClient(0)) {
                checkPayment(client);
            }
            assertThat(cluster.readLog(0)).contains("excluded the data directories of servers [2]");
        }
    }

    private void checkStoredVersions(ReleasedCluster cluster) throws IOException {
        List<Long> versions;
        try (Stream<Path> files = Files.list(directory.resolve("expected"))) {
            versions = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(EXPORT_SUFFIX))
                    .map(name -> Long.valueOf(name.replace(EXPORT_SUFFIX, "")))
                    .toList();
        }
        assertThat(versions).hasSizeGreaterThanOrEqualTo(3);
        for (int serverId : ReleasedCluster.SERVER_IDS) {
            try (StitchgraphClient client = cluster.openClient(serverId)) {
                for (long version : versions) {
                    Path export = directory.resolve("actual.jsonl");
                    runCommand("export", "--url", cluster.getUrl(serverId), "--version", version, "--output", export);
                    assertThat(readRecords(export))
                            .containsExactlyInAnyOrderElementsOf(
                                    readRecords(directory.resolve("expected/" + version + EXPORT_SUFFIX)));
                    checkComponents(client, version);
                    checkNeighbors(client, version, readRecords(export));
                }
            }
        }
    }

    /** Returns an export's edges, ban changes and nodes, without the fields that later releases have added. */
    private static List<JsonNode> readRecords(Path export) throws IOException {
        List<JsonNode> records = new ArrayList<>();
        for (String line : Files.readAllLines(export)) {
            var record = (ObjectNode) JSON.readTree(line);
            if (record.has("source") || record.has("node")) {
                records.add(record.retain("source", "target", "type", "node", "banned", "version"));
            }
        }
        return records;
    }

    /** The client repeats a call that the unfinished backfill refuses. */
    private static void checkNeighbors(StitchgraphClient client, long version, List<JsonNode> records) {
        for (String node : List.of("account:5", "device:0", "address:straße 1", "restored:100", "loaded:0")) {
            List<VersionedEdge> expected = records.stream()
                    .filter(record -> record.path("source").asText().equals(node)
                            || record.path("target").asText().equals(node))
                    .map(record -> new VersionedEdge(
                            record.get("source").asText(),
                            record.get("target").asText(),
                            record.get("type").asText(),
                            record.get("version").asLong()))
                    .toList();
            assertThat(client.listNeighbors(node, ReadMode.pinned(version)))
                    .toIterable()
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private void checkComponents(StitchgraphClient client, long version) throws IOException {
        JsonNode expected = JSON.readTree(directory
                        .resolve("expected/" + version + ".components.json")
                        .toFile())
                .get("components");
        List<Component> actual = client.readComponents(expected.findValuesAsText("node"), ReadMode.pinned(version))
                .components();
        assertThat(actual).hasSize(expected.size());
        for (int index = 0; index < actual.size(); index++) {
            JsonNode answer = expected.get(index);
            assertThat(actual.get(index))
                    .as("version=%d", version)
                    .returns(answer.get("node").asText(), Component::node)
                    .returns(answer.get("exists").asBoolean(), Component::exists)
                    .returns(answer.path("banned").asBoolean(), Component::banned)
                    .returns(answer.path("componentId").textValue(), Component::componentId)
                    .returns(answer.path("size").asLong(), Component::size)
                    .returns(answer.path("bannedCount").asLong(), Component::bannedCount);
        }
    }

    /** An unban that is based on a version before a stored ban request must skip its node. */
    private void checkBanRequests(StitchgraphClient client) throws IOException {
        for (String line : Files.readAllLines(directory.resolve("expected/requests.txt"))) {
            String[] fields = line.split(" ", -1);
            List<String> nodes = List.of(fields[0]);
            if (List.of("account:1", "account:4", "restored:4", "absent:banned").containsAll(nodes)) {
                assertThat(client.changeBans(nodes, false, Long.parseLong(fields[2]))
                                .skippedNodes())
                        .isEqualTo(nodes);
            }
        }
        List<String> nodes = List.of("account:1", "restored:1");
        assertThat(client.changeBans(nodes, false, client.readVersion()).skippedNodes())
                .isEmpty();
        assertThat(client.readComponents(nodes, ReadMode.FRESH).components()).noneMatch(Component::banned);
    }

    private static void checkPayment(StitchgraphClient client) {
        List<Component> parts = client.readComponents(List.of("account:4", "restored:4"), ReadMode.FRESH)
                .components();
        List<Edge> edges = List.of(new Edge("account:4", "card:new"), new Edge("restored:4", "card:new"));

        assertThat(client.writeEdges(edges, List.of("card:new")).components().getFirst())
                .returns(parts.stream().mapToLong(Component::size).sum() + 1, Component::size)
                .returns(parts.stream().mapToLong(Component::bannedCount).sum(), Component::bannedCount);
    }
}
