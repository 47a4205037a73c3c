package io.stitchgraph.protocol.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.operation.OperationRecord.Definition;
import io.stitchgraph.protocol.operation.OperationRecord.State;
import io.stitchgraph.protocol.operation.OperationTable.Fate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperationTableTest {
    private OperationTable table = OperationTable.EMPTY;

    @Test
    void runsALoadOnlyAfterEveryPartHasFinished() {
        long id = startPart("load", 1, 2);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 10, null)));
        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 99, null)));
        applyChange(new OperationChange.FinishPart(id, new PartEnd(2, 20, null)));
        assertThat(table.findRecord(id).state()).isEqualTo(State.UPLOADING);

        assertThat(startPart("load", 2, 2)).isEqualTo(id);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(2, 20, null)));
        assertThat(table.isCurrent(id, 1)).isTrue();
        assertThat(table.findRecord(id).parts()).extracting(LoadPart::edgeCount).containsExactly(10L, 20L);
    }

    @Test
    void neverRevivesAnAttemptOrAnOperation() {
        long id = startAudit("audit");
        applyChange(new OperationChange.Retry(id, 1, "fault"));
        completeAttempt(id, 1, 7);
        assertThat(List.of(table.getFate(id, 1), table.getFate(id, 2), table.getFate(id, 3), table.getFate(id)))
                .containsExactly(Fate.DEAD, Fate.UNDECIDED, Fate.UNDECIDED, Fate.UNDECIDED);

        completeAttempt(id, 2, 8);
        applyChange(new OperationChange.Fail(id, "late"));
        applyChange(new OperationChange.Retry(id, 2, "late"));
        assertThat(List.of(table.getFate(id, 1), table.getFate(id, 2), table.getFate(id)))
                .containsExactly(Fate.DEAD, Fate.DONE, Fate.DONE);
        assertThat(table.findRecord(id).result().version()).isEqualTo(8);
        assertThat(startAudit("audit")).isEqualTo(id);
    }

    @Test
    void givesTheNameOfAFailedLoadToANewOperation() {
        long id = startPart("load", 1, 1);
        applyChange(new OperationChange.Fail(id, "cancelled"));
        assertThat(startPart("load", 1, 1)).isGreaterThan(id);
        assertThat(table.getFate(id)).isEqualTo(Fate.DEAD);
    }

    @Test
    void staysBoundedAndRemembersUpToWhichVersionItHasForgotten() {
        long loadId = startPart("load", 1, 1);
        for (int index = 1; index <= 3 * OperationTable.MAX_ENDED_COUNT; index++) {
            completeAttempt(startAudit("audit" + index), 1, index);
        }
        assertThat(table.records()).hasSize(OperationTable.MAX_ENDED_COUNT + 2);
        assertThat(table.forgottenVersion()).isEqualTo(2 * OperationTable.MAX_ENDED_COUNT - 1);
        assertThat(List.of(table.getFate(loadId), table.getFate(loadId + 1), table.getFate(table.revision() + 1)))
                .containsExactly(Fate.UNDECIDED, Fate.FORGOTTEN, Fate.UNDECIDED);

        for (int index = 0; index < 2 * OperationTable.MAX_UNFINISHED_COUNT; index++) {
            applyChange(new OperationChange.Start(new Definition(OperationKind.AUDIT, "" + index, 0, 0, 0), null));
        }
        assertThat(table.records())
                .filteredOn(record -> !record.isEnded())
                .hasSize(OperationTable.MAX_UNFINISHED_COUNT + 1);
    }

    @Test
    void endsAttemptsAndSkipsIdsAtARecovery() {
        long id = startAudit("audit");
        table = table.applyRecovery(9, 1L << 30);
        assertThat(table.isCurrent(id, 1)).isFalse();
        // The lost history may have had a second attempt too.
        assertThat(table.isCurrent(id, 2, 0)).isFalse();
        assertThat(table.isCurrent(id, 2, 1L << 30)).isTrue();
        assertThat(startPart("load", 1, 1)).isGreaterThan(1L << 30);
    }

    @Test
    void failsAnAuditWhoseVersionARecoveryHasLost() {
        long id = startAudit("audit");
        table = table.applyRecovery(8, 1L << 30);
        assertThat(table.getFate(id)).isEqualTo(Fate.DEAD);
    }

    @Test
    void requiresReceiptsOfPartsThatAreFinishedAfterARecovery() {
        long id = startPart("load", 1, 3);
        startPart("load", 2, 3);
        startPart("load", 3, 3);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 10, null)));
        table = table.applyRecovery(9, 1L << 30);
        LoadReceipts receipts = LoadReceipts.EMPTY.withCount(5, 6);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(2, 10, receipts)));
        assertThat(table.records()).extracting(OperationRecord::receipts).containsExactly(receipts);

        applyChange(new OperationChange.FinishPart(id, new PartEnd(3, 10, null)));
        assertThat(table.getFate(id)).isEqualTo(Fate.DEAD);
    }

    @Test
    void runsALoadOnlyAfterItsPendingBansAreWritten() {
        long id = startPart("load", 1, 2);
        startPart("load", 2, 2);
        var pendingEnd = new OperationChange.FinishPart(id, new PartEnd(1, 10, null, 7, true));
        applyChange(pendingEnd);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(2, 10, null)));
        applyChange(pendingEnd);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 10, null, 8, false)));
        assertThat(table.findRecord(id).state()).isEqualTo(State.UPLOADING);

        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 10, null, 7, false)));
        applyChange(pendingEnd);
        assertThat(table.isCurrent(id, 1)).isTrue();
        applyChange(new OperationChange.Fail(id, "cancelled"));
        assertThat(table.findRecord(id).error()).contains("the bans that its loaders have written stay");
    }

    @Test
    void keepsTheVersionOfTheFirstEndOfEachPart() {
        long id = startPart("load", 1, 2);
        startPart("load", 2, 2);
        var pendingEnd = new OperationChange.FinishPart(id, new PartEnd(1, 10, null, 7, true));
        applyChange(pendingEnd, 20);
        applyChange(pendingEnd, 21);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(2, 10, null)), 22);
        applyChange(new OperationChange.FinishPart(id, new PartEnd(1, 10, null, 7, false)), 23);
        assertThat(table.findRecord(id).parts())
                .extracting(LoadPart::finishVersion)
                .containsExactly(20L, 22L);
    }

    @Test
    void keepsTheOperationsThatEndedLast() {
        long loadId = startPart("load", 1, 1);
        completeAudits("before", 2 * OperationTable.MAX_ENDED_COUNT);
        applyChange(new OperationChange.Fail(loadId, "cancelled"));
        completeAudits("after", OperationTable.MAX_ENDED_COUNT);
        assertThat(table.getFate(loadId)).isEqualTo(Fate.DEAD);
        completeAudits("last", 1);
        assertThat(table.getFate(loadId)).isEqualTo(Fate.FORGOTTEN);
    }

    /** The bytes are those that 0.4.0 writes for a load "x" with one part. */
    @Test
    void readsTheTableAndReplaysTheChangesOfFormatOne() {
        String definition = "00" + "0178" + "00000000" + "00" + "01";
        String part = "01" + "0000000000000000" + "02" + "03";
        applyChange(OperationRequest.Codec.decode(
                parseHex("00" + definition + "01" + part + "0000"), OperationChange.class));
        applyChange(
                OperationRequest.Codec.decode(parseHex("01" + "01" + "01" + "0a" + "00"), OperationChange.class), 2);
        assertThat(table.isCurrent(1, 1)).isTrue();
        String attempt = "01" + "ffffffff" + "0000000000000000";
        assertThat(OperationTable.decode(
                        parseHex("01020001" + "01" + definition + "01" + attempt + "01" + part + "010a" + "00000000")))
                .isEqualTo(table);

        completeAudits("audit", OperationTable.MAX_ENDED_COUNT + 1);
        completeAttempt(1, 1, 7);
        startAudit("next");
        assertThat(table.getFate(1)).as("0.4.0 evicts by id").isEqualTo(Fate.FORGOTTEN);
    }

    private static ByteReader parseHex(String text) {
        return new ByteReader(HexFormat.of().parseHex(text));
    }

    private void completeAudits(String namePrefix, int auditCount) {
        for (int index = 0; index < auditCount; index++) {
            completeAttempt(startAudit(namePrefix + index), 1, 1);
        }
    }

    private long startPart(String name, int number, int partCount) {
        var definition = new Definition(OperationKind.LOAD, name, -5, 0, partCount);
        applyChange(new OperationChange.Start(definition, LoadPart.createUnfinished(number, -1, 2, 3)));
        return table.findByName(definition).id();
    }

    private long startAudit(String name) {
        var definition = new Definition(OperationKind.AUDIT, name, 5, 9, 0);
        applyChange(new OperationChange.Start(definition, null));
        return table.findByName(definition).id();
    }

    private void completeAttempt(long id, int attemptNumber, long version) {
        applyChange(new OperationChange.Complete(
                id, attemptNumber, new OperationResult(version, Map.of("nodeCount", 1L), List.of("finding"))));
    }

    private void applyChange(OperationChange change) {
        applyChange(change, 0);
    }

    /** Passes the change and the table through their encodings. */
    private void applyChange(OperationChange change, long rootVersion) {
        var writer = new ByteWriter();
        OperationRequest.Codec.encode(change, writer);
        OperationTable changed = table.applyChange(change, rootVersion);
        changed.encode(writer);
        var reader = new ByteReader(writer.toByteArray());
        assertThat(OperationRequest.Codec.decode(reader, OperationChange.class)).isEqualTo(change);
        table = OperationTable.decode(reader);
        assertThat(table).isEqualTo(changed);
    }
}
