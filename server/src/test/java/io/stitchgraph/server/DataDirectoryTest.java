package io.stitchgraph.server;

import static io.stitchgraph.server.TestConfigs.createConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @BeforeEach
    void createDirectory() throws IOException {
        try (var data = DataDirectory.open(path, createConfig("abc", 0, 3))) {
            data.getStateDirectory().openFile("log").close();
        }
    }

    @Test
    void refusesOtherClusterServerOrSettings() {
        assertThatThrownBy(() -> DataDirectory.open(path, createConfig("xyz", 0, 3)))
                .hasMessageContaining("belongs to another cluster or server");
        assertThatThrownBy(() -> DataDirectory.open(path, createConfig("abc", 1, 3)))
                .hasMessageContaining("belongs to another cluster or server");
        assertThatThrownBy(() -> DataDirectory.open(path, createConfig("abc", 0, 4)))
                .hasMessageContaining("was created with shardCount=3, but the configuration has 4");
    }

    @Test
    void repairsAnyDamagedByteOfIdentityOnlyForItsOwner() throws IOException {
        Path file = path.resolve("identity");
        byte[] original = Files.readAllBytes(file);
        for (int index = 0; index < original.length; index++) {
            byte[] damaged = original.clone();
            damaged[index] ^= (byte) 0x81;
            Files.write(file, damaged);
            assertThatThrownBy(() -> DataDirectory.open(path, createConfig("xyz", 0, 3)))
                    .hasMessageContaining("belongs to another cluster or server");
            try (var data = DataDirectory.open(path, createConfig("abc", 0, 3))) {
                assertThat(data.getStateDirectory().listNames()).containsExactly("log");
            }
            assertThat(file).hasBinaryContent(original);
        }
    }
}
