package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.ServerStatus.State;
import java.io.File;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the console in headless Chromium. Skipped unless chromium and chromedriver are on the PATH. */
@Tag("slow")
class ConsoleBrowserTest {
    private static ChromeDriver browser;

    @AutoClose
    private TestServer server = new TestServer();

    @BeforeAll
    static void startBrowser() {
        Optional<File> chromium = findExecutable("chromium");
        Optional<File> driver = findExecutable("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium and chromedriver must be on the PATH");
        var options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments(
                        "--headless",
                        "--window-size=1400,900",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium's sandbox refuses to start as root.
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.get())
                        .build(),
                options);
        browser.manage().timeouts().implicitlyWait(Duration.ofSeconds(30));
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    /** Script errors and policy violations are logged. So are refused requests, which tests cause on purpose. */
    @AfterEach
    void checkBrowserLog() {
        browser.get("about:blank");
        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                .extracting(LogEntry::getMessage)
                .allMatch(message -> message.contains("/v1/") || message.contains("[DOM]"));
    }

    @Test
    void drawsAComponentStepsThroughItsChangesAndBans() throws Exception {
        RawClient client = server.connect();
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'card:9','type':'paid_with'}]}");
        client.post("/v1/edges", "{'edges':[{'source':'other:1','target':'other:2'}]}");
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'device:4','type':'used'}]}");
        client.post("/v1/edges", "{'edges':[{'source':'other:1','target':'other:3'}]}");
        openPage("");
        browser.findElement(By.id("search-key")).sendKeys("card:9", Keys.ENTER);
        waitForTexts(".node text", "card:9", "account:1", "device:4");
        waitForTexts(".link text", "paid_with", "used");

        click("#earlier");
        waitForTexts(".node text", "card:9", "account:1");
        assertThat(browser.getCurrentUrl()).endsWith("?node=card%3A9&version=2");
        assertThat(browser.findElement(By.id("ban")).isEnabled()).isFalse();
        click("#later");
        waitForTexts("#past-notice", "This is the graph as of version 3. The latest version is 4.");
        click("#latest");
        waitForTexts("#past-notice");

        click("#members li:first-child button");
        click("#ban");
        click("dialog .primary");
        waitForTexts(".node.banned text", "account:1");
        waitForTexts("#verdict", "1 banned member");
        click(".node.banned .body");
        click("#ban");
        click("dialog .primary");
        waitForTexts("#verdict", "No banned members");
        assertThat(server.service.banChanges).extracting(BanChange::banned).containsExactly(true, false);
    }

    @Test
    void stepsAcrossSkippedVersions() throws Exception {
        RawClient client = server.connect();
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'card:9'}]}");
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'device:4'}]}");
        server.service.gapStart = server.service.version;
        server.service.gapEnd = 1L << 45;
        server.service.version = server.service.gapEnd;
        client.post("/v1/edges", "{'edges':[{'source':'other:1','target':'other:2'}]}");
        openPage("?node=card:9");
        waitForTexts(".node text", "card:9", "account:1", "device:4");

        click("#earlier");

        waitForTexts(".node text", "card:9", "account:1");
    }

    @Test
    void rendersMarkupInKeysAndTypesAsText() throws Exception {
        String key = "<img src=x>:<b>&amp;";
        server.connect()
                .post("/v1/edges", "{'edges':[{'source':'" + key + "','target':'" + key + "','type':'<i>x</i>'}]}");

        openPage("?node=" + URLEncoder.encode(key, UTF_8));

        waitForTexts("#node-key, .node text, #members .key", key, key, key);
        waitForTexts(".link text", "<i>x</i>");
        waitForTexts("main img, main b, main i");
    }

    @Test
    void marksAPartialDrawingAndPagesTheMembers() throws Exception {
        server.addStar("hub:1", 2000);
        server.connect().post("/v1/bans", "{'nodes':['account:1999'],'banned':true}");

        openPage("?node=hub:1");
        waitForTexts("#member-range", "1–50 of 2,001");
        assertThat(readTexts("#partial-notice").getFirst())
                .startsWith("Partial drawing: only the first 500 edges, with 501 of 2,001 nodes.");
        click("#next-page");
        waitForTexts("#member-range", "51–100 of 2,001");
        click("#previous-page");
        waitForTexts("#member-range", "1–50 of 2,001");
        click("#banned-only");
        waitForTexts("#members .key", "account:1999");
    }

    @Test
    void showsARefusalInsteadOfAnEarlierAnswer() throws Exception {
        openPage("?node=card:0&version=0");
        waitForTexts("#verdict", "No such node at version 0");

        server.service.failure = ErrorCode.UNAVAILABLE;
        click("#latest");

        waitForTexts("#error", "UNAVAILABLE: injected failure of shard 7");
        waitForTexts("#verdict");
        assertThat(browser.getTitle()).isEqualTo("Stitchgraph");
    }

    @Test
    void clearsTheFilterWhoseListingFailed() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        waitForTexts("#member-range", "1–2 of 2");

        server.service.failure = ErrorCode.UNAVAILABLE;
        click("#banned-only");

        waitForTexts("#error", "UNAVAILABLE: injected failure of shard 7");
        assertThat(browser.findElement(By.id("banned-only")).isSelected()).isFalse();
    }

    @Test
    void readsAgainWhenRestoredFromTheBrowsersCache() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        waitForTexts("#verdict", "No banned members");
        server.connect().post("/v1/bans", "{'nodes':['card:9'],'banned':true}");

        browser.executeScript("window.dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))");

        waitForTexts("#verdict", "1 banned member");
    }

    @Test
    void asksForATokenAndShowsTheCluster() throws Exception {
        server.close();
        server = TestServer.startWithTokens(null);
        server.addStar("hub:1", 1);

        openPage("cluster.html");
        browser.findElement(By.id("token")).sendKeys("read-token", Keys.ENTER);
        waitForTexts("#groups td:nth-child(2)", "server 1", "server 0", "none");
        waitForTexts("#groups td:last-child", "–", "0", "1");

        openPage("?node=hub:1");
        waitForTexts("#ban", "Ban");
        click("#ban");
        click("dialog .primary");
        browser.findElement(By.id("token")).sendKeys("write-token", Keys.ENTER);
        waitForTexts("#verdict", "1 banned member");
    }

    @Test
    void bansTheStoredNodeForAKeyThatWasPastedWithWhitespace() throws Exception {
        server.addStar("card:9", 1);
        openPage("");
        searchKey(" card:9\u00a0 ");
        waitForTexts("#node-key", "card:9");
        assertThat(browser.getCurrentUrl()).endsWith("?node=card%3A9");
        click("#ban");
        click("dialog .primary");
        waitForTexts("#verdict", "1 banned member");
        assertThat(server.service.banChanges)
                .extracting(change -> new String(change.node(), UTF_8))
                .containsExactly("card:9");
    }

    @Test
    void reachesAStoredKeyThatHasSurroundingWhitespace() throws Exception {
        server.connect()
                .post(
                        "/v1/edges",
                        "{'edges':[{'source':'card:9','target':'card:8 '},{'source':'card:9 ','target':'a'}]}");
        openPage("");
        searchKey("card:8 ");
        waitForTexts("#node-key, #other-key", "card:8 ");
        searchKey("card:9 ");
        waitForTexts("#node-key, #other-key", "card:9", "“card:9 ”");
        click("#other-key");
        waitForTexts("#node-key, #other-key", "card:9 ", "“card:9”");
    }

    @Test
    void warnsThatBanningAnAbsentNodeCreatesIt() throws Exception {
        openPage("?node=card:0");
        waitForTexts("#verdict", "No such node at version 0");
        click("#ban");
        waitForTexts("dialog h1, dialog .primary", "This node does not exist", "Create and ban");
        click("dialog .primary");
        waitForTexts("#ban-result", "The ban of “card:0” created a new node at version 1.");
    }

    @Test
    void reportsAPendingBanAfterTheMemberListChanged() throws Exception {
        Runnable ban = startHeldBan();
        click("#banned-only");
        waitForTexts("#member-range", "None");
        assertThat(browser.findElement(By.id("ban")).isEnabled()).isFalse();
        ban.run();
        waitForTexts("#ban-result, #verdict", "The ban of “card:9” is in effect at version 2.", "1 banned member");
    }

    @Test
    void keepsTheFailureOfAPendingBanVisible() throws Exception {
        Runnable ban = startHeldBan();
        click("#banned-only");
        waitForTexts("#member-range", "None");
        server.service.failure = ErrorCode.UNAVAILABLE;
        ban.run();
        TestServer.waitUntil(() -> !readTexts("#ban-result.bad").isEmpty());
        server.service.failure = null;
        click("#banned-only");
        waitForTexts("#member-range", "1–2 of 2");
        assertThat(readTexts("#ban-result")).singleElement().asString().contains("was not confirmed", "UNAVAILABLE");
    }

    @Test
    void reportsABanThatANewerUnbanSuperseded() throws Exception {
        Runnable ban = startHeldBan();
        server.connect()
                .post(
                        "/v1/bans",
                        "{'nodes':['card:9'],'banned':false,'basedOnVersion':" + server.service.version + "}");
        ban.run();
        waitForTexts(
                "#ban-result, #verdict",
                "The ban of “card:9” was skipped, because a newer request unbanned it.",
                "No banned members");
    }

    @Test
    void skipsBanAfterUnbanThatPageHasNotShown() throws Exception {
        server.connect().post("/v1/edges", "{'edges':[{'source':'account:9','target':'card:9'}]}");
        openPage("?node=card:9");
        waitForTexts("#verdict", "No banned members");
        click("#ban");
        server.connect()
                .post(
                        "/v1/bans",
                        "{'nodes':['card:9'],'banned':false,'basedOnVersion':" + server.service.version + "}");
        click("dialog .primary");
        waitForTexts("#ban-result", "The ban of “card:9” was skipped, because a newer request unbanned it.");
    }

    @Test
    void showsDownServersAndWaitingReplicas() throws Exception {
        openPage("cluster.html");
        waitForTexts("#servers .good, #problems p", "up", "up", "up");

        server.service.serverStates = Map.of(0, State.UP, 1, State.UP, 2, State.DOWN);
        server.service.isReady = false;

        waitForTexts(
                "#problems p",
                "Server 2 is down: it is stopped, hung or cut off.",
                "Not ready on this server (shard 1): waiting for a leader");
        waitForTexts("#servers .bad", "down");
        assertThat(readTexts("#summary .bad")).contains("2 of 3");
    }

    @Test
    void showsARestoreInProgress() throws Exception {
        server.service.restore = new RestoreStatus(7, "shard 1 is missing", List.of(18L), "a1");
        openPage("cluster.html");
        waitForTexts("#problems .bad", "A restore is in progress: shard 1 is missing");
    }

    @Test
    void hidesTheLastStatusOfAServerThatHangs() throws Exception {
        openPage("cluster.html");
        waitForTexts("#servers .good", "up", "up", "up");
        var resumption = new CompletableFuture<Void>();
        server.service.heldCallbacks.add(resumption::join);
        server.takeHeldCallback().run();
        try {
            waitForTexts("#error, .badge", "The server did not answer.");
        } finally {
            resumption.complete(null);
        }
        waitForTexts("#error, #servers .good", "up", "up", "up");
    }

    /** Confirms a ban of card:9 in the console, and returns the task that lets the service apply it. */
    private Runnable startHeldBan() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        waitForTexts("#verdict", "No banned members");
        click("#ban");
        server.service.isHolding = true;
        click("dialog .primary");
        Runnable ban = server.takeHeldCallback();
        server.service.isHolding = false;
        waitForTexts("#ban-result", "The ban of “card:9” is pending.");
        return ban;
    }

    private static void searchKey(String key) {
        browser.findElement(By.id("search-key")).clear();
        browser.findElement(By.id("search-key")).sendKeys(key, Keys.ENTER);
    }

    private void openPage(String suffix) {
        browser.get("http://127.0.0.1:" + server.getPort() + "/console/" + suffix);
    }

    private static void click(String selector) throws Exception {
        TestServer.waitUntil(() -> !"true".equals(browser.executeScript("return document.body.ariaBusy")));
        browser.findElement(By.cssSelector(selector)).click();
    }

    private static void waitForTexts(String selector, String... expectedTexts) throws Exception {
        try {
            TestServer.waitUntil(() -> readTexts(selector).equals(List.of(expectedTexts)));
        } catch (AssertionError _) {
            assertThat(readTexts(selector)).as(selector).containsExactly(expectedTexts);
        }
    }

    /** Returns the text of each visible match. */
    private static List<String> readTexts(String selector) {
        Object texts = browser.executeScript(
                "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.textContent)",
                selector);
        return ((List<?>) texts).stream().map(String::valueOf).toList();
    }

    private static Optional<File> findExecutable(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
    }
}
