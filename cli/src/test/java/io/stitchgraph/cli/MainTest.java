package io.stitchgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MainTest {
    @Test
    void printsHelpForEveryCommand() {
        assertHelpIsPrinted(Main.createCommandLine());
    }

    @Test
    void reportsUsageErrorInOneLine() {
        var errors = new StringWriter();
        int exitCode = Main.createCommandLine().setErr(new PrintWriter(errors)).execute("no\nsuch-command");
        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString().lines()).singleElement().asString().contains("such-command", "--help");
    }

    @Test
    void refusesExportUnderTheNameOfAnotherFormat() {
        for (String name : List.of("x.csv", "x.csv.gz", "x.parquet", "x.jsonl.zst")) {
            var errors = new StringWriter();
            assertThat(Main.createCommandLine().setErr(new PrintWriter(errors)).execute("export", "--output", name))
                    .isEqualTo(2);
            assertThat(errors.toString()).contains("--output " + name);
        }
    }

    @Test
    void doesNotTakeKeyForHelpOption() {
        var errors = new StringWriter();
        assertThat(Main.createCommandLine().setErr(new PrintWriter(errors)).execute("ban", "account:1", "-hKEY"))
                .isEqualTo(2);
        assertThat(errors.toString()).contains("-hKEY");
    }

    @Test
    void reportsMissingNativeLibraryInOneLine() {
        var errors = new StringWriter();
        CommandLine commandLine = Main.createCommandLine(List.of(UnpackingCommand.class));

        assertThat(commandLine.setErr(new PrintWriter(errors)).execute("unpack"))
                .isOne();
        assertThat(errors.toString().lines()).singleElement().asString().contains("No space left");
    }

    @Test
    void failsImportWhoseJsonSummaryIsLost(@TempDir Path path) throws Exception {
        Path file = Files.writeString(path.resolve("edges.csv"), "source,target\na:1,b:1\n");
        var errors = new StringWriter();
        try (var fullDisk = new PrintWriter("/dev/full", UTF_8)) {
            CommandLine commandLine = Main.createCommandLine().setOut(fullDisk).setErr(new PrintWriter(errors));

            assertThat(commandLine.execute("import", "--dry-run", "--json", file.toString()))
                    .isOne();
        }
        assertThat(errors.toString()).contains("cannot write to standard output");
    }

    @Test
    void printsRelease() {
        var output = new StringWriter();
        assertThat(Main.createCommandLine().setOut(new PrintWriter(output)).execute("--version"))
                .isZero();
        assertThat(output.toString().strip()).matches("stitchgraph \\d+\\.\\d+\\.\\d+");
    }

    /** It only parses the options, and creates no client. */
    @Test
    void refusesClearTextTokenUnlessAllowed(@TempDir Path path) throws Exception {
        String url = "--url=http://db.test:7400";
        String tokenFile = "--token-file=" + Files.writeString(path.resolve("token"), "secret");
        assertThatThrownBy(parseConnection(url, tokenFile)::createClientOptions)
                .hasMessageContainingAll("clear text", "--allow-clear-text-token");
        ConnectionOptions allowed = parseConnection(url, tokenFile, "--allow-clear-text-token");
        assertThat(allowed.readTokenFor(allowed.getUrls())).isEqualTo("secret");
        assertThat(allowed.allowsClearTextToken()).isTrue();
    }

    private static ConnectionOptions parseConnection(String... arguments) {
        return CommandLine.populateCommand(new ConnectingCommand(), arguments).connection;
    }

    @CommandLine.Command(name = "unpack")
    static final class UnpackingCommand implements Runnable {
        @Override
        public void run() {
            throw new ExceptionInInitializerError("No space left on device");
        }
    }

    static final class ConnectingCommand {
        @CommandLine.Mixin
        ConnectionOptions connection;
    }

    private static void assertHelpIsPrinted(CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        List<String> words = List.of((name + " --help").split(" "));
        var output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(words.subList(1, words.size()).toArray(String[]::new));
        assertThat(exitCode).as(name).isZero();
        assertThat(output.toString()).contains("Usage: " + name);
        command.getSubcommands().values().forEach(MainTest::assertHelpIsPrinted);
    }
}
