package io.stitchgraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class BanPurgeIT {
    private static final int BATCH_SIZE = 10_000;

    /** A table with two hashes of each key would exceed the heap. */
    private static final int KEY_COUNT = 3_200_000;

    @Test
    void purgesMillionsOfRecordsWithTheSmallestHeap(@TempDir Path directory) throws Exception {
        Commands.runProcess(Commands.prepareMinimumHeapCluster(directory, 1, 1, TestPorts.reserveRange()), 0);
        LocalCluster cluster = LocalCluster.open(directory);
        try (var client =
                new StitchgraphClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofSeconds(60)))) {
            long version = client.writeBans(List.of("account:banned"), true);
            for (int start = 0; start < KEY_COUNT; start += BATCH_SIZE) {
                List<String> keys = IntStream.range(start, start + BATCH_SIZE)
                        .mapToObj(index -> "account:" + index)
                        .toList();
                client.changeBans(keys, false, version);
            }
            OperationStatus retention =
                    client.startRetention(client.writeEdges(List.of(new Edge("card:1", "device:1"))));

            assertThat(client.awaitOperation(retention.operationId(), _ -> {}).state())
                    .isEqualTo(OperationStatus.State.DONE);
            assertThat(client.readComponent("account:banned", ReadMode.FRESH)
                            .component()
                            .banned())
                    .isTrue();
        } finally {
            cluster.delete();
        }
    }
}
