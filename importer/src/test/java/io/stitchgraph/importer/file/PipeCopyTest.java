package io.stitchgraph.importer.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PipeCopyTest {
    @Test
    void rereadsLargeCopyFromFileWithoutName() throws IOException {
        byte[] bytes = new byte[20 << 20];
        new Random(1).nextBytes(bytes);
        try (var copy = new PipeCopy()) {
            for (int offset = 0; offset < bytes.length; offset += 1 << 20) {
                copy.write(bytes, offset, 1 << 20);
            }

            for (int count = 0; count < 2; count++) {
                try (var stream = copy.openStream()) {
                    assertThat(stream.readAllBytes()).isEqualTo(bytes);
                }
            }
            assertThat(listOpenFiles()).anyMatch(path -> path.matches(".*/stitchgraph-import.* \\(deleted\\)"));
        }
    }

    private static List<String> listOpenFiles() throws IOException {
        List<String> paths = new ArrayList<>();
        try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                // Another thread may have closed the descriptor.
                var _ = catchIOException(
                        () -> paths.add(Files.readSymbolicLink(descriptor).toString()));
            }
        }
        return paths;
    }
}
