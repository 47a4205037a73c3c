package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import java.nio.file.Path;
import java.util.List;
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
