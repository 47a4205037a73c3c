package io.stitchgraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs commands in this JVM, or as processes. */
public final class Commands {
    private Commands() {}

    /** Runs a command that must succeed, and returns its output. */
    static String runCommand(Object... arguments) {
        var output = new StringWriter();
        assertThat(executeCommand(output, arguments)).as("%s", output).isZero();
        return output.toString();
    }

    /** Runs a command that must fail with one line, and returns that line. */
    static String runFailingCommand(Object... arguments) {
        var output = new StringWriter();
        assertThat(executeCommand(output, arguments)).as("%s", output).isNotZero();
        assertThat(output.toString().lines()).hasSize(1);
        return output.toString();
    }

    /** Prepares the server command as a child process. */
    static ProcessBuilder prepareServer(Path configFile, int serverId) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ServerJvmOptions.chooseOptions(4, 4, 3072, List.of()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of("server", "--config", configFile.toString(), "--id", String.valueOf(serverId)));
        return new ProcessBuilder(command).redirectErrorStream(true);
    }

    /** Runs a process to its end, and returns its standard output and error. */
    public static String runProcess(ProcessBuilder builder, int expectedExitCode)
            throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
            return output;
        } finally {
            process.destroyForcibly();
        }
    }

    /** Returns the command that starts a local cluster, or its stopped servers, in a JVM with jvmOptions. */
    static ProcessBuilder prepareCluster(
            Path directory, int serverCount, int shardCount, int basePort, List<String> jvmOptions) {
        var start = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "start",
                "--directory=" + directory,
                "--servers=" + serverCount,
                "--shards=" + shardCount,
                "--base-port=" + basePort,
                "--timeout-seconds=400");
        start.command().addAll(1, jvmOptions);
        return start;
    }

    /** Returns the command that starts a local cluster, or its stopped servers, with the smallest heap. */
    public static ProcessBuilder prepareMinimumHeapCluster(
            Path directory, int serverCount, int shardCount, int basePort) {
        ProcessBuilder start = prepareCluster(directory, serverCount, shardCount, basePort, List.of());
        start.environment()
                .put(
                        "STITCHGRAPH_SERVER_JAVA_OPTS",
                        "-Xms320m -Xmx320m -XX:ActiveProcessorCount=3 -Dstitchgraph.warmUpMillis=0");
        return start;
    }

    private static int executeCommand(StringWriter output, Object... arguments) {
        var writer = new PrintWriter(output, true);
        return Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }
}
