package io.stitchgraph.tools.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.cli.cluster.ServerJvmOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A process that runs a {@link RootServer}. */
final class ReplicaProcess {
    /** What a server gets on a machine with 4 cores and 16 GiB. Naming the collector makes the heap resident at once. */
    private static final List<String> JVM_OPTIONS = ServerJvmOptions.chooseOptions(
            1, 4, 16 << 10, List.of("-XX:+UseZGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"));

    /** A replica's totals since its start. */
    record Usage(
            long processId,
            boolean isLeader,
            long version,
            long sentBytes,
            long loopCpuNanos,
            long processCpuNanos,
            long restoreCount) {
        String formatSince(Usage start, long pairCount) {
            return "  %s pid=%d, for each pair: %d bytes sent, %d ns on the loop, %d ns in the process; %d restores"
                    .formatted(
                            isLeader ? "leader  " : "follower",
                            processId,
                            (sentBytes - start.sentBytes) / pairCount,
                            (loopCpuNanos - start.loopCpuNanos) / pairCount,
                            (processCpuNanos - start.processCpuNanos) / pairCount,
                            restoreCount);
        }
    }

    private final Process process;
    private final BufferedReader output;

    ReplicaProcess(int serverId, String[] arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-DserverId=" + serverId, "-cp", System.getProperty("java.class.path")));
        command.add(RootServer.class.getName());
        command.addAll(List.of(arguments));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        output = process.inputReader(UTF_8);
    }

    Usage readUsage() {
        try {
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            while (true) {
                String line = Objects.requireNonNull(output.readLine(), "a replica process has ended");
                if (line.startsWith("{")) {
                    return new ObjectMapper().readValue(line, Usage.class);
                }
                System.out.println(line);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void stopProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }
}
