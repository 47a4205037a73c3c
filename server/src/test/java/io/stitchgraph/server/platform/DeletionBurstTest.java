package io.stitchgraph.server.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionBurstTest {
    @Test
    void deletesMoreLargeFilesThanProcessHasDescriptors(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -n 256; exec \"$@\"",
                        "bash",
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DeletionBurstTest.class.getName(),
                        directory.resolve("file").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    static void main(String[] arguments) throws IOException {
        for (int index = 0; index < 300; index++) {
            try (var file = new RandomAccessFile(arguments[0], "rw")) {
                // The first, sparse file occupies the worker for over 30 s.
                file.setLength((index == 0 ? 30_000L : 1L) * SpaceReclaimer.STEP_BYTES);
            }
            SpaceReclaimer.deletePath(Path.of(arguments[0]));
        }
    }
}
