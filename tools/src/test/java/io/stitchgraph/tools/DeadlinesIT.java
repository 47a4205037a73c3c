package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The example service on a TLS cluster. The command fails on a wrong decision, and its figures depend on the machine. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class DeadlinesIT {
    @Test
    void checksPaymentsDuringRemoval() throws Exception {
        var output = new StringWriter();
        int exitCode = ToolsMain.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute(
                        "bench-deadlines",
                        "--servers=4",
                        "--rate=100",
                        "--baseline-seconds=2",
                        "--events=REMOVE",
                        "--base-port=" + LocalCluster.findFreeBasePort(4));
        assertThat(exitCode).isZero();
        assertThat(output.toString()).containsPattern("(?m)^remove_root_missed_seconds \\d+\\.\\d{3}$");
        String[] row = output.toString()
                .lines()
                .filter(line -> line.startsWith("remove_root "))
                .findFirst()
                .orElseThrow()
                .split(" +", -1);
        assertThat(Double.parseDouble(row[2]))
                .as("missed payments")
                .isLessThan(100 * (Double.parseDouble(row[1]) - 0.1));
    }
}
