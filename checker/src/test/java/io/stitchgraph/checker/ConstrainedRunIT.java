package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Restarts real servers that reopen their files, after retentions. */
class ConstrainedRunIT {
    @Test
    void findsNoViolation() {
        assertThat(CheckHistoryCommand.createCommandLine()
                        .execute(
                                "run",
                                "--short",
                                "--constrained",
                                "--faults=PAUSE_OTHER,KILL_ALL,PAUSE_SHARD_MAJORITY,KILL_ALL",
                                "--launcher="
                                        + Path.of("..", "bin", "stitchgraph").toAbsolutePath(),
                                "--base-port=" + (Integer.getInteger("checker.basePort", 25_900) + 100)))
                .isZero();
    }
}
