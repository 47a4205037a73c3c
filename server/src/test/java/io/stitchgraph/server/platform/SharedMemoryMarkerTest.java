package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class SharedMemoryMarkerTest {
    @TempDir
    Path path;

    @Test
    void keepsSlotsUntilBootIdChanges() throws IOException {
        Path file = path.resolve("stitchgraph-a-0.marker");
        try (var marker = SharedMemoryMarker.open(file, "boot-1", path)) {
            assertThat(marker.getSlot(7)).isZero();
            marker.setSlot(7, -5);
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        try (var marker = SharedMemoryMarker.open(file, "boot-1", path)) {
            assertThat(marker.getSlot(7)).isEqualTo(-5);
        }
        try (var marker = SharedMemoryMarker.open(file, "boot-2", path)) {
            assertThat(marker.getSlot(7)).isZero();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "only root can give a file away")
    void namesOwnerAndRemedyOfAnotherUsersMarker() throws IOException {
        Path file = Files.createFile(path.resolve("stitchgraph-a-0.marker"));
        Files.setAttribute(file, "unix:uid", 54_321);
        assertThatThrownBy(() -> SharedMemoryMarker.open(file, "boot", path))
                .hasMessageContainingAll(file.toString(), "user 54321", "delete it");
    }

    @Test
    void deletesOnlyMarkersOfDeletedConfigurations() throws IOException {
        Path keptMarker = path.resolve("stitchgraph-a-0.marker");
        Path orphanedMarker = path.resolve("stitchgraph-b-0.marker");
        Path deletedConfig = Files.createFile(path.resolve("config.json"));
        SharedMemoryMarker.open(keptMarker, "boot", path).close();
        SharedMemoryMarker.open(orphanedMarker, "boot", deletedConfig).close();
        Files.delete(deletedConfig);

        SharedMemoryMarker.open(path.resolve("stitchgraph-c-0.marker"), "boot", path)
                .close();

        assertThat(keptMarker).exists();
        assertThat(orphanedMarker).doesNotExist();
    }
}
