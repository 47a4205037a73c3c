package io.stitchgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A JVM that a test can kill and start again. Its output is appended to a file. */
final class ChildProcess implements AutoCloseable {
    static final String TEST_JAVA_HOME = System.getProperty("java.home");
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    private final ProcessBuilder builder;
    private Process process;

    ChildProcess(String javaHome, Path logFile, Object... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(Path.of(javaHome, "bin", "java").toString()));
        Stream.of(arguments)
                .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
                .forEach(argument -> command.add(argument.toString()));
        builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        start();
    }

    void start() throws IOException {
        process = builder.start();
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    void awaitSuccess() throws InterruptedException {
        assertThat(process.waitFor())
                .as("the exit code; see %s", builder.redirectOutput().file())
                .isZero();
    }

    @Override
    public void close() {
        kill();
    }

    /** An exception from condition counts as false, because the process that it asks may be starting. */
    static void waitUntil(String description, Callable<Boolean> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        Exception lastError = null;
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (Exception e) {
                lastError = e;
            }
            Thread.sleep(20);
        }
        throw new AssertionError("timed out waiting until " + description, lastError);
    }
}
