package io.stitchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BanCommandTest {
    @Test
    void reportsSkippedNodes(@TempDir Path directory) throws Exception {
        LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 1, 2, TestPorts.reserveRange());
        try {
            String banVersion = runCommand(cluster, 0, "ban", "card:1").replaceAll("(?s).*version (\\d+).*", "$1");
            assertThat(runCommand(cluster, 0, "unban", "card:3")).endsWith(", based on version " + banVersion + "\n");
            assertThat(runCommand(cluster, 1, "unban", "card:1", "card:2", "--based-on-version=0"))
                    .matches("unbanned 0 nodes \\(version \\d+\\), based on version 0\nskipped card:1\n");
            assertThat(runCommand(cluster, 1, "ban", "card:2", "card:4", "--based-on-version=0"))
                    .startsWith("banned 1 node ")
                    .contains("skipped card:2");
            assertThat(runCommand(cluster, 1, "ban", "card:2", "--based-on-version=0", "--json"))
                    .endsWith(",\"skippedNodes\":[\"card:2\"],\"basedOnVersion\":0}\n");
            assertThat(runCommand(cluster, 0, "unban", "card:1", "--json")).contains(",\"skippedNodes\":[],");
        } finally {
            cluster.delete();
        }
    }

    /** Returns the standard output. */
    private static String runCommand(LocalCluster cluster, int expectedExitCode, String... arguments) {
        var output = new StringWriter();
        var error = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(error, true))
                .execute(Stream.concat(
                                Stream.of(arguments),
                                Stream.of("--url=" + cluster.getUrls().getFirst()))
                        .toArray(String[]::new));
        assertThat(exitCode).as("%s", error).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
