package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades real servers under the history checker to a next version, rolls them back, upgrades them again and finalizes. That version is
 * this checkout with next-version.patch, which changes a message, a log entry and a file.
 */
class RollingUpgradeIT {
    private static final String FAULTS = "ROLLING_UPGRADE,REBOOT_ALL,ROLLING_ROLLBACK,ROLLING_UPGRADE,FINALIZE_UPGRADE,"
            + "REPLACE_DEAD_SERVER,KILL_ROOT_LEADER";

    @Test
    void findsNoViolation(@TempDir Path directory) throws Exception {
        Path home = Path.of("..").toRealPath();
        Path nextHome = Files.createDirectory(directory.resolve("next"));
        runScript(
                home,
                "tar -cf - bin pom.xml .mvn */pom.xml */src/main | tar -xf - -C \"$0\""
                        + " && patch -p1 -d \"$0\" <checker/next-version.patch && \"$0\"/bin/stitchgraph --version",
                nextHome);
        Path run = directory.resolve("run");

        int exitCode = CheckHistoryCommand.createCommandLine()
                .execute(
                        "run",
                        "--short",
                        "--servers=3",
                        "--faults=" + FAULTS,
                        "--directory=" + run,
                        "--launcher=" + home.resolve("bin/stitchgraph"),
                        "--next-launcher=" + nextHome.resolve("bin/stitchgraph"),
                        "--base-port=" + (Integer.getInteger("checker.basePort", 25_900) + 50));
        String logs = readServerLogs(run);
        runScript(home, "bin/stitchgraph cluster stop --delete --directory \"$0\"", run.resolve("cluster"));

        assertThat(exitCode).isZero();
        assertThat(logs)
                .contains(
                        "next version: read its message",
                        "next version: read its log entry",
                        "next version: read its file");
    }

    private static String readServerLogs(Path run) throws IOException {
        var logs = new StringBuilder();
        try (Stream<Path> files = Files.find(run, 3, (path, _) -> path.endsWith("server.log"))) {
            for (Path file : files.toList()) {
                logs.append(Files.readString(file));
            }
        }
        return logs.toString();
    }

    private static void runScript(Path workingDirectory, String script, Path argument) throws Exception {
        Process process = new ProcessBuilder("bash", "-o", "pipefail", "-c", script, argument.toString())
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
