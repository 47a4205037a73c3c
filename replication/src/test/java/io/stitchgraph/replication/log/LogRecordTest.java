package io.stitchgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Recovery;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogRecordTest {
    @Test
    void readsStateOfFormatVersion3AndRaisesItsTermOnce() {
        var checkpoint =
                new Checkpoint("group-1", new LogPosition(4, 90), new Membership(List.of(0), List.of()), List.of());
        DiskGenerations generations = DiskGenerations.NONE.withGeneration(0, 2);
        var writer =
                new ByteWriter().writeVarint(LogRecord.STATE_V2).writeVarint(1).writeBoolean(true);
        writer.writeVarint(DiskState.VERIFIED.ordinal()).writeVarint(5).writeInt(0);
        checkpoint.position().encode(writer.writeString(checkpoint.name()));
        checkpoint.membership().encode(writer);
        LogPosition.NONE.encode(writer.writeVarint(95).writeVarint(99));
        generations.encode(writer);

        var expected = new LogRecord.State(
                1, true, DiskState.VERIFIED, 133, 0, checkpoint, 95, 99, LogPosition.NONE, generations);
        assertThat(LogRecord.decode(new ByteReader(writer.toByteArray()))).isEqualTo(expected);
        assertThat(Recovery.findBetween(5, expected.term())).isEqualTo(Recovery.WITHOUT_MAJORITY);
        var restated = new ByteWriter();
        expected.encode(restated);
        assertThat(LogRecord.decode(new ByteReader(restated.toByteArray()))).isEqualTo(expected);
    }
}
