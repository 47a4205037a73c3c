package io.stitchgraph.server.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class FileErrorsTest {
    private static final int EIO = 5;
    private static final int EDQUOT = 122;

    @Test
    void recognizesFullDiskInGermanLocale() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/share/locale/de/LC_MESSAGES/libc.mo")), "libc has no translations");
        var builder = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                FileErrorsTest.class.getName());
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("LANGUAGE", "de");
        Process process = builder.redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("Speicherplatz", "full=true quota=true damage=false");
    }

    static void main() {
        try {
            Files.write(Path.of("/dev/full"), new byte[1]);
        } catch (IOException failure) {
            System.out.printf(
                    "%s full=%b quota=%b damage=%b%n",
                    failure.getMessage(),
                    FileErrors.isOutOfSpace(failure),
                    FileErrors.isOutOfSpace(new IOException(Libc.describeError(EDQUOT))),
                    FileErrors.isOutOfSpace(new IOException(Libc.describeError(EIO))));
        }
    }
}
