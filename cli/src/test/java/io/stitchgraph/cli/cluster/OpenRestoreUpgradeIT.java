package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.Main;
import io.stitchgraph.client.BanStates;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Finishes the restore that released-data/create-open-restore.sh has begun with release 0.5.0. */
@Timeout(300)
class OpenRestoreUpgradeIT {
    private static final List<String> CARDS =
            IntStream.rangeClosed(1, 30).mapToObj(index -> "card:" + index).toList();

    @TempDir
    Path directory;

    @Test
    void refusesChecksUntilTheNewestExportIsWhole() throws Exception {
        String archive = "src/test/resources/released-data/open-restore-0.5.0.tar.gz";
        runProcess(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString()), 0);
        int port = TestPorts.reserveRange();
        URI url = URI.create("http://127.0.0.1:" + port);
        Path configFile = directory.resolve("config.json");
        Files.writeString(
                configFile,
                Files.readString(configFile).replace(":7490", ":" + port).replace(":7491", ":" + (port + 1)));
        Process server = prepareServer(configFile, 0)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        ClientOptions options = new ClientOptions(List.of(url))
                .setTimeout(Duration.ofMinutes(2))
                .setHttpOnly(true);
        try (var client = new StitchgraphClient(options);
                var singleAttemptClient = new StitchgraphClient(options.setMaxAttempts(1))) {
            client.readVersion();
            assertThatThrownBy(() -> singleAttemptClient.readComponents(CARDS, ReadMode.FRESH))
                    .hasMessageContaining("lacks 1 of 2 shards (1)");
            // The stored states of both exports are decisions.
            BanStates states = client.readRestoreBans(
                    CARDS.stream().map(card -> card.replace("card", "account")).toList());
            assertThat(states.bannedNodes()).hasSize(4);
            assertThat(client.changeBans(states.unbannedNodes(), true, 0).skippedNodes())
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(states.unbannedNodes());

            assertThat(runImport(url, "newer/shard-0001.jsonl")).isZero();

            assertThat(client.readComponents(CARDS, ReadMode.FRESH).components())
                    .allMatch(card -> card.size() == 2)
                    .filteredOn(card -> card.bannedCount() > 0)
                    .extracting(Component::node)
                    .isEqualTo(IntStream.iterate(1, index -> index <= 21, index -> index + 2)
                            .mapToObj(index -> "card:" + index)
                            .toList());
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    private int runImport(URI url, String fileName) {
        return Main.createCommandLine()
                .execute("import", "--url=" + url, directory.resolve(fileName).toString());
    }
}
