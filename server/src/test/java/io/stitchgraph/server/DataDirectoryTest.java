package io.stitchgraph.server;

import static io.stitchgraph.server.TestConfigs.createConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final Path CONFIG_FILE = Path.of("config.json");

    @TempDir
    Path path;

    @BeforeEach
    void createDirectory() throws IOException {
        try (var data = openDirectory(createConfig("abc", 0, 3))) {
            data.getStateDirectory().openFile("log").close();
            data.confirmSettings();
        }
    }

    @Test
    void refusesOtherClusterServerOrSettings() {
        assertThatThrownBy(() -> openDirectory(createConfig("xyz", 0, 3)))
                .hasMessageContaining("belongs to another cluster or server");
        assertThatThrownBy(() -> openDirectory(createConfig("abc", 1, 3)))
                .hasMessageContaining("belongs to another cluster or server");
        assertThatThrownBy(() -> openDirectory(createConfig("abc", 0, 4)))
                .hasMessageContaining("was created with shardCount=3, but the configuration has 4")
                .hasMessageContaining("restore the value in config.json");
    }

    @Test
    void repairsAnyDamagedByteOfIdentityOnlyForItsOwner() throws IOException {
        Path file = path.resolve("identity");
        byte[] original = Files.readAllBytes(file);
        for (int index = 0; index < original.length; index++) {
            byte[] damaged = original.clone();
            damaged[index] ^= (byte) 0x81;
            Files.write(file, damaged);
            assertThatThrownBy(() -> openDirectory(createConfig("xyz", 0, 3)))
                    .hasMessageContaining("belongs to another cluster or server");
            try (var data = openDirectory(createConfig("abc", 0, 3))) {
                assertThat(data.getStateDirectory().listNames()).containsExactly("log");
                assertThat(data.areSettingsConfirmed()).isFalse();
                data.confirmSettings();
            }
            assertThat(file).hasBinaryContent(original);
        }
    }

    /** Golden bytes of release 0.5.0. Never change them. */
    @Test
    void readsReleasedIdentity() throws IOException {
        Path releasedPath = Files.createDirectory(path.resolve("released"));
        Files.write(
                releasedPath.resolve("identity"),
                HexFormat.of()
                        .parseHex("0100000030103236633639636561633531346337343101300131013303353132033130300434303936"
                                + "023235086464333264356131a565c221"));

        assertThatThrownBy(() -> DataDirectory.open(releasedPath, createConfig("26c69ceac514c741", 0, 3), CONFIG_FILE))
                .hasMessageContaining("was created with windowEntryCount=512, but the configuration has");
    }

    @Test
    void isNotBoundToSettingsThatNoPeerConfirmed() throws IOException {
        Path emptyPath = path.resolve("empty");
        try (var data = DataDirectory.open(emptyPath, createConfig("abc", 0, 4), CONFIG_FILE)) {
            data.getStateDirectory().openFile("log").close();
        }
        try (var data = DataDirectory.open(emptyPath, createConfig("abc", 0, 3), CONFIG_FILE)) {
            assertThat(data.areSettingsConfirmed()).isFalse();
            assertThat(data.getStateDirectory().listNames()).isEmpty();
        }
    }

    @Test
    void keepsStateWhoseIdentityIsLostEvenUnderOtherSettings() throws IOException {
        Files.delete(path.resolve("identity"));
        for (int shardCount : List.of(4, 3)) {
            try (var data = openDirectory(createConfig("abc", 0, shardCount))) {
                assertThat(data.getStateDirectory().listNames()).containsExactly("log");
            }
        }
    }

    @Test
    void makesExistingFilesPrivate() throws IOException {
        List<Path> entries;
        try (Stream<Path> tree = Files.walk(path)) {
            entries = tree.toList();
        }
        for (Path entry : entries) {
            Files.setPosixFilePermissions(entry, PosixFilePermissions.fromString("rwxrwxr-x"));
        }
        openDirectory(createConfig("abc", 0, 3)).close();
        assertThat(entries)
                .hasSize(5)
                .allSatisfy(entry -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(entry)))
                        .isEqualTo("rwx------"));
    }

    private DataDirectory openDirectory(ServerConfig config) throws IOException {
        return DataDirectory.open(path, config, CONFIG_FILE);
    }
}
