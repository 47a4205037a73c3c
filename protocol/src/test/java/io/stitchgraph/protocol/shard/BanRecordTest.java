package io.stitchgraph.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.protocol.api.SourceExport;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BanRecordTest {
    private static final int EXPORT_COUNT = 4;

    @Test
    void skipsRequestThatPrecedesStateOfLiveImport() {
        BanRecord record = applyState(BanRecord.NONE, new SourceExport("a1", 1, true, false), true, 5);

        assertThat(record.blocksRequest(false, 4, null)).isTrue();
        assertThat(record.blocksRequest(false, 5, null)).isFalse();
    }

    @Test
    void hasTheLastDecisionOrElseTheNewestExactStateInAnyOrder() {
        var random = new Random(1);
        for (int sequence = 0; sequence < 10_000; sequence++) {
            List<Boolean> exactStates =
                    Stream.generate(random::nextBoolean).limit(EXPORT_COUNT).toList();
            BanRecord record = BanRecord.NONE;
            Boolean expected = null;
            for (long version = 2; version < 14; version++) {
                if (random.nextInt(12) == 0) {
                    expected = random.nextBoolean();
                    assertThat(record.blocksRequest(
                                    expected, Math.max(1, record.decision().getVersion(!expected)), null))
                            .isFalse();
                    record = record.mergeWith(new BanRecord(BanDecision.createFor(expected, version), List.of()));
                } else {
                    int index = random.nextInt(EXPORT_COUNT);
                    var export = new SourceExport(random.nextBoolean() ? "a1" : "", index, random.nextBoolean(), true);
                    boolean banned = export.isExact() ? exactStates.get(index) : random.nextBoolean();
                    record = applyState(record, export, banned, version);
                    if (expected == null && export.isExact() && index == EXPORT_COUNT - 1) {
                        expected = banned;
                    }
                }
                if (expected != null) {
                    assertThat(record.isBanned()).as("%s", record).isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void keepsAStateAgainstAnExportThatIsUnrelatedOrInexact() {
        BanRecord record = applyState(BanRecord.NONE, new SourceExport("a1", 5, true, true), true, 1);

        assertThat(List.of(
                        new SourceExport("b2", 9, true, true),
                        new SourceExport("", 9, true, false),
                        new SourceExport("a1", 9, false, true),
                        new SourceExport("a1", 5, true, true)))
                .allMatch(export -> record.blocksRequest(false, 0, export));
    }

    @Test
    void keepsAStateThatAnotherClustersExportShares() {
        var newer = new SourceExport("a1", 9, true, false);
        BanRecord restored = applyState(BanRecord.NONE, new SourceExport("a1", 5, true, true), true, 1);
        BanRecord merged = applyState(restored, new SourceExport("b2", 3, true, false), true, 2);

        assertThat(restored.blocksRequest(false, 0, newer)).isFalse();
        assertThat(merged.blocksRequest(false, 0, newer)).isTrue();
    }

    private static BanRecord applyState(BanRecord record, SourceExport export, boolean banned, long version) {
        return record.blocksRequest(banned, 0, export)
                ? record
                : record.mergeWith(
                        new BanRecord(BanDecision.NONE, List.of(new BanRecord.ExportState(export, banned, version))));
    }
}
