package io.stitchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
    private final ServerConfig config = TestConfigs.createConfig("abc", 0, 3);
    private Path file;

    @BeforeEach
    void writeConfig(@TempDir Path directory) throws IOException {
        file = directory.resolve("config.json");
        JsonFiles.writeFile(file, config);
    }

    @Test
    void readsWhatWasWritten() throws IOException {
        assertThat(ServerConfig.read(file)).isEqualTo(config);
        assertThat(config.resolveDataDirectory(file)).isEqualTo(file.resolveSibling("data"));
    }

    @Test
    void readsFormatVersionOneWithoutDedicatedServers() throws IOException {
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("\"formatVersion\" : 2", "\"formatVersion\" : 1")
                        .replaceFirst(",\\s*\"dedicatedThreshold\" : 100", ""));
        assertThat(ServerConfig.read(file).settings().dedicatedThreshold()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "hashSeed" : 1,       |                        | field hashSeed is missing
            "clusterId" : "abc",  |                        | field clusterId is missing
            "security"            | "securty"              | field securty is unknown
            "shardCount" : 3      | "shardCount" : 0       | shardCount=0 must be from 1 to 4096
            "formatVersion" : 2   | "formatVersion" : 3    | formatVersion=3 must be from 1 to 2
            "abc"                 | "../x"                 | clusterId must be
            "127.0.0.1:7400"      | "127.0.0.1"            | must have the form host:port
            "data"                | data                   | config.json:
            """)
    void namesInvalidField(String original, String replacement, String expectedMessage) throws IOException {
        Files.writeString(file, Files.readString(file).replace(original, replacement == null ? "" : replacement));
        assertThatThrownBy(() -> ServerConfig.read(file))
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(expectedMessage);
    }
}
