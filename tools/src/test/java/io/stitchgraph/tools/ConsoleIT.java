package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.http.Browser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console against three server processes. */
@Timeout(300)
class ConsoleIT {
    private static final int SERVER_COUNT = 3;
    private static final int BATCH_SIZE = 10_000;

    /** Above the size from which the servers treat a component as heavy. */
    private static final int GIANT_ACCOUNT_COUNT = 70_000;

    @AutoClose
    private final Browser browser = new Browser();

    private LocalCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster =
                LocalCluster.start(directory, SERVER_COUNT, SERVER_COUNT, LocalCluster.findFreeBasePort(SERVER_COUNT));
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.delete();
        browser.checkLog();
    }

    @Test
    void explainsAPathInTheGiantAndObeysTheLimits() throws Exception {
        writeGiant();
        openPage(0, "?node=card:9");
        browser.waitForTexts("#verdict", "Ban 3 hops away");
        browser.waitForTexts(
                "#path li",
                "account:1 paid with card:9",
                "account:1 used device:4",
                "account:2 used device:4",
                "account:2 is banned");
        browser.waitForTexts(".node.on-path", "card:9", "account:1", "device:4", "account:2");
        assertThat(browser.readTexts(".node")).hasSize(5);
        browser.click(".node.hub");
        browser.click("#count");
        browser.waitForTexts("#degree", "70,000 edges");

        browser.submitText("#max-hops", "2");
        browser.waitForTexts("#verdict", "No ban within 2 hops");
        browser.submitText("#search-key", "account:500");
        browser.waitForTextContaining("#path", "The search stopped at 1 hub.");
        browser.submitText("#max-degree", "");
        browser.waitForTexts(".node.on-path", "account:500", "ip:carrier", "account:2");

        openPage(1, "cluster.html");
        browser.click("#largest a");
        browser.waitForTextContaining("#summary", "70,003");
    }

    @Test
    void removesAndBlocksAHubOnlyAfterTheConfirmation() throws Exception {
        writeGiant();
        openPage(0, "hubs.html");
        browser.waitForTexts("#largest tbody tr:first-child td", "ip:carrier", "70,000", "Remove…");
        browser.click("#largest button");
        browser.waitForTexts("dialog .primary", "Remove 70,000 edges");
        browser.click("dialog button[type=button]");
        openPage(1, "?node=account:1");
        browser.click(".node.hub");
        browser.click("#remove");
        browser.waitForTexts("dialog .primary", "Remove 70,000 edges");

        browser.click("dialog .primary");

        browser.waitForTextContaining("#action-result", "70,000 edges removed, and the key is blocked.");
        browser.waitForTexts("#degree, #member-range", "no such node", "1–4 of 4");
        try (var client = new StitchgraphClient(new ClientOptions(cluster.getUrls()))) {
            var edges = List.of(new Edge("account:1", "ip:carrier"));
            assertThat(client.writeEdgesSkippingInvalid(edges, List.of()).skippedEdges())
                    .containsExactly(0);
        }
    }

    @Test
    void saysWhetherTheClusterServesWhileItsServersDie() throws Exception {
        openPage(0, "cluster.html");
        browser.waitForTexts("#service.good", "The cluster serves checks.");
        killServer(2);
        browser.waitForTexts("#service.warning", "The cluster serves checks, but not all of its servers are up.");
        killServer(1);
        browser.waitForTextContaining("#service.bad", "This server does not serve checks.");
        openPage(0, "?node=card:9");
        browser.waitForTextContaining("#error", "UNAVAILABLE");
        browser.waitForTexts("#verdict .badge");

        openPage(0, "cluster.html");
        browser.waitForTextContaining("#service.bad", "This server does not serve checks.");
        killServer(0);
        browser.waitForTexts(
                "#error, #service, #other-server-links a",
                "The server did not answer.",
                cluster.getUrls().get(1).toString(),
                cluster.getUrls().get(2).toString());
    }

    private void writeGiant() {
        try (var client =
                new StitchgraphClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofMinutes(1)))) {
            for (int first = 0; first < GIANT_ACCOUNT_COUNT; first += BATCH_SIZE) {
                client.writeEdges(IntStream.range(first, first + BATCH_SIZE)
                        .mapToObj(index -> new Edge("account:" + index, "ip:carrier", "logged_in_from"))
                        .toList());
            }
            client.writeEdges(List.of(
                    new Edge("account:1", "card:9", "paid_with"),
                    new Edge("account:1", "device:4", "used"),
                    new Edge("account:2", "device:4", "used")));
            client.writeBans(List.of("account:2"), true);
        }
    }

    private void killServer(int serverId) throws Exception {
        ProcessHandle process = ProcessHandle.of(cluster.getPid(serverId)).orElseThrow();
        process.destroyForcibly();
        process.onExit().get();
    }

    private void openPage(int serverId, String suffix) {
        browser.driver.get(cluster.getUrls().get(serverId) + "/console/" + suffix);
    }
}
