package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.record.RecordSink;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputParsingTest extends InputTestBase {
    private static final List<Edge> EXPECTED_EDGES = List.of(new Edge("a:1", "b:007"), new Edge("a:2", "b:é"));

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a:1,b:007\na:2,b:é",
                "\uFEFFSOURCE,Target\r\na:1,b:007\r\na:2,b:é\r\n",
                "source;target;amount\ra:1;b:007;1,5\ra:2;b:é;2,5\r",
                "sep=;\nfrom;to\na:1;b:007\na:2;b:é\n;\n",
                "src\tdst\tnote\na:1\tb:007\tx, y\na:2\tb:é\tz, w\n",
                "\n\nsource|target\na:1|b:007\na:2|b:é\n",
                "% sym unweighted\na:1 b:007 {}\na:2 b:é {'weight': 1, 'kind': 'card'}\n",
                "# Directed graph, 2 edges\n# FromNodeId\tToNodeId\n a:1   b:007\n\na:2 b:é\n",
                "Payments, March\nExported by,someone\n\nsource , target\n a:1 , \"b:007\"\n  \na:2,b:é\n",
                "Report\nKonto,Karte\na:1,b:007\na:2,b:é\n",
                "id,targetNodeId,sourceNodeId\n1,b:007,a:1\n2,b:é,a:2\n",
                "source,target\na:1,b:007\n\uFEFFsource,target\na:2,b:é\n",
                "#source,target\na:1,b:007\na:2,b:é\n",
                "// note\n{\"Source\":\"a:1\",\"target\":\"b:007\",\"x\":{\"source\":1}}\n\n{\"target\":\"b:é\",\"source\":\"a:2\"}"
            })
    void readsSameEdgesFromEveryForm(String content) throws IOException {
        assertThat(parseText(content).getBadRowCount()).isZero();
        assertThat(edges).isEqualTo(EXPECTED_EDGES);
        edges.clear();
        parseBytes(compressText(content));
        assertThat(edges).isEqualTo(EXPECTED_EDGES);
    }

    @Test
    void selectsColumnsAndAddsPrefixes() throws IOException {
        parseText(
                "Title\nwhen,Kind,Owner,Street\n1,lives_at,007,\"1 Main St, Apt \"\"B\"\"\"\n",
                "--source-column=owner",
                "--target-column=4",
                "--type-column=KIND",
                "--source-prefix=account:",
                "--target-prefix=address:");
        assertThat(edges).containsExactly(new Edge("account:007", "address:1 Main St, Apt \"B\"", "lives_at"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"left,right\nalice,bob\n", "0,1\na:1,b:2\n", "user1,user2\n17,18\n19,20\n", "alice,bob\n"})
    void namesOptionIfHeaderIsAmbiguous(String content) throws IOException {
        assertThatThrownBy(() -> parseText(content)).hasMessageContainingAll("in:1:", "--source-column");
        assertThatThrownBy(() -> parseText(content, "--source-column=1", "--target-column=2"))
                .hasMessageContainingAll("in:1:", "--header or --no-header");
        assertThat(edges).isEmpty();
        long lineCount = content.lines().count();
        assertThat(parseText(content, "--header", "--source-column=1", "--target-column=2")
                        .getEdgeCount())
                .isEqualTo(lineCount - 1);
        assertThat(parseText(content, "--no-header").getEdgeCount()).isEqualTo(lineCount);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1;2;1,5~3;4;2,5|in:1:|--delimiter",
                "a:1~a:2|in:1:|at least 2 columns",
                "target,type,amount~b:1,x,3|in:1:|--source-column",
                ",left,right~0,a:1,b:1~1,a:2,b:2|in:1:|--source-column",
                "source,target~(key),(key)~a:1,b:1|in:2:|another header",
                "a:1,b:1~source,target~a:2,b:2|in:1:|above the header on line 2",
                "[{\"source\":\"a\",\"target\":\"b\"}]|in:1:|jq -c"
            })
    void refusesAmbiguousLayoutBeforeAnyEdge(String content, String expectedLocation, String expectedHint) {
        assertThatThrownBy(() -> parseText(content.replace('~', '\n')))
                .hasMessageContainingAll(expectedLocation, expectedHint);
        assertThat(edges).isEmpty();
    }

    @Test
    void reportsEachBadRowWithItsLine() throws IOException {
        RecordSink sink = parseText("""
                source,target,note
                1,2,"two
                lines"
                3,NULL,
                4,,
                5
                6,Main St, Springfield,x
                #7,8,
                4.11111E+15,9,
                10,\u001b[31m11\u001b[0m,
                Total,99,
                12,13,
                """, "--target-prefix=card:");
        assertThat(edges).containsExactly(new Edge("1", "card:2"), new Edge("12", "card:13"));
        assertThat(sink.getBadRowCount()).isEqualTo(8);
        assertThat(messages.toString())
                .contains(
                        "in:4: target has the placeholder id", "in:5: target has a blank id", "in:6: expected 3 fields")
                .contains("in:7: expected 3 fields but found 4", "in:8: cannot tell", "in:9: a key is a formatted")
                .contains("in:10: target has the", "in:11: expected data")
                .doesNotContain("\u001b");
    }

    @Test
    void acceptsFormattedNumbersOnlyOnRequest() throws IOException {
        String content = "source;target\n216.0;1\n1,001;2\n1e+05;3\n10.200.100.0;4\n";
        assertThat(parseText(content).getBadRowCount()).isEqualTo(3);
        assertThat(edges).containsExactly(new Edge("10.200.100.0", "4"));
        assertThat(parseText(content, "--allow-formatted-numbers").getEdgeCount())
                .isEqualTo(4);
    }

    @Test
    void readsKeysThatStartWithHashOnRequest() throws IOException {
        assertThat(parseText("source,target\n#1,2\n", "--comments").getEdgeCount())
                .isZero();
        parseText("source,target\n#1,2\n", "--no-comments");
        assertThat(edges).containsExactly(new Edge("#1", "2"));
    }

    @Test
    void stopsAtUnclosedQuoteInUnusedColumn() {
        assertThatThrownBy(() -> parseText("source,target,note\n1,2,x\n3,4,\"open\n5,6,y\n"))
                .hasMessageContaining("in:3: invalid CSV quoting");
    }

    @Test
    void stopsAfterTooManyBadRows() {
        assertThatThrownBy(() -> parseText("source,target\n" + "1,null\n".repeat(30)))
                .hasMessageContainingAll("in:22:", "--max-bad-rows");
    }

    @Test
    void namesEncodingOptionForUndecodableText() throws IOException {
        String content = "a:1,b:007\na:2,b:é\n";
        assertThat(parseBytes(content.getBytes(StandardCharsets.ISO_8859_1)).getBadRowCount())
                .isOne();
        assertThat(messages.toString()).contains("in:2: target is not UTF-8 text; pass --encoding");
        assertThatThrownBy(() -> parseBytes(content.getBytes(StandardCharsets.UTF_16)))
                .hasMessageContaining("--encoding");
        edges.clear();
        parseBytes(content.getBytes(StandardCharsets.UTF_16), "--encoding=UTF-16");
        assertThat(edges).isEqualTo(EXPECTED_EDGES);
    }

    @Test
    void rejectsTruncatedGzipEmptyFileAndEndlessLine() throws IOException {
        byte[] gzip = compressText("1,2\n".repeat(10_000));
        assertThatThrownBy(() -> parseBytes(Arrays.copyOf(gzip, gzip.length - 4)))
                .hasMessageContaining("in: ");
        assertThat(parseText("").getBadRowCount()).isOne();
        assertThatThrownBy(() -> parseText("x".repeat(3 << 20))).hasMessageContaining("a line has more than");
    }

    /** If each read copied the text since the sample, this would copy terabytes. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void releasesSampleOfStreamWithShortReads() throws IOException {
        int lineCount = 550_000;
        var stream = new ByteArrayInputStream("1,2\n".repeat(lineCount).getBytes(StandardCharsets.UTF_8)) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                return super.read(buffer, offset, Math.min(length, 1));
            }

            @Override
            public synchronized int available() {
                return 0;
            }
        };

        InputText text = InputText.open(stream, new InputOptions());

        assertThat(text.reader().lines().count()).isEqualTo(lineCount);
        assertThatThrownBy(text.reader()::reset).isInstanceOf(IOException.class);
    }

    @Test
    void reportsBadJsonLinesAndKeepsIntegersAsWritten() throws IOException {
        parseText("""
                {"source":12345678901234567890123,"target":"b","type":null}
                {"source":"a","target":null}
                {"source":1.5,"target":"b"}
                {"source":"a","target":"b"
                {"from":"a","to":"b"}
                {"node":"a","banned":"yes"}
                """);
        assertThat(edges).containsExactly(new Edge("12345678901234567890123", "b"));
        assertThat(messages.toString())
                .contains(
                        "in:2: the field 'target'",
                        "in:3: the field 'source'",
                        "in:4: invalid JSON",
                        "in:5: the field 'source' is missing",
                        "in:6: a ban change");
    }

    @Test
    void takesLastBanChangeByVersionAndRequiresEndOfExport() throws IOException {
        String lines = """
                {"node":"a","banned":false,"version":9}
                {"node":"b","banned":true,"version":8}
                {"source":"a","target":"b","type":"link","version":1}
                {"node":"a","banned":true,"version":2}
                {"node":"b","banned":false,"version":5}
                """;
        String end = "{\"end\":true,\"version\":9,\"edgeCount\":1}\n";
        assertThat(parseText(lines + end + lines + end).getBans().getBannedNodes())
                .containsExactly("b");
        assertThatThrownBy(() -> parseText(lines)).hasMessageContaining("the export is incomplete");
        assertThatThrownBy(() -> parseText(lines + lines + end)).hasMessageContaining("it has 2 edges");
        assertThat(parseText(lines, "--allow-incomplete-export").getEdgeCount()).isOne();
    }
}
