package io.stitchgraph.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.message.Message.FileInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointFilesTest {
    @Test
    void reportsNoDamageForErrorThatIsNotAboutStoredBytes() {
        var failure = new UncheckedIOException(new IOException("Too many open files"));
        var directory = (Directory)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Directory.class}, (_, _, _) -> {
                    throw failure;
                });
        var file = new FileInfo("shared-1", new FileChecksums.Builder().build());
        var checkpoint = new CheckpointFiles("group-0-1-0", 0, directory, List.of(file));

        assertThatThrownBy(() -> checkpoint.verifyStoredChunk(file, 0)).isSameAs(failure);
        assertThatThrownBy(() -> CheckpointFiles.readManifest(checkpoint.name(), 0, directory))
                .isSameAs(failure);
    }
}
