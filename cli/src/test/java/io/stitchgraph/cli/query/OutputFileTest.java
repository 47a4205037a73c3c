package io.stitchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
    @TempDir
    Path directory;

    @Test
    void createsAndReplacesTheTargetOfLinks() throws IOException {
        Path volume = Files.createDirectory(directory.resolve("volume"));
        Files.createSymbolicLink(volume.resolve("latest"), Path.of("backup"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("volume/latest"));
        for (String text : new String[] {"old", "new"}) {
            OutputFile.replaceWithText(link, writer -> writer.write(text));
            assertThat(link).isSymbolicLink();
            assertThat(volume.resolve("backup")).hasContent(text);
        }
    }

    @Test
    void keepsTheFileIfWritingFails() throws IOException {
        Path file = Files.writeString(directory.resolve("backup"), "old");
        assertThatThrownBy(() -> OutputFile.replaceWithText(file, writer -> {
                    writer.write("partial");
                    throw new IOException("interrupted");
                }))
                .hasMessage("interrupted");
        assertThat(file).hasContent("old");
        assertThat(directory.toFile().list()).containsExactly("backup");
    }

    @Test
    @Timeout(120)
    void leavesNoPartialDirectoryAfterSigterm() throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        BlockedExport.class.getName(),
                        directory.resolve("backup").toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.inputReader(StandardCharsets.UTF_8).lines().anyMatch("written"::equals))
                    .isTrue();
        } finally {
            process.destroy();
        }
        process.waitFor();

        assertThat(directory).isEmptyDirectory();
    }

    /** Writes one file of the directory in its argument, and then blocks. */
    static final class BlockedExport {
        private BlockedExport() {}

        public static void main(String[] arguments) throws IOException {
            OutputFile.createDirectory(Path.of(arguments[0]), partial -> {
                OutputFile.replaceWithText(partial.resolve("shard-0"), writer -> writer.write("text"));
                System.out.println("written");
                new CompletableFuture<Void>().join();
            });
        }
    }

    @Test
    void refusesACycleOfLinks() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("link"));
        assertThatThrownBy(() -> OutputFile.replaceWithText(link, writer -> writer.write("text")))
                .hasMessageContaining("cycle of symbolic links");
    }
}
