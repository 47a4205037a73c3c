package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule gives the same result at the top of a file and far below it, and the option that it names resolves it. */
class RowRulesTest extends InputTestBase {
    /** '¶' is a line break. The option in the fourth column must be named, and gives the records in the fifth. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            account,card,device,note¶ => 11,12,13,x¶ => 21,22,23,x,¶ => --ragged-rows => a:21-c:22 a:21-d:23
            account,card,device,note¶ => 11,12,13,x¶ => 21,22,23¶ => --ragged-rows => a:21-c:22 a:21-d:23
            account,card,device,¶ => 11,12,13,¶ => 21,22,23,x¶ => --ragged-rows => a:21-c:22 a:21-d:23
            account,card,device¶ => 11,12,13¶ => # 21,22,23¶31,32,¶ => --comments => a:31-c:32
            order,account,card,device¶ => 1,11,12,13¶ => #2,21,22,¶ => --no-comments => a:21-c:22
            account,card,device¶ => 11,12,13¶ => 21,'c 2',¶ => --quote => a:21-c:c 2
            account,card,device¶ => 11,12,13¶ => 21,Flat 1\\, Elm St,¶ => --backslash-escapes => a:21-c:Flat 1, Elm St
            account,card,device¶ => 11,12,13¶ => 21,Flat 1\\, Elm St¶ => --backslash-escapes --ragged-rows => a:21-c:Flat 1, Elm St
            account,card,device,note¶ => 11,12,13,x¶ => 21,22,,"big" tv¶ => --quote= => a:21-c:22
            account,card,device,note¶ => 11,12,13,x¶ => 21,22,,"a¶31,32,33,b"¶ => --multi-line-fields => a:21-c:22
            account,card,device¶ => 11,12,13¶ => 21,[7],¶ => --verbatim-keys => a:21-c:[7]
            account,card,device¶ => 11,12,13¶ => 21,Loading...,¶ => --verbatim-keys => a:21-c:Loading...
            account,card,device¶ => 11,12,13¶ => 21,Err:502,¶ => --verbatim-keys => a:21-c:Err:502
            account,card,device¶ => 11,12,13¶ => 21,a@b;,¶ => --verbatim-keys => a:21-c:a@b;
            account,card,device¶ => 11,12,13¶ => ï»¿21,22,¶ => --verbatim-keys => a:ï»¿21-c:22
            account,card,device¶ => 11,12,13¶ => Total,22,¶ => --verbatim-keys => a:Total-c:22
            account,card,device¶ => 11,12,13¶ => Konto,Karte,Handy¶31,32,¶ => --header => a:Konto-c:Karte a:Konto-d:Handy a:31-c:32
            """)
    void namesOptionThatResolvesRowAtAnyPosition(
            String header, String validRow, String lastRows, String options, String expectedEdges) throws IOException {
        for (int rowCount : new int[] {1, 3 * InputText.SAMPLE_LINE_COUNT}) {
            String content = header + validRow.repeat(rowCount) + lastRows;
            messages.getBuffer().setLength(0);
            try {
                assertThat(parseCase(content, LINKS).getBadRowCount()).isPositive();
            } catch (InputFailure e) {
                messages.append(e.getMessage());
            }
            assertThat(messages.toString()).contains("in:" + (rowCount + 2) + ": ", options.split("[ =]", -1)[0]);

            edges.clear();
            RecordSink sink = parseCase(content, LINKS + " " + options.replaceFirst("--quote$", "--quote='"));
            assertThat(sink.getBadRowCount()).isZero();
            assertThat(formatEdges()).isEqualTo("a:11-c:12 a:11-d:13 ".repeat(rowCount) + expectedEdges);
            edges.clear();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account,amount,card,device,note¶11,12,50,77,13,¶12,8,50,78,14,¶",
                "account,date,card,device,¶21,Mar 4, 2026,77,¶…23,Mar 5, 2026,79,9¶"
            })
    void refusesFileWhoseRowsMayAllBeShifted(String content) {
        assertThatThrownBy(() -> parseCase(content, LINKS)).hasMessageContaining("--ragged-rows");
        assertThat(edges).isEmpty();
    }

    @Test
    void storesNoKeyOfRowsThatAllLackOneColumn() throws IOException {
        assertThat(parseCase("account,order,card,device,currency¶1,77,3,EUR¶2,78,4,EUR¶", LINKS)
                        .getBadRowCount())
                .isEqualTo(2);
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            5001,1¶5002,1¶5003,0 =>
            5001,1¶5002,1 => --no-header
            1,5001¶0,5002 =>
            account,card,device¶11,12,0¶21,22,0 => LINKS
            account,card,device¶11,12,1¶…21,22,¶31,32,N/A¶41,42,0 => LINKS
            """)
    void refusesKeyColumnOfFlags(String content, String arguments) {
        assertThatThrownBy(() -> parseCase(content, arguments)).hasMessageContainingAll("in:1:", "only booleans");
        assertThat(edges).isEmpty();
    }

    @Test
    void reportsRowsWithoutHeaderThatAllHaveEscapedDelimiter() throws IOException {
        String content = "5001,Flat 1\\, Elm St,77¶5002,Flat 1\\, Elm St,78¶";
        String arguments = "--source-column=1 --target-column=3";

        assertThat(parseCase(content, arguments).getBadRowCount()).isEqualTo(2);
        parseCase(content, arguments + " --backslash-escapes");
        assertThat(formatEdges()).isEqualTo("5001-77 5002-78");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", ",", "|"})
    void splitsNoKeyAtSpacesIfFirstRowHasStrayQuote(String delimiter) throws IOException {
        String content = "5001~12 Main~\"Big\" Shop¶5002~12 High~Small shop¶".replace("~", delimiter);
        String arguments = "--source-column=1 --link=2";

        assertThatThrownBy(() -> parseCase(content, arguments)).hasMessageContaining("--quote ''");
        parseCase(content, arguments + " --quote= --delimiter=" + delimiter);
        assertThat(formatEdges()).isEqualTo("5001-12 Main 5002-12 High");
    }

    @ParameterizedTest
    @CsvSource({"WAHR,FALSCH", "VRAI,FAUX", "1.0,0.0", "ban,unban", "Blocked,Unblocked"})
    void bansNoNodeWhoseStateIsAnUnban(String ban, String unban) throws IOException {
        String content = "account_id,state¶11," + ban + "¶…12," + unban + "¶";

        assertThatThrownBy(() -> parseCase(content, "--bans --node-column=1"))
                .hasMessageContaining("--banned-column 2");
        RecordSink sink = parseCase(content, "--bans --node-column=1 --banned-column=2");
        assertThat(sink.getBadRowCount()).isZero();
        assertThat(formatRecords(sink)).isEqualTo("11");
    }

    @Test
    void refusesUnbanAmongOtherStates() {
        assertThatThrownBy(() -> parseCase("id,status¶11,open¶…12,unbanned¶", "--bans --node-column=1"))
                .hasMessageContaining("--banned-column 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mallory¶5001¶eve¶", "mallory¶5001¶…eve¶"})
    void skipsNoFirstWordIfAnyKeyIsWord(String content) throws IOException {
        assertThatThrownBy(() -> parseCase(content, "--bans")).hasMessageContainingAll("in:1:", "--no-header");
        assertThat(formatRecords(parseCase(content, "--bans --no-header"))).isEqualTo("mallory 5001 eve");
    }

    @Test
    void readsKeyColumnThatOnlyStartsWithFlags() throws IOException {
        assertThat(parseCase("5001,1¶…5002,0¶5003,2", null).getEdgeCount()).isEqualTo(InputText.SAMPLE_LINE_COUNT + 3);
    }

    @Test
    void refusesBanListWhoseOnlyUnbanIsFarBelowItsTop() throws IOException {
        String content = "account_id,is_fraud¶11,1¶…12,0¶";

        assertThatThrownBy(() -> parseCase(content, "--bans --node-column=1"))
                .hasMessageContainingAll("--banned-column 2", "--banned-column ''");
        assertThat(parseCase(content, "--bans --node-column=1 --banned-column=2")
                        .getBans()
                        .getBannedNodes())
                .containsExactly("11");
        assertThat(parseCase(content, "--bans --node-column=1 --banned-column=")
                        .getBans()
                        .getBannedNodes())
                .containsExactly("11", "12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'acct-7'",
                "'5001",
                "5002\"",
                "\u201Cd1\u201D",
                "['d1', 'd2']",
                "[nan, nan]",
                "['d1'",
                "{d1,d2}",
                "('d1',)",
                "b'd1'",
                "np.int64(7)",
                "Optional[7]",
                "<d1>",
                "Ann <ann@example.com>",
                "Row(id=1, kind=2)",
                "Flat 1\\",
                "\\x6431"
            })
    void reportsIdWithSyntaxAtItsEnds(String id) throws IOException {
        String content = "account,card,device¶11,12,\"" + id.replace("\"", "\"\"") + "\"¶";

        assertThat(parseCase(content, LINKS + " --no-backslash-escapes").getBadRowCount())
                .isOne();
        assertThat(formatEdges()).isEqualTo("a:11-c:12");
        assertThat(messages.toString()).contains("in:2: a key starts or ends with", "--verbatim-keys");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(030) 555-0100",
                "Acme (UK)",
                "Unit 4(b)",
                "Apt \"B\"",
                "O'Neil",
                "{6F9619FF-8B86-D011-B42D-00C04FC964FF}",
                "CORP\\ann",
                "192.168.100.200",
                "+4930123456",
                "1e5f00aa"
            })
    void readsIdThatOnlyContainsSuchCharacters(String id) throws IOException {
        parseCase("account,card,device¶11,,\"" + id.replace("\"", "\"\"") + "\"¶", LINKS);

        assertThat(formatEdges()).isEqualTo("a:11-d:" + id);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            account,note,card,device¶11,none,12,¶…21,"a 5\\" screen",22,¶ => LINKS => a:21-c:22
            account,note,card,device¶21,"55\\"",22,¶31,"",32,"d,3"¶ => LINKS => a:21-c:22 a:31-c:32 a:31-d:d,3
            account,note,card,device¶21,"say \\"hi\\",¶twice",22,¶ => LINKS => a:21-c:22
            account,note,card,device¶21,"{""a"":""say \\""hi\\""\""}",22,¶ => LINKS => a:21-c:22
            account,note,card,device¶21,"TV 55\\", black",22,¶ => LINKS => a:21-c:22
            account,path,size,card,device¶21,"C:\\",5" x,22,¶ => LINKS => a:21-c:22
            _c0¶5001¶5002 => --bans => 5001 5002
            $1,$2¶5001,x¶5002,y => --bans --node-column=1 => 5001 5002
            f0_¶5001¶5002 => --bans => 5001 5002
            account,note,card,device¶21,two\\¶lines,22,\\N¶ => LINKS --backslash-escapes => a:21-c:22
            ,account,card,device¶0,21,22,¶ => LINKS => a:21-c:22
            ^#,account,card,device¶1,21,22,¶^ => LINKS => a:21-c:22
            ^# account,card,device¶21,22,¶^ => LINKS => a:21-c:22
            ^# made by numpy¶# account card device¶21 22 nan¶^ => LINKS => a:21-c:22
            account,card,device,,¶21,22,,,¶,,,,¶ => LINKS => a:21-c:22
            Payments,,¶Exported,2027-01-09,¶,,¶Account,Card,Device¶21,22,¶ => LINKS => a:21-c:22
            username,reason¶ana,spam¶user,spam¶username,spam¶carl,device => --bans --node-column=username => ana user username carl
            username,reason¶user,device => --bans --node-column=username => user
            user,role¶bob,user¶ann,admin => --bans --node-column=user => bob ann
            2027 payments,,¶account,card,device¶21,22,¶ => LINKS => a:21-c:22
            account,card,device¶21,1,¶31,1,¶ => LINKS => a:21-c:1 a:31-c:1
            ^#blocked¶5001¶5002^ => --bans => 5001 5002
            5001¶5002¶user¶5003 => --bans => 5001 5002 user 5003
            account_id¶5001¶5002¶acct_77¶admin => --bans --node-column=account_id => 5001 5002 acct_77 admin
            account_id,payload¶51,"{¶  ""linked"": [¶    52,¶    53¶  ]¶}"¶54,{} => --bans --node-column=account_id => 51 54
            account_id,note¶51,"Chargeback¶Confirmed by bank, see ticket"¶52,"a¶twice" => --bans --node-column=account_id => 51 52
            'acct-1'¶'acct-2' => --bans --quote=' => acct-1 acct-2
            {"account":11,"card":12}¶…{"account":21,"device":23} => LINKS => a:21-d:23
            """)
    void readsOrdinaryInput(String content, String arguments, String expectedLastRecords) throws IOException {
        RecordSink sink = parseCase(content, arguments);

        assertThat(sink.getBadRowCount()).as("%s", messages).isZero();
        assertThat(formatRecords(sink).replace("a:11-c:12 ", "")).isEqualTo(expectedLastRecords);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            account_id,note¶5001,"fraud¶5002"¶5003,x => --multi-line-fields
            account_id¶5001¶# ----5002¶5003 => --comments
            account_id¶5001¶# 5002¶5003 => --comments
            """)
    void reportsLineOfBanListThatCouldBeNode(String content, String expectedOption) throws IOException {
        assertThat(parseCase(content, "--bans --node-column=account_id").getBadRowCount())
                .isOne();
        assertThat(messages.toString()).contains(expectedOption);
        assertThat(parseCase(content, "--bans --node-column=account_id " + expectedOption)
                        .getBans()
                        .getBannedNodes())
                .containsExactly("5001", "5003");
    }
}
