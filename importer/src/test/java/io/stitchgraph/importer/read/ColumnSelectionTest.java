package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the tables of cases, '¶' is a line break. */
class ColumnSelectionTest extends InputTestBase {
    private static final String[] PAYMENT_OPTIONS = {
        "--source-column=account",
        "--source-prefix=account:",
        "--link=card,card:,paid_with",
        "--link=device,device:,used",
        "--link=address,address:"
    };

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ~id,~from,~to,~label¶e1,a1,c1,uses | | a1-c1/uses
            :START_ID(User),since:int,:END_ID(User),:TYPE¶7,1,8,KNOWS | | 7-8/KNOWS
            tx,receiver_account_id,sender_account_id,is_fraud¶1,20,10,0 | | 10-20
            to,amount,from¶2,9.99,1 | | 1-2
            amount,account,card¶9.99,account:1,card:1 | | account:1-card:1
            user_id,device_id¶u1,d1 | | u1-d1
            day,card,account¶mon,7,1 | --source-prefix=account: --target-prefix=card: | account:1-card:7
            account_id,card_id¶1,c7 | --source-column=1 --target-column=2 | 1-c7
            account_id,card_id¶acct_1x,card_7x | --source-column=1 --target-column=2 | acct_1x-card_7x
            account_id,card_id¶1,1 | --source-column=1 --target-column=2 --source-prefix= --target-prefix= | 1-1
            1,account,2,card¶3,account,4,card | --source-column=1 --target-column=3 | 1-2 3-4
            sep=;¶1;2 | | 1-2
            Account ID,Card-Id¶1,c7 | --source-column=account_id --target-column=cardId | 1-c7
            source,target,device¶account:1,card:1,mobile | | account:1-card:1
            Report: March¶-------------¶source,target¶1,2 | | 1-2
            0 1¶1 2 | | 0-1 1-2
            source,target¶a1,"Flat \\"B\\", 1\\\\2" | | a1-Flat "B", 1\\2
            source,target¶a1,"C:\\" | --verbatim-keys | a1-C:\\
            {"source":"a","target":"b","amount":NaN} | | a-b
            {"dst":"b","src":"a"} | | a-b
            """)
    void readsStatedKeyColumns(String content, String arguments, String expectedEdges) throws IOException {
        assertThat(parseCase(content, arguments).getBadRowCount()).isZero();
        assertThat(formatEdges()).isEqualTo(expectedEdges);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            TxID,isFraud,card1¶301,0,11111¶302,0,22222 | | 1 TxID [301], 2 isFraud [0], 3 card1 [11111]
            TxID,isFraud,card1¶301,0,11111 | --header | does not state its key columns
            score,id_l,id_r¶0.99,1,2 | --source-prefix=a: --target-prefix=a: | does not state its key columns
            account_id,is_fraud¶1,0¶2,0 | --header | does not state its key columns
            account_id,card_id,note¶1,7,x | --source-column=card_id | does not state its key columns
            account,card,device¶1,7,9 | --source-prefix=account: --target-prefix=card: | does not state its key columns
            employee,from,to¶e1,2001,2009 | | does not state its key columns
            user_id,source,target¶u1,web,cart | | does not state its key columns
            from,to¶2026-01-01,9999-12-31 | | holds dates
            a1,9.99¶a2,9.99 | | holds dates or fractions
            account:1,true¶account:2,true | | booleans
            1,11,12¶2,13,14 | | 1 [1], 2 [11], 3 [12]
            1 2 0,5¶2 3 0,5 | | separates the fields
            account_id,card_id¶1,2¶2,3 | --source-column=1 --target-column=2 | different kinds of ids
            account_id,card_id¶1,7 | --source-column=1 --target-column=2 | different kinds of ids
            {"account":1,"card":1} | --source-column=account --target-column=card | different kinds of ids
            source,source_type,target,target_type¶1,account,1,card | | gives the kind of each id
            source,target¶1,2 | --no-header | omit --no-header
            5,6¶7,8 | --header --source-column=1 --target-column=2 | would skip the data
            a,c,city¶int,int,text¶1,7,Ulm | --source-column=a --link=c --link=city | another header
            V1,V2¶1,2¶3,4 | | [V1, V2] is a header or data; if it is a header, pass --source-column
            user,device¶u1,mobile¶u2,mobile | | categories
            a1,0¶a2,0¶a3,1 | | only booleans
            {"account_id":5,"card_id":7,"source":"web","target":"cart"} | | --source-column account_id
            {"source":1,"source_type":"user","target":1,"target_type":"card"} | | gives the kind of each id
            source,target¶------,------¶ann,bob | | formatted for display
            ('a1', 'c1')¶('a2', 'c1') | | tuples
            source=a1 target=c1¶source=a2 target=c1 | | name=value
            - source: a1¶  target: c1 | | YAML
            account_id,banned¶1,true | | --bans --node-column
            account_id,is_fraud¶1,0¶2,1 | --bans --node-column=account_id | --banned-column 2
            node,componentId,banned¶a:1,c4,false | | export of components
            {"node":"a:1","componentId":"c4","banned":false} | | export of components
            {"nodes":[{"id":1}],"links":[{"source":1,"target":2}]} | | does not state its key columns
            %%MatrixMarket matrix coordinate real general¶% x¶4 6 3¶1 5 1.0 | --header | Matrix Market
            d1 a1 a2 a3¶a1¶d2 a4 | | does not state its key columns
            1,2,3¶2,3¶3,4,5 | | does not state its key columns
            ;a1;a2¶a1;0;1¶a2;1;0 | --header | adjacency matrix
            *Vertices 2¶1 a¶2 b¶*Edges¶1 2 | | Pajek
            c example¶p edge 2 1¶e 1 2 | | DIMACS
            1 a¶2 b¶#¶1 2 | | Trivial Graph Format
            graph [¶node [¶id 1¶] | | GML
            digraph g {¶a -> b;¶} | | DOT
            <?xml version="1.0"?>¶<graphml> | | GraphML
            <urn:a> <urn:p> <urn:b> .¶ | | RDF
            """)
    void refusesBeforeAnyEdge(String content, String arguments, String expectedMessage) {
        assertThatThrownBy(() -> parseCase(content, arguments)).hasMessageContaining(expectedMessage);
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            created_at,account_id,card_id¶2026-03-04,5,5 | account:5-card:5
            amount,account_id,card_id¶9.99,5,7 | account:5-card:7
            account_id,card_id,from,to¶5,7,2026-01-01,9999-12-31 | account:5-card:7
            note,type,card_id,account_id¶gift,paid_with,card:7,account:1 | account:1-card:7/paid_with
            TXN_ID,ACCOUNT_ID,COUNTER_PARTY_ACCOUNT_NUM,start,end¶1,11,12,1,1 | account:11-account:12
            :START_ID(Account),:END_ID(Card)¶5,2 | account:5-card:2
            Account Id,merchant_id,card_type,card_id,device,email¶5,6,visa,7,mobile,a@b.c | account:5-card:7 account:5-email:a@b.c
            {"at":"noon","user_id":5,"device_id":6} | user:5-device:6
            """)
    void advisesOptionsThatGiveRightEdges(String content, String expectedEdges) throws IOException {
        String message = catchIOException(() -> parseCase(content, null)).getMessage();
        assertThat(edges).isEmpty();
        parseCase(content, message.substring(message.lastIndexOf("pass ") + "pass ".length()));
        assertThat(formatEdges()).isEqualTo(expectedEdges);
    }

    @ParameterizedTest
    @ValueSource(strings = {"source,target\n1,2\ntarget,source\n4,3\n", "1,2\n1,2\naccount_id,card_id\n4,3\n"})
    void stopsAtAnotherHeader(String content) {
        String padded = content.replace("1,2\n", "1,2\n".repeat(300));
        assertThatThrownBy(() -> parseText(padded)).hasMessageContaining("another header");
        assertThat(edges).allMatch(edge -> edge.source().equals("1"));
    }

    @Test
    void reportsRowsBetweenStrayQuotes() throws IOException {
        RecordSink sink = parseText("source\ttarget\tnote\n1\t2\t\"x\n3\t4\ty\n5\t6\t7\"\n7\t8\t\"a\nb\"\n");
        assertThat(sink.getBadRowCount()).isOne();
        assertThat(formatEdges()).isEqualTo("7-8");
    }

    @Test
    void refusesPartWithoutHeaderIfColumnsAreReordered() throws IOException {
        List<Path> files = List.of(writeFile("xaa", "card_id,account_id\n7,1\n"), writeFile("xab", "8,2\n"));
        assertThatThrownBy(() -> parseFiles(files, "--source-prefix=account:", "--target-prefix=card:"))
                .hasMessageContainingAll("xab:1:", "other columns");
        assertThat(edges).isEmpty();
    }

    @Test
    void checksEveryFileBeforeFirstEdge() throws IOException {
        List<Path> files = List.of(writeFile("a.csv", "source,target\n1,2\n"), writeFile("b.csv", "1,2,3\n4,5,6\n"));
        assertThatThrownBy(() -> parseFiles(files)).hasMessageContaining("b.csv:1:");
        assertThat(edges).isEmpty();
    }

    @Test
    void refusesTwoIdSpacesInDifferentFiles() throws IOException {
        List<Path> files = List.of(
                writeFile("a.csv", ":START_ID(User),:END_ID(User)\n1,2\n"),
                writeFile("b.csv", ":START_ID(Shop),:END_ID(Shop)\n2,3\n"));
        assertThatThrownBy(() -> parseFiles(files)).hasMessageFindingMatch("[ab]\\.csv:2: .*different kinds of ids");
        assertThat(edges).isEmpty();
    }

    @Test
    void appliesHeaderFileToLaterParts() throws IOException {
        Path header = writeFile("graph/header.csv", ":END_ID,amount,:START_ID\n");
        parseFiles(List.of(writeFile("graph/data.csv", "c1,25,a1\nc2,25,a2\n").getParent()));
        assertThat(formatEdges()).isEqualTo("a1-c1 a2-c2");
        List<Path> misordered = List.of(writeFile("pairs.csv", "1,2\n"), header);
        assertThatThrownBy(() -> parseFiles(misordered)).hasMessageContaining("must precede");
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
            account,type,card,device,address
            1,purchase,7,8,9
            2,refund,\\N,,9
            ,purchase,70,80,N/A
            """, """
            {"account":1,"type":"purchase","card":7,"device":8,"address":"9"}
            {"account":2,"card":NaN,"address":9}
            {"account":null,"card":70,"device":80,"address":"N/A"}
            """})
    void linksPresentCellsOfEachPayment(String content) throws IOException {
        RecordSink sink = parseText(content, PAYMENT_OPTIONS);
        assertThat(formatEdges())
                .isEqualTo("account:1-card:7/paid_with account:1-device:8/used account:1-address:9"
                        + " account:2-address:9 card:70-device:80/used");
        assertThat(sink.getMissingCellCount()).isEqualTo(4);
        assertThat(sink.getBadRowCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            source,target¶ | 1,¶1,\\N¶ | 1,2,3¶4,5
            '' | {"source":1,"target":null}¶{"source":1,"target":"null"}¶ | {"x":1}¶{"source":4,"target":5}
            """)
    void skipsMissingCellsAndStillReportsBadRows(String header, String missingRows, String lastRows)
            throws IOException {
        RecordSink sink = parseCase(header + missingRows.repeat(100) + lastRows, "--skip-missing");
        assertThat(sink.getMissingCellCount()).isEqualTo(200);
        assertThat(sink.getBadRowCount()).isOne();
        assertThat(formatEdges()).isEqualTo("4-5");
    }

    @Test
    void keepsMissingValueMarkerWithBackslashEscapes() throws IOException {
        RecordSink sink = parseText("source,target\n1,\\N\n2,\"a \\\"b\\\"\"\n", "--skip-missing");
        assertThat(formatEdges()).isEqualTo("2-a \"b\"");
        assertThat(sink.getMissingCellCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node,banned¶a:1,true¶a:2,FALSE¶a:3,1 |
            node,banned¶a:1,true¶a:2,false¶a:3,true | --header
            a:1¶a:3 | --bans
            account_id¶1¶3 | --bans --node-prefix=a:
            why,id,hit¶x,1,yes¶y,2,no¶z,3,yes | --bans --node-column=id --node-prefix=a: --banned-column=hit
            """)
    void readsBanList(String content, String arguments) throws IOException {
        RecordSink sink = parseCase(content, arguments);
        assertThat(sink.getBans().getBannedNodes()).containsExactly("a:1", "a:3");
        assertThat(sink.getBadRowCount()).isZero();
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ip_id", "client_ip", "merchant_id", "payment_card_id", "primaryDeviceId"})
    void refusesNumberedIdsOfAnotherKindWithoutPrefixes(String name) throws IOException {
        String content = "account_id," + name + "¶1001,1002¶1002,1003¶";
        assertThatThrownBy(() -> parseCase(content, "--source-column=account_id --link=" + name))
                .hasMessageContaining("different kinds of ids");
        parseCase(content.replace(name, "parent_account_id"), "--source-column=1 --target-column=2");
        assertThat(formatEdges()).isEqualTo("1001-1002 1002-1003");
    }
}
