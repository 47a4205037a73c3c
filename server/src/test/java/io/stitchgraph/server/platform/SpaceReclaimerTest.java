package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReclaimerTest {
    @Test
    void keepsContentOfFileThatIsLinkedDuringItsDeletion(@TempDir Path path) throws Exception {
        int fileBytes = 4 * SpaceReclaimer.STEP_BYTES;
        Path file = Files.write(path.resolve("chunk"), new byte[fileBytes]);
        FileDirectory directory = FileDirectory.open(path);
        long unlinkedBytes = UnlinkedFiles.getByteCount();

        SpaceReclaimer.removeName(file, () -> {
            directory.linkFile("chunk", directory.openDirectory("history"));
            assertThat(file.toFile().delete()).isTrue();
        });

        while (UnlinkedFiles.getByteCount() > unlinkedBytes) {
            Thread.sleep(1);
        }
        assertThat(path.resolve("history/chunk")).hasSize(fileBytes);
    }
}
