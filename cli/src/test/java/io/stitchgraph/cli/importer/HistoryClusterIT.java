package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.BanEvent;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

    @Test
    void showsTheReasonsOfBansAndRestoresTheLastOnes() throws Exception {
        client.writeEdges(List.of(new Edge("account:1", "card:1"), new Edge("account:2", "card:2")));
        runSuccessfully(cluster, "ban", "account:1", "--reason", "chargeback");
        runSuccessfully(cluster, "ban", "account:1", "--reason", "ring \"\u00e4\"", "--reference", "CASE-1");
        List<String> rows =
                new ArrayList<>(List.of("node,reason,case", "account:2,\"two\nlines" + "x".repeat(300) + "\",7"));
        IntStream.range(0, 2000).forEach(index -> rows.add("device:" + index + ",emulator,CASE-" + index));
        runSuccessfully(cluster, "import", "--bans", "--reference-column", "case", writeFile(rows));
        runSuccessfully(cluster, "unban", "device:1", "--reason", "cleared");

        assertThat(runSuccessfully(cluster, "bans", "device:1").output())
                .containsSubsequence("\tban\temulator\tCASE-1\t", "\tunban\tcleared\t");
        assertThat(runSuccessfully(cluster, "path", "card:1").output()).contains("reason: ring", "reference: CASE-1");
        assertThat(runCommand(cluster, "ban", "account:1", "--reason", "\u00e4".repeat(129))
                        .error())
                .contains("reason");
        String backup = directory.resolve("backup.jsonl").toString();
        runSuccessfully(cluster, "export", "--output", backup);

        LocalCluster copy = LocalCluster.start(directory.resolve("other"), 1, 2, TestPorts.reserveRange());
        try (var copyClient = new StitchgraphClient(new ClientOptions(copy.getUrls()))) {
            runSuccessfully(copy, "import", backup);

            assertThat(copyClient.listBans("account:1", ReadMode.FRESH))
                    .toIterable()
                    .extracting(BanEvent::reason, BanEvent::reference)
                    .containsExactly(tuple("ring \"\u00e4\"", "CASE-1"));
            assertThat(copyClient.listBans("device:1999", ReadMode.FRESH).next().reference())
                    .isEqualTo("CASE-1999");
            var answer = (NearestBan.Answer) copyClient
                    .writeEdges(
                            List.of(new Edge("account:3", "card:2")),
                            List.of("account:3"),
                            SearchOptions.DEFAULT.withMaxDegree(5),
                            ReadMode.FRESH)
                    .nearestBans()
                    .getFirst();
            assertThat(answer.path().reason())
                    .startsWith("two linesx")
                    .endsWith("x...")
                    .hasSize(256);
        } finally {
            copy.delete();
        }
    }

    @Test
    void keepsTimeAndTokenNameOfBansInRestoreAndIncrement() throws Exception {
        var original = new BanOptions("chargeback", null, null, Instant.parse("2025-03-01T10:00:00Z"), "analysts");
        client.changeBans(List.of("account:1"), true, original);
        client.writeBans(List.of("account:2"), true);
        long version = client.changeBans(List.of("account:3"), true, BanOptions.NONE.withReason("ring"))
                .version();
        String backup = directory.resolve("backup.jsonl").toString();
        runSuccessfully(cluster, "export", "--output", backup, "--version=" + version);
        LocalCluster copy = LocalCluster.start(directory.resolve("other"), 1, 2, TestPorts.reserveRange());
        try (var copyClient = new StitchgraphClient(new ClientOptions(copy.getUrls()))) {
            runSuccessfully(copy, "import", backup);
            assertThat(readLastBans(copyClient)).isEqualTo(readLastBans(client)).startsWith(original);

            // Only the time distinguishes this ban from the one that the copy has.
            client.writeBans(List.of("account:3"), false);
            client.changeBans(List.of("account:3"), true, BanOptions.NONE.withReason("ring"));
            String increment = directory.resolve("increment.jsonl").toString();
            runSuccessfully(cluster, "export", "--output", increment, "--after-version=" + version);
            runSuccessfully(copy, "import", increment);
            assertThat(readLastBans(copyClient)).isEqualTo(readLastBans(client));
        } finally {
            copy.delete();
        }
    }

    private static List<BanOptions> readLastBans(StitchgraphClient reader) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(index -> {
                    List<BanEvent> events = new ArrayList<>();
                    reader.listBans("account:" + index, ReadMode.FRESH).forEachRemaining(events::add);
                    return events.getLast();
                })
                .map(event -> new BanOptions(event.reason(), event.reference(), null, event.time(), event.tokenName()))
                .toList();
    }

    @Test
    void expiresEdgesOnRequestAndRoutinely() throws Exception {
        assertThat(runSuccessfully(cluster, "settings", "--set", "expiryPeriodDays=0.00001")
                        .output())
                .contains("edgeLifetimeDays=default", "expiryPeriodDays=0.00001");
        assertThat(runCommand(cluster, "settings", "--set", "edgeLifetimeDays=0")
                        .error())
                .contains("edgeLifetimeDays must be null or a number");
        var renewed = new Edge("account:1", "card:1");
        client.writeEdges(List.of(renewed, new Edge("account:2", "card:1")));
        Thread.sleep(3000);
        String time = Instant.now().toString();
        client.writeEdges(List.of(renewed));

        assertThat(runCommand(cluster, "remove", "unseen", "--last-seen-before", "2999-01-01", "--yes")
                        .error())
                .contains("in the future");
        assertThat(runSuccessfully(cluster, "remove", "unseen", "--last-seen-before", time, "--isolated-nodes", "--yes")
                        .output())
                .startsWith("removed 1 edge and 1 node");
        assertThat(readEdges()).containsExactly(renewed);

        runSuccessfully(cluster, "settings", "--set", "edgeLifetimeDays=0.00003", "--unset", "expiryPeriodDays");
        while (client.readComponent("card:1", ReadMode.FRESH).component().exists()) {
            Thread.sleep(100);
        }
    }

    /** Returns a time that is further from every write than the rounding of version times. */
    private static Instant waitForDistinctTime() throws InterruptedException {
        Thread.sleep(150);
        Instant time = Instant.now();
        Thread.sleep(150);
        return time;
    }
}
