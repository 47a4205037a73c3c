package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Creating it skips the test unless chromium and chromedriver are on the PATH. */
public final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    public final ChromeDriver driver;

    public Browser() {
        Optional<File> chromium = findExecutable("chromium");
        Optional<File> driverFile = findExecutable("chromedriver");
        assumeTrue(chromium.isPresent() && driverFile.isPresent(), "chromium and chromedriver must be on the PATH");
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
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driverFile.get())
                        .build(),
                options);
        driver.manage().timeouts().implicitlyWait(TIMEOUT);
    }

    @Override
    public void close() {
        driver.quit();
    }

    /** Leaves the page. Script errors and policy violations are logged. So are refused requests, which tests cause on purpose. */
    public void checkLog() {
        driver.get("about:blank");
        assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
                .extracting(LogEntry::getMessage)
                .allMatch(message -> message.contains("/v1/") || message.contains("[DOM]"));
    }

    public void setViewport(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    public WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Clicks once the page has loaded. */
    public void click(String selector) throws InterruptedException {
        waitUntilIdle();
        findElement(selector).click();
    }

    /** Replaces the text of an input, and presses Enter. */
    public void submitText(String selector, String text) {
        findElement(selector).clear();
        findElement(selector).sendKeys(text, Keys.ENTER);
    }

    public void waitUntilIdle() throws InterruptedException {
        assertThat(waitUntil(() -> !"true".equals(driver.executeScript("return document.body.ariaBusy"))))
                .as("the page has loaded")
                .isTrue();
    }

    public void waitForTexts(String selector, String... expectedTexts) throws InterruptedException {
        if (!waitUntil(() -> readTexts(selector).equals(List.of(expectedTexts)))) {
            assertThat(readTexts(selector)).as(selector).containsExactly(expectedTexts);
        }
    }

    public void waitForTextContaining(String selector, String expectedPart) throws InterruptedException {
        if (!waitUntil(() -> readTexts(selector).stream().anyMatch(text -> text.contains(expectedPart)))) {
            assertThat(readTexts(selector)).as(selector).anyMatch(text -> text.contains(expectedPart), expectedPart);
        }
    }

    /** Returns the text of each visible match. A drawn node's text is its key. */
    public List<String> readTexts(String selector) {
        Object texts = driver.executeScript("""
                return [...document.querySelectorAll(arguments[0])]
                    .filter(element => element.checkVisibility() && element.getClientRects().length > 0)
                    .map(element => (element.matches('.node') ? element.firstChild : element).textContent)""", selector);
        return ((List<?>) texts).stream().map(String::valueOf).toList();
    }

    private static boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(20);
        }
        return true;
    }

    private static Optional<File> findExecutable(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
    }
}
