package io.stitchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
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
