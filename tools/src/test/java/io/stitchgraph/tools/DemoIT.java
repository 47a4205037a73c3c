package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the generator, the benchmark and the verifier against real server processes. */
class DemoIT {
    @Test
    @Timeout(600)
    void comparesTheRulesAndRemovesTheCluster() {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        assertThat(ToolsMain.createCommandLine().setOut(writer).setErr(writer).execute("demo"))
                .as("%s", output)
                .isZero();
        assertThat(output.toString())
                .containsSubsequence(" is banned", " 0 wrong", " 0 differences", " 0 differences")
                .as("the share flagged, the precision and the recall")
                .containsPattern("Any ban in the component +[5-7]\\d\\.\\d% +\\d\\.\\d% +[5-9]\\d\\.\\d%")
                .containsPattern("degree at most 30 +[0-4]\\.\\d% +[3-9]\\d\\.\\d% +[4-9]\\d\\.\\d%");

        Matcher directory = Pattern.compile("every shard, in (.+)").matcher(output.toString());
        assertThat(directory.find()).isTrue();
        assertThat(Path.of(directory.group(1))).doesNotExist();
        assertThat(ProcessHandle.current().descendants().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(commandLine -> commandLine.contains(directory.group(1)));
    }
}
