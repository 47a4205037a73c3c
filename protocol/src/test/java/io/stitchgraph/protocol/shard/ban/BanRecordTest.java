package io.stitchgraph.protocol.shard.ban;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.HistoryId;
import io.stitchgraph.protocol.api.SourceExport;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BanRecordTest {
    private static final int EXPORT_COUNT = 4;

    @Test
    void skipsRequestThatPrecedesStateOfLiveImport() {
        BanRecord record = applyState(BanRecord.NONE, new SourceExport("a1", 1, true, false), true, 5);

        assertThat(record.blocksRequest(false, 4, null, null)).isTrue();
        assertThat(record.blocksRequest(false, 5, null, null)).isFalse();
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
                                    expected, Math.max(1, record.decision().getVersion(!expected)), null, null))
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
                .allMatch(export -> record.blocksRequest(false, 0, export, null));
    }

    @Test
    void keepsAStateThatAnotherClustersExportShares() {
        var newer = new SourceExport("a1", 9, true, false);
        BanRecord restored = applyState(BanRecord.NONE, new SourceExport("a1", 5, true, true), true, 1);
        BanRecord merged = applyState(restored, new SourceExport("b2", 3, true, false), true, 2);

        assertThat(restored.blocksRequest(false, 0, newer, null)).isFalse();
        assertThat(merged.blocksRequest(false, 0, newer, null)).isTrue();
    }

    /** The cluster's disks were restored to version 50, and it continued at version 5000. */
    @ParameterizedTest
    @CsvSource({
        "7, 80, true, 50, false",
        "7, 80, true, 5001, true",
        "7, 80, false, 50, true",
        "8, 80, true, 1, true",
        "7-20-2000, 3000, true, 20, false",
        "7-20-2000, 3000, true, 21, true",
        "7-90-2000, 3000, true, 50, false",
        "7-50-5000, 5002, true, 50, true"
    })
    void replacesOnlyDecisionBeforeBranchOfExport(
            String historyText, long exportVersion, boolean isExact, long banVersion, boolean isBlocked) {
        var record = new BanRecord(BanDecision.createFor(true, banVersion), List.of());
        var export = new SourceExport(
                "a1", exportVersion, isExact, true, HistoryId.parseText(historyText), exportVersion, List.of());

        assertThat(record.blocksRequest(false, 0, export, HistoryId.parseText("7-50-5000")))
                .isEqualTo(isBlocked);
    }

    /** A forced recovery has withheld the versions from 51 on, and the export has version 60. */
    @ParameterizedTest
    @CsvSource({"true, 55, false", "false, 55, true", "true, 61, true", "true, 5001, true"})
    void replacesWithheldDecisionOnlyWithLaterBan(boolean banned, long decisionVersion, boolean isBlocked) {
        var record = new BanRecord(BanDecision.createFor(!banned, decisionVersion), List.of());
        var export = new SourceExport("a1", 60, true, true, HistoryId.parseText("7"), 60, List.of());

        assertThat(record.blocksRequest(banned, 0, export, HistoryId.parseText("7-50-5000")))
                .isEqualTo(isBlocked);
    }

    /** The ban's export has version 5002, and its last change precedes the gap from version 50 to 5000. */
    @ParameterizedTest
    @CsvSource({"80, 80, true", "9002, 80, true", "5003, 5003, false", "9002, 5003, false"})
    void liftsBanOnlyWithUnbanAfterItsExport(long unbanExportVersion, long epochEndVersion, boolean expected) {
        var ban = new SourceExport("a1", 5002, true, true, HistoryId.parseText("7"), 50, List.of());
        var unban = new SourceExport(
                "a1", unbanExportVersion, true, true, HistoryId.parseText("7"), epochEndVersion, List.of());

        assertThat(applyState(applyState(BanRecord.NONE, ban, true, 1), unban, false, 2)
                        .isBanned())
                .isEqualTo(expected);
        assertThat(applyState(applyState(BanRecord.NONE, unban, false, 1), ban, true, 2)
                        .isBanned())
                .isEqualTo(expected);
    }

    /** An export of version 60 has replaced the restored disks' decision, which the newer export repeats. */
    @ParameterizedTest
    @CsvSource({"true, '', false", "true, 7-20-2000, false", "false, 7-20-2000, false", "false, '', true"})
    void ignoresAgreeingDecisionUnlessUnbanIsUnordered(boolean banned, String historyText, boolean isBlocked) {
        var older = new SourceExport("a1", 60, true, true, HistoryId.parseText("7"), 60, List.of());
        var newer = new SourceExport("a1", 3000, true, true, HistoryId.parseText(historyText), 3000, List.of());
        var record = new BanRecord(
                BanDecision.createFor(banned, 50), List.of(new BanRecord.ExportState(older, !banned, 5001)));

        assertThat(record.blocksRequest(banned, 0, newer, HistoryId.parseText("7-50-5000")))
                .isEqualTo(isBlocked);
    }

    /** The request got the first version after the second gap. The histories have branched at the first. */
    @ParameterizedTest
    @CsvSource({
        "true, 50, 55, false", "true, 50, 50, false", "true, 50, 1, false", "true, 5000, 55, true",
        "false, 50, 55, false", "false, 50, 50, true", "false, 50, 1, true", "false, 5000, 55, true"
    })
    void replacesOnlyRequestThatWasLoggedBeforeBranchAndState(
            boolean banned, long loggedVersion, long changeVersion, boolean isBlocked) {
        var decision = banned ? new BanDecision(1, 9001) : new BanDecision(9001, 1);
        var record = new BanRecord(decision, List.of(), Map.of(9001L, loggedVersion));
        var export = new SourceExport("a1", 60, true, true, HistoryId.parseText("7"), 60, List.of(changeVersion));

        assertThat(record.blocksRequest(banned, 0, export, HistoryId.parseText("7-50-5000-5000-9000")))
                .isEqualTo(isBlocked);
    }

    @ParameterizedTest
    @CsvSource({"4, true, true", "70, true, true", "71, true, false", "4, false, true"})
    void liftsBanOnlyWithLaterChangeOfNewerExport(long unbanVersion, boolean isExact, boolean expected) {
        var ban = new SourceExport("a1", 80, true, true, null, 0, List.of(70L));
        var unban = new SourceExport("a1", 5002, isExact, true, null, 0, List.of(unbanVersion));

        assertThat(applyState(applyState(BanRecord.NONE, ban, true, 1), unban, false, 2)
                        .isBanned())
                .isEqualTo(expected);
        assertThat(applyState(applyState(BanRecord.NONE, unban, false, 1), ban, true, 2)
                        .isBanned())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "5000, true"})
    void replacesMergedStateThatWasInFlightInDiskCopy(long loggedVersion, boolean isBlocked) {
        var merged = new BanRecord.ExportState(new SourceExport("b2", 3, true, false), false, 5001);
        var record = new BanRecord(BanDecision.NONE, List.of(merged), Map.of(5001L, loggedVersion));
        var export = new SourceExport("a1", 60, true, true, HistoryId.parseText("7"), 60, List.of(55L));

        assertThat(record.blocksRequest(true, 0, export, HistoryId.parseText("7-50-5000")))
                .isEqualTo(isBlocked);
    }

    @ParameterizedTest
    @CsvSource({"3, true, true", "3, false, false", "4, true, false"})
    void keepsLaterUnbanOfSalvageOnRequest(long banVersion, boolean keepsLaterUnbans, boolean isBlocked) {
        BanRecord record =
                applyState(BanRecord.NONE, new SourceExport("a1", 4, true, true, null, 0, List.of(4L)), false, 1);
        var backup = new SourceExport("a1", 10, true, true, null, 0, List.of(banVersion), keepsLaterUnbans);

        assertThat(record.blocksRequest(true, 0, backup, null)).isEqualTo(isBlocked);
        assertThat(backup.withoutGaps().keepsLaterUnbans()).isFalse();
    }

    /** Each upgrade of the same disks of release 0.3.0 chooses another tag. */
    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "two tags do not show that their histories share a prefix")
    void replacesUnbanFromBeforeRepeatedUpgrade() {
        var record = new BanRecord(new BanDecision(1, 2), List.of());
        var export = new SourceExport("a1", 60, true, true, HistoryId.parseText("7"), 60, List.of());

        assertThat(record.blocksRequest(true, 0, export, HistoryId.parseText("8-50-5000")))
                .isFalse();
    }

    /** A restore from version 1000 to 2000, and a recovery that withholds the versions after 2050. */
    @ParameterizedTest
    @CsvSource({"3, 9", "1005, 2050", "2050, 2050", "2051, 2051", "5001, 9223372036854775807"})
    void findsEndOfEpoch(long changeVersion, long expectedVersion) {
        assertThat(HistoryId.parseText("7-9-1000-9-2000-2050-5000").findEpochEndVersion(changeVersion))
                .isEqualTo(expectedVersion);
    }

    @Test
    void decodesExportThatWasStoredWithoutFlags() {
        var writer = new ByteWriter()
                .writeString("a1")
                .writeVarint(18)
                .writeBoolean(true)
                .writeBoolean(true);

        assertThat(SourceExport.decode(new ByteReader(writer.toByteArray())))
                .isEqualTo(new SourceExport("a1", 18, true, true));
    }

    private static BanRecord applyState(BanRecord record, SourceExport export, boolean banned, long version) {
        return record.blocksRequest(banned, 0, export, null)
                ? record
                : record.mergeWith(
                        new BanRecord(BanDecision.NONE, List.of(new BanRecord.ExportState(export, banned, version))));
    }
}
