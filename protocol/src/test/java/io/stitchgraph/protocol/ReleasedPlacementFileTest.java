package io.stitchgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads golden bytes: the file placement of server 0 in the archive cluster-0.5.0. Never change the bytes. */
class ReleasedPlacementFileTest {
    private static final String CONTENT =
            "03000000e701dbc57831fef3a9180003000e3132372e302e302e313a3734393315687474703a2f2f"
                    + "3132372e302e302e313a37343930096d616368696e652d30056c6f63616c010e3132372e302e302e313a3734393415687474703a2f2f"
                    + "3132372e302e302e313a37343931096d616368696e652d31056c6f63616c020e3132372e302e302e313a3734393515687474703a2f2f"
                    + "3132372e302e302e313a37343932096d616368696e652d32056c6f63616c000302010003020100030300010203000102030100020301"
                    + "000203020100030201000201d7919ceb8a9e670000ae95d8ee8a9e67e5919ceb8a9e673bc549d8";

    @Test
    void readsRecoveryEpochs() {
        SimulatedServer server = new SimulatedCluster(1, "26c69ceac514c741").getServer(0);
        new DiskEditor(server.getDisk())
                .writeFile(PlacementFile.NAME, HexFormat.of().parseHex(CONTENT));
        var settings =
                ClusterSettings.createDefault(1, 3, List.of(new ServerAddress(0, "a:1", "http://a:2", "a", "z")));

        Announcement stored =
                new PlacementFile(server.start(), 0).readContent(PlacementPlanner.createFoundingPlacement(settings));

        assertThat(stored.recoveryEpochs().gaps())
                .extracting(gap -> gap.skipped().nextVersion())
                .containsExactly(454_032_492_005_591L, 454_032_499_280_558L);
    }
}
