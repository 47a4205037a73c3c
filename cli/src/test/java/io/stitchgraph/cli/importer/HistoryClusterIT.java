package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Times, expiry and the reasons of bans through the commands, against clusters of real processes. */
@Timeout(300)
class HistoryClusterIT extends RestoreTestBase {
    @Test
    void takesATimeWhereverItTakesAVersion() throws Exception {
        long firstVersion = client.writeEdges(List.of(new Edge("account:1", "card:1")));
        Instant between = waitForDistinctTime();
        long secondVersion = client.writeEdges(List.of(new Edge("account:2", "card:1")));
        String end = waitForDistinctTime().atOffset(ZoneOffset.ofHours(2)).toString();
        String time = between.toString();

        assertThat(client.findVersion(between).version()).isEqualTo(firstVersion);
        assertThat(client.findTime(secondVersion).time()).isBetween(between, Instant.now());
        assertThat(runSuccessfully(cluster, "version-at", end).output()).startsWith("version " + secondVersion);
        assertThat(runSuccessfully(cluster, "component", "card:1", "--version", time)
                        .output())
                .contains("2 nodes");
        assertThat(runSuccessfully(cluster, "export", "--version", time).output())
                .contains("account:1")
                .doesNotContain("account:2");
        assertThat(runCommand(cluster, "members", "card:1", "--version", "2020-01-01")
                        .error())
                .contains("the first time");
        assertThat(runCommand(cluster, "members", "card:1", "--version", "2999-01-01")
                        .error())
                .contains("in the future");
        assertThat(runCommand(cluster, "members", "card:1", "--version", "noon").exitCode())
                .isEqualTo(2);

        runSuccessfully(cluster, "remove", "versions", time, end, "--yes");
        assertThat(readEdges()).containsExactly(new Edge("account:1", "card:1"));
    }

    /** Returns a time that is further from every write than the rounding of version times. */
    private static Instant waitForDistinctTime() throws InterruptedException {
        Thread.sleep(150);
        Instant time = Instant.now();
        Thread.sleep(150);
        return time;
    }
}
