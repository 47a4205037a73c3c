package io.stitchgraph.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComponentExportTest {
    private static final int KEY_COUNT = 9000;
    private static final long TIMEOUT_MILLIS = 5000;

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 2, 25, 1 << 16);
    private final RecordingClient client = script.client;

    @Test
    void agreesWithPointReadsAtEachVersion() {
        var random = new Random(1);
        List<String> keys =
                IntStream.range(0, KEY_COUNT).mapToObj(index -> "node:" + index).toList();
        List<Long> versions = new ArrayList<>(List.of(0L));
        for (int round = 0; round < 6; round++) {
            List<TextEdge> edges = IntStream.range(0, 1000)
                    .mapToObj(_ -> new TextEdge(
                            keys.get(random.nextInt(KEY_COUNT)), keys.get(random.nextInt(KEY_COUNT)), "link"))
                    .toList();
            versions.add(client.retryCall(() -> client.writeEdges(0, edges, List.of(), TIMEOUT_MILLIS))
                    .stamp()
                    .version());
            boolean banned = round % 2 == 0;
            List<String> bannedKeys = keys.subList(10 * round, 10 * round + 30);
            client.retryCall(() -> client.writeBans(1, bannedKeys, banned, TIMEOUT_MILLIS));
        }

        for (long version : versions) {
            var mode = new ReadMode.Pinned(version);
            List<String> expected =
                    client.retryCall(() -> client.readComponents(2, keys, mode, TIMEOUT_MILLIS)).nodes().stream()
                            .filter(node -> node.componentId() != null)
                            .map(node -> formatLine(node.key(), node.componentId(), node.banned()))
                            .sorted()
                            .toList();
            assertThat(exportLines(mode).stream().sorted().toList()).isEqualTo(expected);
        }
    }

    /** Each chunk comes from another server. */
    private List<String> exportLines(ReadMode mode) {
        List<String> lines = new ArrayList<>();
        ExportChunk chunk = client.retryCall(() -> client.<ExportChunk>sendCall(
                "start",
                0,
                TIMEOUT_MILLIS,
                (service, callback) -> service.startComponentExport(null, mode, TIMEOUT_MILLIS, callback)));
        for (int chunkCount = 1; ; chunkCount++) {
            chunk.nodes().forEach(node -> lines.add(formatLine(node.key(), node.componentId(), node.banned())));
            ExportChunk.Position next = chunk.next();
            if (next == null) {
                return lines;
            }
            int serverId = chunkCount % 3;
            chunk = client.retryCall(() -> client.<ExportChunk>sendCall(
                    "continue",
                    serverId,
                    TIMEOUT_MILLIS,
                    (service, callback) -> service.continueExport(next, TIMEOUT_MILLIS, callback)));
        }
    }

    private static String formatLine(byte[] key, String componentId, boolean banned) {
        return new String(key, UTF_8) + " " + componentId + " " + banned;
    }
}
