package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.DamagedEntryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCallsTest {
    private static final int EIO = 5;
    private static final int ENOMEM = 12;
    private static final int EACCES = 13;
    private static final int ENFILE = 23;
    private static final int EMFILE = 24;
    private static final int EROFS = 30;
    private static final int ETIMEDOUT = 110;

    @ParameterizedTest
    @ValueSource(ints = {ENFILE, EMFILE})
    void repeatsCallThatGetsNoDescriptor(int errorNumber) {
        var callCount = new AtomicInteger();
        FileCalls.run("open", Path.of("file"), () -> {
            if (callCount.incrementAndGet() < 3) {
                throw createFailure(errorNumber);
            }
        });
        assertThat(callCount).hasValue(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {EIO, ETIMEDOUT, ENOMEM, EACCES, EROFS})
    void takesOnlyDeviceErrorForDamage(int errorNumber) {
        assertThatThrownBy(() -> FileCalls.run("open", Path.of("file"), () -> {
                    throw createFailure(errorNumber);
                }))
                .isExactlyInstanceOf(
                        errorNumber == EIO || (Libc.IS_LINUX && errorNumber == ETIMEDOUT)
                                ? DamagedEntryException.class
                                : UncheckedIOException.class);
    }

    @Test
    void takesMissingDirectoryAndWrongTypeForDamage(@TempDir Path path) {
        FileDirectory parent = FileDirectory.open(path);
        FileDirectory child = parent.openDirectory("child");
        assertThatThrownBy(() -> parent.openLogFile("child")).isInstanceOf(DamagedEntryException.class);
        parent.deleteEntry("child");
        assertThatThrownBy(() -> child.openFile("file")).isInstanceOf(DamagedEntryException.class);
        assertThatThrownBy(child::listNames).isInstanceOf(DamagedEntryException.class);
    }

    private static IOException createFailure(int errorNumber) {
        return new FileSystemException("file", null, Libc.describeError(errorNumber));
    }
}
