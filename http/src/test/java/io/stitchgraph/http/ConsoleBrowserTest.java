package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.protocol.api.ErrorCode;
import java.io.File;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the console in headless Chromium. Skipped unless chromium and chromedriver are on the PATH. */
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
