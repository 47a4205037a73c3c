package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BulkPreloadIT {
    @TempDir
    Path directory;

    @Test
    @Timeout(300)
    void writesTheBansBeforeTheEdgesAppear() throws Exception {
        LocalCluster cluster = LocalCluster.start(directory, 1, 2, LocalCluster.findFreeBasePort(1));
        try (var client = new StitchgraphClient(new ClientOptions(cluster.getUrls()))) {
            var output = new StringWriter();
            var writer = new PrintWriter(output);
            int exitCode = ToolsMain.createCommandLine()
                    .setOut(writer)
                    .setErr(writer)
                    .execute("bench", "--cluster=" + directory, "--bulk", "--preload=30000", "--duration=0");
            assertThat(exitCode).as("%s", output).isZero();

            List<Long> banVersions = new ArrayList<>();
            try (ExportReader reader = client.openExport(ReadMode.FRESH)) {
                reader.forEachRemaining(record -> {
                    if (record instanceof BanChange change) {
                        banVersions.add(change.version());
                    }
                });
            }
            long loadVersion = client.listOperations().getLast().version();
            assertThat(banVersions).isNotEmpty().allMatch(version -> version < loadVersion);
        } finally {
            cluster.delete();
        }
    }
}
