package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.BanOptions;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns and fields of a ban list beside its nodes. */
class BanListFieldsTest extends InputTestBase {
    private static final String OPTIONS = "--bans --node-column=id";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,status¶1,active¶…2,cleared¶",
                "id,status¶1,cleared¶2,cleared¶",
                "id,Case Status¶1,open¶2,closed¶",
                "id,state¶1,active¶2,Inactive¶",
                "id,label¶1,fraud¶2,False Positive¶",
                "id,lifted_at¶1,¶…2,2026-03-04¶",
                "{\"id\":1}¶…{\"id\":2,\"status\":\"unbanned\"}¶",
                "{\"id\":1}¶…{\"id\":2,\"active\":false}¶",
                "{\"id\":1,\"decision\":{\"by\":{\"id\":7},\"banned\":false}}¶"
            })
    void refusesListWhoseRowsMayNotAllBeBans(String content) throws IOException {
        assertThatThrownBy(() -> parseCase(content, OPTIONS)).hasMessageContaining("--banned-column ''");
        assertThat(parseCase(content, OPTIONS + " --banned-column=").getBans().getBannedNodes())
                .contains("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,status¶1,active¶2,Active¶",
                "id,state¶1,CA¶2,NY¶",
                "id,reason,card¶1,cleared,expired¶2,stolen,valid¶",
                "{\"id\":1,\"case\":{\"score\":0.9}}¶{\"id\":2,\"reason\":{\"manual\":false}}¶"
            })
    void bansEveryRowBesideOtherColumns(String content) throws IOException {
        assertThat(parseCase(content, OPTIONS).getBans().getBannedNodes()).containsExactly("1", "2");
    }

    @Test
    void storesNotesThatTheFirstLinesLack() throws IOException {
        RecordSink sink = parseCase("{\"id\":1}¶…{\"id\":2,\"Reason\":\"chargeback\",\"reference\":17}¶", OPTIONS);
        assertThat(sink.getBans().getState("2").getOptions())
                .extracting(BanOptions::reason, BanOptions::reference)
                .containsExactly("chargeback", "17");
    }

    @Test
    void ignoresTheVersionOfALineThatIsNoExport() throws IOException {
        String unban = "{\"node\":\"a:1\",\"banned\":false,\"analyst\":\"x\",\"version\":3}\n";
        String ban = "{\"node\":\"a:1\",\"banned\":true,\"analyst\":\"x\",\"version\":1}\n";
        assertThat(parseText(unban + ban).getBans().getBannedNodes()).containsExactly("a:1");
        assertThatThrownBy(() -> parseFiles(List.of(writeFile("1.jsonl", ban), writeFile("2.jsonl", unban))))
                .hasMessageContaining("--oldest-first");
    }

    @Test
    void reportsCountOfRowsFromPsql() throws IOException {
        RecordSink sink = parseCase("account_id¶5001¶5002¶COPY 2¶", "--bans");
        assertThat(sink.getBans().getBannedNodes()).containsExactly("5001", "5002");
        assertThat(sink.getBadRowCount()).isOne();
    }
}
