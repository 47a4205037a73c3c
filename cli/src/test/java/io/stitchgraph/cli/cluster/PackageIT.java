package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked outside the checkout. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PackageIT {
    @Test
    void runsDemoFromDirectoryWithSpace(@TempDir Path path) throws Exception {
        String name = "stitchgraph-" + System.getProperty("stitchgraph.version");
        runProcess(new ProcessBuilder("tar", "-xzf", "target/" + name + ".tar.gz", "-C", path.toString()), 0);
        Path home = Files.move(path.resolve(name), path.resolve("unpacked archive"));
        assertThat(home.resolve("deploy/Dockerfile")).exists();

        var demo = new ProcessBuilder(home.resolve("bin/stitchgraph").toString(), "demo").directory(path.toFile());
        assertThat(runProcess(demo, 0)).contains("banned member");
    }
}
