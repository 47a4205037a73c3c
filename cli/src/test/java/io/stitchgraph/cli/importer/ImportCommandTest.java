package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ImportCommandTest {
    /** The root stores a hash of this text with each part, and only a run with the same hash resumes that part. */
    @Test
    void describesOptionsAsLoadsOfRelease040StoredThem() {
        var command = new ImportCommand();
        var commandLine = new CommandLine(command);

        commandLine.parseArgs("--completes-restore", "edges.csv");
        String completingDescription = command.describeInputOptions();
        commandLine.parseArgs("edges.csv");
        assertThat(command.describeInputOptions())
                .isEqualTo(completingDescription)
                .isEqualTo(
                        "--allow-formatted-numbers[]--allow-incomplete-export[]--backslash-escapes[]--banned-column[]"
                                + "--bans[]--comments[]--completes-restore[]--delimiter[]--encoding[]--format[]--header[]--link[]"
                                + "--node-column[]--node-prefix[]--placeholder-ids[]--skip-lines[]--skip-missing[]--source-column[]"
                                + "--source-prefix[]--target-column[]--target-prefix[]--type-column[]--type[]");
        commandLine.parseArgs("--oldest-first", "edges.csv");
        assertThat(command.describeInputOptions()).contains("--oldest-first");
    }
}
