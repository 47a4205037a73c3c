package io.stitchgraph.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.Model.CommandSpec;

/** Asks on standard error, and reads the answer from standard input. */
final class Confirmation {
    private Confirmation() {}

    /** Throws unless the answer is yes. refusal begins the message, such as "nothing was removed". */
    static void requireYes(CommandSpec command, String question, String refusal) throws IOException {
        command.commandLine().getErr().append(question).append(" [y/N] ").flush();
        String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
        if (answer == null) {
            command.commandLine().getErr().println();
            throw new IOException(
                    refusal + ", because standard input gave no answer; pass --yes to remove without a question");
        }
        if (!Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
            throw new IOException(refusal);
        }
    }
}
