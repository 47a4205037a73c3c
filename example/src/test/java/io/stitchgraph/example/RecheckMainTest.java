package io.stitchgraph.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecheckMainTest {
    @Test
    void readsAccountsWithoutByteOrderMarkAndPadding(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("accounts.txt"), "\uFEFFuser:1\r\nuser:2 \r\n \r\n\tuser:a b\u00A0\n\uFEFFuser:4");

        assertThat(RecheckMain.readAccounts(file)).containsExactly("user:1", "user:2", "user:a b", "user:4");
    }
}
