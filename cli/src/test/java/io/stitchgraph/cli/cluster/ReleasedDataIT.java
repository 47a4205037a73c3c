package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directory that each release wrote. released-data/create.sh describes its graph. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedDataIT {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void readsEveryOldVersionAndAcceptsWrites(String release, @TempDir Path directory) throws Exception {
        Path archive = Path.of("src/test/resources/released-data", release + ".tar.gz");
        runProcess(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()), 0);
        int port = TestPorts.reserveRange();
        Path configFile = directory.resolve("config.json");
        Files.writeString(
                configFile,
                Files.readString(configFile).replace(":7490", ":" + port).replace(":7491", ":" + (port + 1)));
        Process server = prepareServer(configFile, 0)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        try (var client = new StitchgraphClient(new ClientOptions(List.of(URI.create("http://127.0.0.1:" + port))))) {
            while (!isReady(client)) {
                assertThat(server.isAlive())
                        .as(Files.readString(directory.resolve("server.log")))
                        .isTrue();
                Thread.sleep(100);
            }
            checkGraph(client, Files.readAllLines(directory.resolve("answers.jsonl")));
            assertThat(client.getStatus().version())
                    .as("the version after the upgrade's gap")
                    .isGreaterThan(1L << 22);
            checkBanDecisions(client);
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    private static void checkGraph(StitchgraphClient client, List<String> answers) throws Exception {
        assertThat(answers).hasSize(300);
        List<VersionedEdge> expectedEdges = new ArrayList<>();
        for (int index = 1; index <= answers.size(); index++) {
            JsonNode answer = new ObjectMapper().readTree(answers.get(index - 1));
            long version = answer.get("version").asLong();
            Component component = client.readComponent("node:" + index, ReadMode.pinned(version))
                    .component();

            assertThat(component.componentId())
                    .isEqualTo(answer.at("/components/0/componentId").asText());
            assertThat(component.size()).isEqualTo(index + 1);
            assertThat(component.bannedCount()).isEqualTo(index > 100 && index <= 200 ? 1 : 0);
            expectedEdges.add(new VersionedEdge("node:" + (index - 1), "node:" + index, Edge.DEFAULT_TYPE, version));
        }
        assertThat(client.listEdges("node:0", ReadMode.FRESH))
                .toIterable()
                .containsExactlyInAnyOrderElementsOf(expectedEdges);
        assertThat(client.writeEdges(List.of(new Edge("node:300", "node:301")), List.of("node:0"))
                        .components())
                .extracting(Component::size)
                .containsExactly(302L);
    }

    /** The stored ban and unban of node:100 count as decisions. */
    private static void checkBanDecisions(StitchgraphClient client) {
        List<Long> versions = new ArrayList<>();
        try (var export = client.openExport(ReadMode.FRESH)) {
            export.forEachRemaining(record -> {
                if (record instanceof BanChange change) {
                    versions.add(change.version());
                }
            });
        }
        assertThat(versions).hasSize(2);
        List<String> nodes = List.of("node:100");
        assertThat(client.changeBans(nodes, false, Collections.min(versions) - 1)
                        .skippedNodes())
                .isEqualTo(nodes);
        assertThat(client.changeBans(nodes, true, Collections.max(versions) - 1).skippedNodes())
                .isEqualTo(nodes);
        assertThat(client.changeBans(List.of("node:99", "node:100"), true, Collections.max(versions))
                        .skippedNodes())
                .isEmpty();
        assertThat(client.readComponent("node:0", ReadMode.FRESH).component().bannedCount())
                .isEqualTo(2);
    }

    private static boolean isReady(StitchgraphClient client) {
        try {
            return client.getStatus().ready();
        } catch (StitchgraphException _) {
            return false;
        }
    }
}
