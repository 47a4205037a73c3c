package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class EmptyShardDamageTest {
    @Test
    void reportsTheRepairOfARejectedHistoryThatHasNoDeltas() {
        var script = new ScriptedCluster(1, 3, 2);
        script.writeEdge(0, script.findKey("account", 0), script.findKey("card", 0));
        script.runFor(Duration.ofSeconds(2));
        script.getServer(1).crash();
        var editor = new DiskEditor(script.getServer(1).getDisk());
        editor.writeFile("history/1/deltas", editor.readFile("history/0/deltas"));

        script.cluster.startServer(1);
        script.runFor(Duration.ofSeconds(5));

        assertThat(script.getServer(1).getDisk().getFileSizes()).containsKey("history/1/deltas.rejected");
        assertThat(script.cluster.findStatus(1).orElseThrow().gauges()).containsEntry("unrepaired_files", 0L);
        script.recoverAndAudit();
    }
}
