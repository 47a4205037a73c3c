package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** No command may drop or lift a ban, or lose its time, without saying so. */
class BanRulesIT extends RestoreTestBase {
    @Test
    void erasureNamesTheBansThatItLifts() {
        client.writeEdges(List.of(new Edge("account:1", "card:1")));
        client.writeBans(List.of("account:1"), true);

        var result = runCommand(cluster, "erase", "account:1", "card:1");

        assertThat(result.exitCode()).isZero();
        assertThat(result.error()).contains("lifted the ban of account:1").doesNotContain("ban of card:1");
    }

    @Test
    void readsTheRemovalOfABannedNodeAsAnUnban() {
        client.writeBans(List.of("account:1"), true);
        runCommand(cluster, "remove", "nodes", "account:1", "--yes");

        assertThat(client.readRestoreBans(List.of("account:1")).unbannedNodes()).containsExactly("account:1");
    }

    @Test
    void importFailsIfARetentionMakesItSkipAnUnban() throws Exception {
        client.writeBans(List.of("account:1"), true);
        var isRetained = new AtomicBoolean();

        var result = runIntercepted(
                path -> {
                    if (path.equals("/v1/bans") && !isRetained.getAndSet(true)) {
                        long version = client.writeEdges(List.of(new Edge("account:2", "card:2")));
                        client.awaitOperation(client.startRetention(version).operationId(), _ -> {});
                    }
                    return true;
                },
                writeFile(List.of("node,banned", "account:1,false")));

        assertThat(result.exitCode()).isOne();
        assertThat(result.error()).contains("skipped account:1", "no longer has the version");
    }

    @Test
    void undoOfAPipeWithABadRowRemovesOnlyItsNewEdges() throws Exception {
        client.writeEdges(List.of(new Edge("account:2", "card:2")));

        Matcher undo = Pattern.compile("remove edges (\\S+) --verbatim-keys --placeholder-ids '' ")
                .matcher(importPipeBesideOtherWriter(/* admitsExport= */ true));

        assertThat(undo.find()).isTrue();
        ClusterCommands.runSuccessfully(
                cluster, "remove", "edges", undo.group(1), "--verbatim-keys", "--placeholder-ids", "", "--yes");
        Files.delete(Path.of(undo.group(1)));
        assertThat(readEdges())
                .containsExactlyInAnyOrder(new Edge("account:2", "card:2"), new Edge("payer:1", "shop:1"));
    }

    @Test
    void undoOfAPipeWithABadRowSaysWhatItNeeds() throws Exception {
        assertThat(importPipeBesideOtherWriter(/* admitsExport= */ false))
                .contains("remove edges INPUT ", "replace INPUT", "first delete the bad rows");
    }

    /** Returns the standard error. */
    private String importPipeBesideOtherWriter(boolean admitsExport) throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Thread.startVirtualThread(() -> {
            try {
                Files.writeString(pipe, "account:1,card:1\naccount:2,card:2\naccount:3,null\n");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        return runIntercepted(
                        path -> path.equals("/v1/edges")
                                ? client.writeEdges(List.of(new Edge("payer:1", "shop:1"))) > 0
                                : admitsExport || !path.equals("/v1/export"),
                        pipe.toString())
                .error();
    }

    @Test
    void freshExportOfShardsFailsWithoutTheTimesOfBans() throws Exception {
        long version = client.writeBans(List.of("account:1"), true);
        Path output = directory.resolve("export");
        try (var proxy = new InterceptingProxy(cluster.getUrls().getFirst(), _ -> true)) {
            proxy.omitFromResponses(",\"time\":\"[^\"]*\"");

            var fresh = runCommand(proxy.getUrl(), "export", "--per-shard", "--output=" + output);
            assertThat(fresh.exitCode()).isOne();
            assertThat(fresh.error()).contains("no time for 1 ban change");
            assertThat(output).doesNotExist();

            var pinned =
                    runCommand(proxy.getUrl(), "export", "--per-shard", "--output=" + output, "--version=" + version);
            assertThat(pinned.exitCode()).isZero();
            assertThat(pinned.error()).contains("no time for 1 ban change");
        }
    }
}
