package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.ServerStatus.State;
import io.stitchgraph.protocol.operation.OperationResult;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Drives the console against a fake service, whose searches find nothing. ConsoleIT uses real servers. */
@Tag("slow")
class ConsoleBrowserTest {
    @AutoClose
    private static Browser browser;

    @AutoClose
    private TestServer server = new TestServer();

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @BeforeEach
    void useLaptopScreen() {
        browser.setViewport(1366, 768);
    }

    @AfterEach
    void checkBrowserLog() {
        browser.checkLog();
    }

    @Test
    void stepsThroughEdgesAndALiftedBanWhileTheGraphMovesOn() throws Exception {
        RawClient client = server.connect();
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'card:9','type':'paid_with'}]}");
        client.post("/v1/edges", "{'edges':[{'source':'other:1','target':'other:2'}]}");
        client.post("/v1/bans", "{'nodes':['account:1'],'banned':true}");
        client.post("/v1/bans", "{'nodes':['account:1'],'banned':false,'basedOnVersion':3}");
        client.post("/v1/edges", "{'edges':[{'source':'account:1','target':'device:4','type':'used'}]}");
        openPage("");
        searchKey("card:9");
        browser.waitForTexts(".node", "card:9", "account:1", "device:4");
        browser.waitForTexts(".link text", "paid_with", "used");
        assertThat(browser.findElement("#permalink").getDomAttribute("href")).isEqualTo("?node=card%3A9&version=5");

        browser.click("#earlier");
        browser.waitForTexts(".node", "card:9", "account:1");
        assertThat(browser.findElement("#ban").isEnabled()).isFalse();
        browser.click("#earlier");
        browser.waitForTexts(".node.banned", "account:1");
        browser.click("#earlier");
        browser.waitForTexts("#past-notice", "This is the graph as of version 1. The latest version is 5.");

        client.post("/v1/edges", "{'edges':[{'source':'card:9','target':'account:2'}]}");
        for (int version = 3; version <= 5; version++) {
            browser.click("#later");
            browser.waitForTexts(
                    "#past-notice", "This is the graph as of version " + version + ". The latest version is 6.");
        }
        browser.click("#latest");
        browser.waitForTexts("#past-notice");
    }

    @Test
    void stepsToTheBanOfAnUndrawnNodeAndKeepsTheNoticeOfAPastVersion() throws Exception {
        server.addStar("ip:1", 40);
        RawClient client = server.connect();
        String otherEdge = "{'edges':[{'source':'other:1','target':'other:2'}]}";
        client.post("/v1/edges", otherEdge);
        client.post("/v1/bans", "{'nodes':['account:7'],'banned':true}");
        client.post("/v1/edges", otherEdge);
        client.post("/v1/edges", otherEdge);
        openPage("?node=account:5&version=1");
        browser.waitForTexts("#verdict, .node", "No ban in the component", "account:5", "ip:1");

        browser.click("#later");

        String pastNotice = "This is the graph as of version 3. The latest version is 5.";
        browser.waitForTexts("#verdict, #past-notice", "No ban within 4 hops", pastNotice);
        browser.click("#later");
        browser.waitForTexts(
                "#past-notice, #step-notice",
                pastNotice,
                "Found no later change of the drawn nodes or of the verdict.");
        browser.click("#earlier");
        browser.waitForTexts("#verdict, #step-notice", "No ban in the component");
    }

    @Test
    void stepsToNoExpiredVersion() throws Exception {
        server.addStar("card:9", 1);
        server.connect().post("/v1/edges", "{'edges':[{'source':'account:0','target':'device:4'}]}");
        server.service.firstReadableVersion = 2;
        openPage("?node=card:9");
        browser.waitForTexts(".node", "card:9", "account:0", "device:4");

        browser.click("#earlier");

        browser.waitForTexts("#error, #step-notice", "Found no earlier change of the drawn nodes or of the verdict.");
    }

    @Test
    void confirmsNoChangeByAStrayEnter() throws Exception {
        server.addStar("ip:1", 40);
        openPage("?node=ip:1");
        browser.click("#ban");
        browser.findElement("dialog");
        browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);
        browser.waitForTexts("dialog, #ban:enabled", "Ban");
        assertThat(server.service.banChanges).isEmpty();

        server.service.operations.removalResult = new OperationResult(1, Map.of("removedEdgeCount", 40L), List.of());
        browser.click("#remove");
        browser.waitForTexts("dialog .primary", "Remove 40 edges");
        assertThat(browser.driver.switchTo().activeElement().getText()).isEqualTo("Cancel");
        browser.driver.executeCdpCommand(
                "Input.dispatchKeyEvent",
                Map.of(
                        "type",
                        "keyDown",
                        "key",
                        "Enter",
                        "text",
                        "\r",
                        "windowsVirtualKeyCode",
                        13,
                        "autoRepeat",
                        true));
        browser.findElement("#block").sendKeys(Keys.ENTER);
        browser.waitUntilIdle();
        assertThat(server.service.operations.lastRemoval.isDryRun()).isTrue();

        browser.click("dialog .primary");
        browser.waitForTextContaining("#action-result", "40 edges removed, and the key is blocked");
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
        browser.waitForTexts(".node", "card:9", "account:1", "device:4");

        browser.click("#earlier");

        browser.waitForTexts(".node", "card:9", "account:1");
        assertThat(browser.driver.getCurrentUrl()).endsWith("?node=card%3A9&version=1");
    }

    @Test
    void keepsTheSelectionThePageAndTheFilterAcrossABanAndAReload() throws Exception {
        server.addStar("card:9", 120);
        openPage("?node=card:9");
        browser.click("#next-page");
        browser.waitForTexts("#member-range", "51–100 of 121");
        browser.click("#previous-page");
        browser.waitForTexts("#member-range", "1–50 of 121");
        browser.click("#next-page");
        browser.waitForTexts("#member-range", "51–100 of 121");
        String key = browser.readTexts("#members .key").getFirst();
        browser.click("#members li:first-child button");
        browser.click("#ban");
        browser.click("dialog .primary");
        browser.waitForTexts("#selected-key, #ban, #member-range", key, "Unban", "51–100 of 121");
        browser.click("#banned-only");
        browser.waitForTexts("#members .key", key);

        browser.driver.navigate().refresh();

        browser.waitForTexts("#selected-key, #ban, #members .key", key, "Unban", key);
        browser.click("#ban");
        browser.click("dialog .primary");
        browser.waitForTexts("#verdict", "No ban in the component");
        assertThat(server.service.banChanges).allMatch(change -> new String(change.node(), UTF_8).equals(key));
        assertThat(server.service.banChanges).extracting(BanChange::banned).containsExactly(true, false);
        browser.click("#action-result button");
        browser.waitForTexts("#action-result");
    }

    @Test
    void collapsesAHubAndRevealsItsBannedNeighborsFirst() throws Exception {
        server.addStar("ip:1", 2000);
        server.connect().post("/v1/bans", "{'nodes':['account:777'],'banned':true}");
        openPage("?node=account:5");
        browser.waitForTexts(".node", "account:5", "ip:1");
        browser.waitForTexts(".hub .status", "1,000+ edges");

        browser.click(".node.hub");
        browser.click("#count");
        browser.waitForTexts("#degree", "2,000 edges");
        assertThat(browser.readTexts(".node")).hasSize(2);
        browser.click("#expand");
        browser.waitForTexts(".node.banned", "account:777");
        browser.driver.navigate().refresh();
        browser.waitForTexts(".node.banned", "account:777");
        browser.click("#collapse");
        browser.waitForTexts(".node", "account:5", "ip:1");
    }

    @Test
    void expandsANodeByKeyboardWithoutOverlappingOrCuttingLabels() throws Exception {
        server.addStar("device:" + "0123456789".repeat(9) + "-end", 25);
        openPage("?node=account:0");
        browser.waitForTexts(".node .status", "", "+24");

        browser.findElement(".node:not(.root)").sendKeys(Keys.ENTER);

        browser.waitForTexts(".node.selected .status", "+9");
        assertThat(browser.driver.switchTo().activeElement()).isEqualTo(browser.findElement(".node.selected"));
        assertThat(browser.readTexts(".node.selected .id").getFirst())
                .startsWith("0123")
                .endsWith("-end");
        assertThat(browser.driver.executeScript("""
                const boxes = [...document.querySelectorAll('#drawing text')].map(text => text.getBoundingClientRect());
                return boxes.filter(a => boxes.some(b => a !== b
                    && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)).length""")).isEqualTo(0L);
    }

    @Test
    void reportsAFailedSearchAsUnknownAndRetries() throws Exception {
        server.addStar("card:9", 1);
        server.connect().post("/v1/bans", "{'nodes':['account:0'],'banned':true}");
        NearestBan answer = server.service.searchOutcome;
        server.service.searchOutcome = new NearestBan.Failure(ErrorCode.LIMIT_EXCEEDED, "too many nodes");

        openPage("?node=card:9");

        browser.waitForTexts("#verdict, .node", "Distance to a ban unknown", "card:9", "account:0");
        browser.waitForTextContaining("#path", "Lower the hop limit");
        server.service.searchOutcome = answer;
        browser.click("#path button");
        browser.waitForTexts("#verdict", "No ban within 4 hops");
    }

    @Test
    void showsASlowPreviewAndOffersNoRemovalAfterItFails() throws Exception {
        server.addStar("ip:1", 40);
        openPage("?node=ip:1");
        browser.click("#remove");
        browser.waitForTexts("#action-result", "The preview for “ip:1” is running as operation 1-k3: 25%.");
        assertThat(browser.findElement("#ban").isEnabled()).isFalse();

        server.connect().post("/v1/operations/cancel", "{'operationId':'1-k3','reason':'test'}");

        browser.waitForTextContaining("#action-result.bad", "failed, and nothing was removed");
        browser.waitForTexts("dialog, #remove:enabled", "Remove…");
        assertThat(server.service.operations.lastRemoval.isDryRun()).isTrue();
    }

    @Test
    void discardsASlowAnswerForThePreviousKey() throws Exception {
        server.addStar("card:9", 1);
        server.service.isHolding = true;
        openPage("?node=card:9");
        Runnable slowRead = server.takeHeldCallback();
        server.service.isHolding = false;
        assertThat(browser.findElement("body").getDomAttribute("aria-busy")).isEqualTo("true");

        searchKey("card:0");
        browser.waitForTexts("#verdict", "No such node at version 1");
        slowRead.run();

        browser.waitUntilIdle();
        browser.waitForTexts("#node-key, #verdict, .node", "card:0", "No such node at version 1");
    }

    @Test
    void keepsTheControlsForAnImpossibleVersionOrLimit() throws Exception {
        server.addStar("card:9", 1);
        server.service.gapStart = 1;
        server.service.gapEnd = 100;
        openPage("?node=card:9&version=50");
        browser.waitForTextContaining("#error", "INVALID_ARGUMENT");
        browser.click("#latest");
        browser.waitForTexts("#error, .node", "card:9", "account:0");

        openPage("?node=card:9&maxHops=99");
        browser.waitForTextContaining("#error", "maxHops=99");
        browser.submitText("#max-hops", "1");
        browser.waitForTexts("#error, .node", "card:9", "account:0");
    }

    @Test
    void rendersMarkupInKeysAndTypesAsText() throws Exception {
        String key = "<img src=x>:<b>&amp;";
        server.connect().post("/v1/edges", "{'edges':[{'source':'" + key + "','target':'a','type':'<i>x</i>'}]}");

        openPage("?node=" + URLEncoder.encode(key, UTF_8));

        browser.waitForTexts("#node-key, .node, #members .key", key, key, "a", key, "a");
        browser.waitForTexts(".link text", "<i>x</i>");
        browser.waitForTexts("main img, main b, main i");
    }

    @Test
    void showsARefusalInsteadOfAnEarlierAnswer() throws Exception {
        openPage("?node=card:0&version=0");
        browser.waitForTexts("#verdict", "No such node at version 0");

        server.service.failure = ErrorCode.UNAVAILABLE;
        browser.click("#latest");

        browser.waitForTexts("#error", "UNAVAILABLE: injected failure of shard 7");
        browser.waitForTexts("#verdict .badge, #path");
        assertThat(browser.driver.getTitle()).isEqualTo("Stitchgraph");
    }

    @Test
    void replacesTheMembersByTheFailureOfTheirListing() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        browser.waitForTexts("#member-range", "1–2 of 2");
        browser.waitUntilIdle();

        server.service.failure = ErrorCode.UNAVAILABLE;
        browser.click("#banned-only");

        browser.waitForTexts("#members span", "UNAVAILABLE: injected failure of shard 7");
        server.service.failure = null;
        browser.click("#members button");
        browser.waitForTexts("#members span, #member-range", "None");
    }

    @Test
    void readsAgainWhenRestoredFromTheBrowsersCache() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        browser.waitForTexts("#verdict", "No ban in the component");
        server.connect().post("/v1/bans", "{'nodes':['card:9'],'banned':true}");

        browser.driver.executeScript("window.dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))");

        browser.waitForTexts("#ban", "Unban");
    }

    @Test
    void asksForATokenAndKeepsItAfterAMistypedOne() throws Exception {
        server.close();
        server = TestServer.startWithTokens(null);
        server.addStar("hub:1", 1);

        openPage("cluster.html");
        browser.findElement("#token").sendKeys("read-token", Keys.ENTER);
        browser.waitForTexts("#groups td:nth-child(2)", "server 1", "server 0", "none");
        browser.waitForTexts("#groups td:last-child", "–", "0", "1");

        openPage("?node=hub:1");
        browser.waitForTexts("#ban", "Ban");
        browser.click("#ban");
        browser.click("dialog .primary");
        browser.submitText("#token", "mistyped-token");
        browser.waitForTextContaining("dialog p", "token is not valid");
        browser.click("dialog button[type=button]");
        browser.waitForTextContaining("#action-result", "was not confirmed");
        browser.click("#latest");
        browser.waitForTexts("dialog, #ban", "Ban");
        browser.click("#ban");
        browser.click("dialog .primary");
        browser.findElement("#token").sendKeys("write-token", Keys.ENTER);
        browser.waitForTexts("#ban", "Unban");
    }

    @Test
    void bansTheStoredNodeForAKeyThatWasPastedWithWhitespace() throws Exception {
        server.addStar("card:9", 1);
        openPage("");
        searchKey(" card:9\u00a0 ");
        browser.waitForTexts("#node-key", "card:9");
        assertThat(browser.driver.getCurrentUrl()).endsWith("?node=card%3A9");
        browser.click("#ban");
        browser.click("dialog .primary");
        browser.waitForTexts("#ban", "Unban");
        assertThat(server.service.banChanges)
                .extracting(change -> new String(change.node(), UTF_8))
                .containsExactly("card:9");
    }

    @Test
    void recordsTheReasonOfABanAndShowsTheGraphAsOfATime() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        browser.waitForTexts("#ban", "Ban");
        browser.click("#ban");
        browser.driver.findElement(By.id("reason")).sendKeys("<b>ring</b>");
        browser.driver.findElement(By.id("reference")).sendKeys("CASE-1");
        browser.click("dialog .primary");
        browser.waitForTexts("#ban-history li", "Banned at 1970-01-01T00:00:02.000Z: <b>ring</b> (CASE-1)");

        openPage("?node=card:9&version=1970-01-01T00:00:01.5Z");
        browser.waitForTexts("#past-notice", "This is the graph as of version 1. The latest version is 2.");
    }

    @Test
    void isolatesAndWrapsTheReasonOfABan() throws Exception {
        var note = new BanNote("ab\u2069\u202ecd", "W".repeat(BanNote.MAX_TEXT_BYTES), "");
        server.connect()
                .post(
                        "/v1/bans",
                        "{'nodes':['card:9'],'banned':true,'reason':'%s','reference':'%s'}"
                                .formatted(note.reason(), note.reference()));
        var path = new GraphPath(List.of("card:9".getBytes(UTF_8)), List.of(), 0, note);
        server.service.searchOutcome = new NearestBan.Answer(path, new ReadStamp(0, 0));

        openPage("?node=card:9");

        browser.waitForTexts("#path bdi", "ab<U+2069><U+202E>cd", note.reference());
        browser.waitForTexts("#ban-history bdi", "ab<U+2069><U+202E>cd", note.reference());
        WebElement steps = browser.findElement("#path ol");
        assertThat(steps.getDomProperty("scrollWidth")).isEqualTo(steps.getDomProperty("clientWidth"));
    }

    @Test
    void limitsAReasonInBytesAndReportsARefusalAsDefinite() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        browser.waitForTexts("#ban", "Ban");
        browser.click("#ban");
        WebElement reason = browser.findElement("#reason");
        reason.sendKeys("\u00e4".repeat(129), Keys.ENTER);
        assertThat(reason.getDomProperty("validationMessage")).contains("258 bytes");

        server.service.failure = ErrorCode.INVALID_ARGUMENT;
        reason.sendKeys(Keys.BACK_SPACE, Keys.ENTER);

        browser.waitForTextContaining("#action-result", "was refused, and nothing has changed");
    }

    @Test
    void reachesAStoredKeyThatHasSurroundingWhitespace() throws Exception {
        server.connect()
                .post(
                        "/v1/edges",
                        "{'edges':[{'source':'card:9','target':'card:8 '},{'source':'card:9 ','target':'a'}]}");
        openPage("");
        searchKey("card:8 ");
        browser.waitForTexts("#node-key, #other-key", "card:8 ");
        searchKey("card:9 ");
        browser.waitForTexts("#node-key, #other-key", "card:9", "“card:9 ”");
        browser.click("#other-key");
        browser.waitForTexts("#node-key, #other-key", "card:9 ", "“card:9”");
    }

    @Test
    void warnsThatBanningAnAbsentNodeCreatesIt() throws Exception {
        openPage("?node=card:0");
        browser.waitForTexts("#verdict", "No such node at version 0");
        browser.click("#ban");
        browser.waitForTexts("dialog h1, dialog .primary", "This node does not exist", "Create and ban");
        browser.click("dialog .primary");
        browser.waitForTexts("#action-result span", "The ban of “card:0” created a new node at version 1.");
    }

    @Test
    void reportsAPendingBanAfterTheMemberListChanged() throws Exception {
        Runnable ban = startHeldBan();
        browser.click("#banned-only");
        browser.waitForTexts("#member-range", "None");
        assertThat(browser.findElement("#ban").isEnabled()).isFalse();
        ban.run();
        browser.waitForTexts(
                "#verdict, #action-result span",
                "No ban within 4 hops",
                "The ban of “card:9” is in effect at version 2.");
    }

    @Test
    void keepsTheFailureOfAPendingBanInViewOnANarrowScreen() throws Exception {
        browser.setViewport(375, 667);
        Runnable ban = startHeldBan();
        browser.click("#banned-only");
        browser.waitForTexts("#member-range", "None");
        server.service.failure = ErrorCode.UNAVAILABLE;
        ban.run();
        TestServer.waitUntil(() -> !browser.readTexts("#action-result.bad").isEmpty());
        server.service.failure = null;
        browser.click("#banned-only");
        browser.waitForTexts("#member-range", "1–2 of 2");
        assertThat(browser.readTexts("#action-result span"))
                .singleElement()
                .asString()
                .contains("was not confirmed", "UNAVAILABLE");
        assertThat(browser.driver.executeScript("""
                const box = document.getElementById('action-result').getBoundingClientRect();
                return box.top >= 0 && box.bottom <= innerHeight && document.documentElement.scrollWidth <= innerWidth""")).isEqualTo(true);
    }

    @Test
    void reportsABanThatANewerUnbanSuperseded() throws Exception {
        Runnable ban = startHeldBan();
        server.connect()
                .post(
                        "/v1/bans",
                        "{'nodes':['card:9'],'banned':false,'basedOnVersion':" + server.service.version + "}");
        ban.run();
        browser.waitForTexts(
                "#verdict, #action-result span",
                "No ban in the component",
                "The ban of “card:9” was skipped, because a newer request unbanned it.");
    }

    @Test
    void skipsBanAfterUnbanThatPageHasNotShown() throws Exception {
        server.connect().post("/v1/edges", "{'edges':[{'source':'account:9','target':'card:9'}]}");
        openPage("?node=card:9");
        browser.waitForTexts("#verdict", "No ban in the component");
        browser.click("#ban");
        server.connect()
                .post(
                        "/v1/bans",
                        "{'nodes':['card:9'],'banned':false,'basedOnVersion':" + server.service.version + "}");
        browser.click("dialog .primary");
        browser.waitForTexts(
                "#action-result span", "The ban of “card:9” was skipped, because a newer request unbanned it.");
    }

    @Test
    void showsDownServersAndWaitingReplicas() throws Exception {
        openPage("cluster.html");
        browser.waitForTexts("#servers .good, #problems p", "up", "up", "up");

        server.service.serverStates = Map.of(0, State.UP, 1, State.UP, 2, State.DOWN);
        server.service.isReady = false;

        browser.waitForTexts(
                "#problems p",
                "Server 2 is down: it is stopped, hung or cut off.",
                "Not ready on this server (shard 1): waiting for a leader");
        browser.waitForTexts("#servers .bad", "down");
        assertThat(browser.readTexts("#summary .bad")).contains("2 of 3");
    }

    @Test
    void keepsTheFocusAcrossARefreshAndLinksTheLargestComponents() throws Exception {
        server.addStar("card:9", 1);
        openPage("cluster.html");
        browser.waitForTexts("#service", "The cluster refuses the checks that need: shard 1.");
        browser.driver.executeScript("arguments[0].focus()", browser.findElement("#largest a"));
        server.service.version = 777;
        browser.waitForTextContaining("#summary dd", "777");

        browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);

        browser.waitForTexts(".node", "account:0", "card:9");
    }

    @Test
    void showsARestoreInProgress() throws Exception {
        server.service.restore = new RestoreStatus(7, "shard 1 is missing", List.of(18L), "a1", false);
        openPage("cluster.html");
        browser.waitForTexts("#problems .bad", "A restore is in progress: shard 1 is missing");
    }

    @Test
    void hidesTheLastStatusOfAServerThatHangs() throws Exception {
        openPage("cluster.html");
        browser.waitForTexts("#servers .good", "up", "up", "up");
        var resumption = new CompletableFuture<Void>();
        server.service.heldCallbacks.add(resumption::join);
        server.takeHeldCallback().run();
        try {
            browser.waitForTexts("#error, .badge", "The server did not answer.");
        } finally {
            resumption.complete(null);
        }
        browser.waitForTexts("#error, #servers .good", "up", "up", "up");
    }

    /** Confirms a ban of card:9 in the console, and returns the task that lets the service apply it. */
    private Runnable startHeldBan() throws Exception {
        server.addStar("card:9", 1);
        openPage("?node=card:9");
        browser.waitForTexts("#verdict", "No ban in the component");
        browser.click("#ban");
        server.service.isHoldingBans = true;
        browser.click("dialog .primary");
        Runnable ban = server.takeHeldCallback();
        server.service.isHoldingBans = false;
        browser.waitForTexts("#action-result span", "The ban of “card:9” is pending.");
        return ban;
    }

    private static void searchKey(String key) {
        browser.submitText("#search-key", key);
    }

    private void openPage(String suffix) {
        browser.driver.get("http://127.0.0.1:" + server.getPort() + "/console/" + suffix);
    }
}
