package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows and cells that say that they do not hold: deleted rows and unavailable values. */
class InactiveRowsTest extends InputTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            source,target,__deleted¶a:1,c:1,false¶a:2,c:2,true¶                             |        | a:1-c:1
            account,card,device,__op¶1,1,,u¶2,2,2,d¶                                        | LINKS  | a:1-c:1
            node,banned,_sdc_deleted_at¶a:1,true,¶a:2,true,2026-03-04T10:00:00Z¶            |        | a:1
            {"source":"a:1","target":"c:1"}¶{"source":"a:2","target":"c:2","__deleted":"true"}¶ |    | a:1-c:1
            {"node":"a:1"}¶…{"node":"a:2","__deleted":true}¶                                | --bans | a:1
            source,target,type¶a:1,c:1,¶a:2,c:2,__debezium_unavailable_value¶               |        | a:1-c:1
            source,target¶a:1,c:1¶a:2,c:__debezium_unavailable_value¶                       |        | a:1-c:1
            source,target¶a:1,c:1¶a:2,c:X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==¶           |        | a:1-c:1
            """)
    void reportsDeletedRowOrUnavailableValue(String content, String arguments, String expectedRecords)
            throws IOException {
        RecordSink sink = parseCase(content, arguments);

        assertThat(formatRecords(sink)).isEqualTo(expectedRecords);
        assertThat(sink.getBadRowCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            source,target,type¶a:1,c:1,NULL¶a:2,c:2,\\N¶a:3,c:3,used¶ |                   | a:1-c:1 a:2-c:2 a:3-c:3/used
            {"source":"a:1","target":"c:1","edge_type":"used"}¶      |                   | a:1-c:1/used
            {"source":"a:1","target":"c:1","edge_type":"used"}¶      | --type=paid       | a:1-c:1/paid
            """)
    void readsTypeOrItsAbsence(String content, String arguments, String expectedRecords) throws IOException {
        assertThat(formatRecords(parseCase(content, arguments))).isEqualTo(expectedRecords);
    }

    @Test
    void ignoresSpacesInLink() throws IOException {
        parseText("account,card\n1,2\n", "--source-column=account", "--source-prefix=a:", "--link=card, c:, used");

        assertThat(formatEdges()).isEqualTo("a:1-c:2/used");
    }

    @Test
    void refusesPartitionWithoutBanState() throws IOException {
        writeFile("bans/banned=__HIVE_DEFAULT_PARTITION__/part-0.csv", "node\na:1\n");

        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("bans")), "--bans"))
                .hasMessageContaining("may say that its nodes are not banned");
    }
}
