package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Recovery;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decodes golden bytes: the commands of root log entries, as release 0.5.0 has encoded them. Never change the bytes. */
class ReleasedRootCommandsTest {
    @Test
    void decodesReportAndProgress() {
        var report = (RootCommand.Report) decodeCommand("280901020304058f03030102030106f9ffffffffffffff");

        assertThat(report)
                .extracting("shardId", "leaderId", "leaderTerm", "fromIndex", "toIndex", "term", "resolvedVersion")
                .containsExactly(1, 2, 9L, 3L, 4L, 5L, 399L);
        assertThat(report.changes().copy().array()).containsExactly(1, 2, 3);
        assertThat(decodeCommand("27080102030405020607"))
                .extracting(
                        "shardId",
                        "leaderId",
                        "term",
                        "retainedVersion",
                        "loggedCutIndex",
                        "settledVoters",
                        "placementEpoch")
                .containsExactly(1, 2, 3L, 4L, 5L, List.of(6, 7), 8L);
    }

    @Test
    void decodesPlacement() {
        var change = (RootCommand.SetPlacement)
                decodeCommand(
                        "0204010306686f73743a310e68747470733a2f2f686f73743a32076d616368696e65047a6f6e65010502030501030101030103");

        assertThat(change.placement())
                .extracting("epoch", "servers", "leavingServerIds", "root", "shards")
                .containsExactly(
                        4L,
                        List.of(new ServerAddress(3, "host:1", "https://host:2", "machine", "zone")),
                        List.of(5),
                        new Placement.Group(List.of(3, 5), List.of(3)),
                        List.of(new Placement.Group(List.of(3), List.of(3))));
    }

    @Test
    void decodesGapEpochAndFence() {
        assertThat(decodeCommand("1c0380808080808008"))
                .isEqualTo(new RootCommand.SkipVersions(new VersionGap(3, 1L << 45)));
        assertThat(decodeCommand("1d07")).isEqualTo(new RootCommand.StartIdEpochs(7));
        assertThat(decodeCommand("2901801002")).isEqualTo(new RootCommand.FenceShard(1, 2048, Recovery.FORCED));
    }

    @Test
    void decodesRestore() {
        var open = (RootCommand.SetRestore) decodeCommand("3a0209010101020301026131120301060401026131120101");

        assertThat(open.restore().id()).isEqualTo(9);
        assertThat(decodeCommand("3a00")).isEqualTo(new RootCommand.SetRestore(null));
    }

    @Test
    void decodesOperationChanges() {
        assertThat(decodeCommand("5004010203fcffffffffffffff"))
                .isEqualTo(new RootCommand.ChangeOperation(new OperationChange.Claim(1, 2, 3, -4)));
        assertThat(decodeCommand("5002010963616e63656c6c6564"))
                .isEqualTo(new RootCommand.ChangeOperation(new OperationChange.Fail(1, "cancelled")));
        assertThat(decodeCommand("6260")).isEqualTo(new RootCommand.ChangeStage(new StageRequest.DropStage()));
    }

    private static RootCommand decodeCommand(String hexBytes) {
        var reader = new ByteReader(HexFormat.of().parseHex(hexBytes));
        RootCommand command = MessageCodec.decode(reader, RootCommand.class);
        assertThat(reader.hasRemaining()).isFalse();
        return command;
    }
}
