package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs the short version against real server processes, which bin/stitchgraph builds if necessary. */
class ShortRunIT {
    @Test
    void findsNoViolation() {
        String launcher = Path.of("..", "bin", "stitchgraph").toAbsolutePath().toString();
        String basePort = System.getProperty("checker.basePort", "25900");
        assertThat(CheckHistoryCommand.createCommandLine()
                        .execute("run", "--short", "--launcher", launcher, "--base-port", basePort))
                .isZero();
    }
}
