package io.stitchgraph.storage.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.testkit.SimulatedCluster;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NeighborhoodTableTest {
    private static final int KEY_COUNT = 64;

    /** The ring holds about half of the keys, so the writer overwrites records while they are read. */
    @Test
    void returnsNoTornRecordBesideWriter() {
        var memory = new SimulatedCluster(1).getServer(1).start().memory();
        var table = new NeighborhoodTable(memory, 4096);
        var isStopped = new AtomicBoolean();
        var writer = CompletableFuture.runAsync(() -> {
            for (int index = 0; !isStopped.get(); index = (index + 1) % KEY_COUNT) {
                byte[] entries = createEntries(index);
                table.addRecord(
                        new byte[] {(byte) index},
                        index,
                        1,
                        1,
                        new ByteWriter(),
                        new ByteWriter().writeRaw(entries, 0, entries.length));
            }
        });
        try {
            for (int index = 0, hitCount = 0; hitCount < 200_000 && !writer.isDone(); index = (index + 1) % KEY_COUNT) {
                Neighborhood page = table.findNeighborhood(new byte[] {(byte) index}, index, 1, 30, 1000);
                if (page != null) {
                    hitCount++;
                    byte[] bytes = page.entries().getArray();
                    assertThat(Arrays.copyOfRange(bytes, page.entries().getPosition(), bytes.length))
                            .isEqualTo(createEntries(index));
                }
            }
        } finally {
            isStopped.set(true);
        }
        writer.join();
    }

    private static byte[] createEntries(int index) {
        var entries = new byte[4 * index + 1];
        Arrays.fill(entries, (byte) index);
        return entries;
    }
}
