package io.stitchgraph.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointStoreTest {
    private static final String NAME = "group-0-1-0";

    @Test
    void keepsManifestThroughPowerLossAfterCrashAtAnyStepOfSealing() {
        int crashCount = 0;
        for (int seed = 0; seed < 20; seed++) {
            for (int operationCount = 1; operationCount < 12; operationCount++) {
                crashCount += checkSealing(seed, operationCount) ? 1 : 0;
            }
        }
        assertThat(crashCount)
                .as("some attempts crash, and the last ones finish")
                .isStrictlyBetween(0, 20 * 11);
    }

    /** Returns whether the first attempt has crashed. */
    private static boolean checkSealing(long seed, int operationCount) {
        var cluster = new SimulatedCluster(seed);
        SimulatedServer server = cluster.getServer(0);
        Platform firstPlatform = server.start();
        CheckedFiles.writeFile(firstPlatform.dataDirectory().openDirectory(NAME), "state", 1, new byte[] {1});

        server.crashAfterOperations(operationCount);
        server.execute(() -> CheckpointStore.sealCheckpoints(firstPlatform, firstPlatform.dataDirectory()));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        boolean hasCrashed = !server.isRunning();
        server.crash();
        Platform secondPlatform = server.start();
        CheckpointStore.sealCheckpoints(secondPlatform, secondPlatform.dataDirectory());
        server.losePower();

        Platform platform = server.start();
        Directory directory = platform.dataDirectory().openDirectory(NAME);
        assertThat(CheckpointFiles.readManifest(NAME, FileBinding.computeBinding(platform, NAME), directory)
                        .findFile("state"))
                .isNotNull();
        return hasCrashed;
    }
}
