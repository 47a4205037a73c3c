package io.stitchgraph.protocol.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.MonitorMessage.AgedReport;
import io.stitchgraph.protocol.message.MonitorMessage.ClusterHealth;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerTableTest {
    private final ServerTable table = new ServerTable();
    private final Placement placement = PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(
            0,
            1,
            IntStream.range(0, 3)
                    .mapToObj(id -> new ServerAddress(id, "host:" + id, "url" + id, "machine" + id, "zone"))
                    .toList()));
    private ClusterHealth summary;

    @Test
    void keepsDifferenceOfSettingsWhileReportIsOverdue() {
        assertThat(listDifferingIds(10, 7, 7, 8)).containsExactly(2);
        assertThat(listDifferingIds(12, 7, 7)).containsExactly(2);
        assertThat(listDifferingIds(13, 7, 7, 7)).isEmpty();
    }

    /** Each server with an id below accessDigests.length reports at second. */
    private List<Integer> listDifferingIds(int second, long... accessDigests) {
        long nowNanos = SECONDS.toNanos(second);
        for (int id = 0; id < accessDigests.length; id++) {
            var report = new Report(
                    id,
                    nowNanos,
                    0,
                    0,
                    new Capacity(1, 1, 0, 0, 0, 0, null),
                    true,
                    false,
                    false,
                    true,
                    Latencies.NONE,
                    false,
                    accessDigests[id],
                    List.of(),
                    List.of());
            table.addReport(new AgedReport(report, 0), nowNanos);
        }
        summary = table.createSummary(placement, List.of(), summary, nowNanos, nowNanos);
        return summary.differingIds();
    }
}
