package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValidationTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    @AfterEach
    void checkThatNothingWasStored() {
        assertThat(SERVER.service.version).isZero();
        assertThat(SERVER.service.placementChanges).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            edges | `` | body must be an object
            edges | [] | body must be an object
            edges | {} | edges is required
            edges | {'edges':[]} | edges must have 1 to 10000 items
            edges | {'edges':{}} | edges must be an array
            edges | {'edges':[null]} | edges[0] must be an object
            edges | {'edges':[[]]} | edges[0] must be an object
            edges | {'edges':[{'source':'a','target':'b'},{'source':'a'}]} | edges[1].target is required
            edges | {'edges':[{'source':7,'target':'b'}]} | edges[0].source must be a string
            edges | {'edges':[{'source':'a','target':'b','type':null}]} | edges[0].type must be a string
            edges | {'edges':[{'source':'a','target':'b','type':''}]} | edges[0].type must have 1 to 64 bytes
            edges | {'edges':[{'source':'a','source':'b','target':'c'}]} | edges[0].source is given twice
            edges | {'edges':[{'source':'a','target':'b','weight':1}]} | edges[0].weight is not a known field
            edges | {'edges':[{'source':'a','target':'b'}],'edges':[]} | edges is given twice
            edges | {'edges':[{'source':'a','target':'b'}],'check':['a','']} | check[1] must have 1 to 256 bytes
            edges | {'edges':[{'source':'a','target':'b'}],'other':1} | other is not a known field
            edges | {'edges':[{'source':'a','target':'b'}]} {} | body has content after
            edges | {'edges':[{'source':'a','target':'b'}]} x | body is not valid JSON
            edges | {'edges':[{'source':'a','target':'b'},]} | edges[1] is not valid JSON
            edges | {'edges':[{'source':'a','target':'b | edges[0].target is not valid JSON
            bans | {'nodes':['a']} | banned is required
            bans | {'nodes':['a'],'banned':false} | basedOnVersion is required if banned is false
            bans | {'nodes':['a'],'banned':'true'} | banned must be true or false
            bans | {'nodes':['a'],'banned':false,'banned':true} | banned is given twice
            bans | {'nodes':['a'],'banned':true,'basedOnVersion':-1} | basedOnVersion must be an integer from 0
            bans | {'nodes':['a'],'banned':true,'basedOnVersion':'1'} | basedOnVersion must be an integer from 0
            bans | {'nodes':['a'],'banned':true,'basedOnVersion':9007199254740992} | basedOnVersion must be an integer from 0
            bans | {'nodes':['a','card:NULL'],'banned':true} | nodes[1] has the placeholder id
            bans | {'nodes':['Undefined'],'banned':true} | nodes[0] has the placeholder id
            bans | {'nodes':['card:'],'banned':true} | nodes[0] has a blank id
            bans | {'nodes':['card: \\u00a0'],'banned':true} | nodes[0] has a blank id
            bans | {'nodes':['a\\n'],'banned':true} | nodes[0] has the control character U+000A
            bans | {'nodes':['a\\u007f'],'banned':true} | nodes[0] has the control character U+007F
            bans | {'nodes':['a\\u0085'],'banned':true} | nodes[0] has the control character U+0085
            bans | {'nodes':['a\\ud83d'],'banned':true} | nodes[0] has the unpaired surrogate U+D83D
            bans | {'nodes':['\\ude00\\ud83d'],'banned':true} | nodes[0] has the unpaired surrogate U+DE00
            components | {'keys':['a']} | keys is not a known field
            admin/servers | {'id':-1} | id must be an integer
            admin/servers | {'id':1,'peerAddress':'db7'} | peerAddress must have the form HOST:PORT
            admin/servers | {'id':1,'url':'javascript:alert(1)'} | url must have the form
            admin/servers | {'id':1,'peerAddress':'db7:99999'} | peerAddress must have the form HOST:PORT
            admin/servers | {'id':1,'url':'http://db7:74000'} | url must have the form
            admin/servers | {'id':1,'url':'http://[:2'} | url must have the form
            admin/servers | {'id':1,'url':'http://user@db7:2'} | url must have the form
            admin/servers | {'id':1,'url':'https://[::1]/','peerAddress':'db_7:1'} | machine is required
            admin/servers | {'id':1} | peerAddress is required
            admin/force-verification | {'all':true} | all is not a known field
            """)
    void namesTheInvalidField(String path, String body, String expectedMessage) throws IOException {
        assertThat(SERVER.connect().post("/v1/" + path, body).assertError(400, "INVALID_ARGUMENT"))
                .startsWith(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            component | node is required
            component?node= | node must have 1 to 256 bytes
            component?node=a&node=b | node is given twice
            component?node=a&nodes=b | nodes is not a known parameter
            component?node=card:nAn | node has the placeholder id
            component?node=card:++ | node has a blank id
            component?node=a%00 | node has the control character U+0000
            component?node=a%FF | node is not valid UTF-8
            component?node=a%C0%AF | node is not valid UTF-8
            component?node=a%ED%A0%80 | node is not valid UTF-8
            component?node=a%2 | the query string has a malformed percent escape
            component?node=a#b | the query string must encode
            component?node=a&version=1&maxLagMillis=5 | version cannot be combined with maxLagMillis
            component?node=a&version=-1 | version must be an integer
            component?node=a&version=9007199254740992 | version must be an integer
            component?node=a&version=99999999999999999999 | version must be an integer
            component?node=a&maxLagMillis=0 | maxLagMillis must be an integer from 1 to 60000
            component?node=a&maxLagMillis=60001 | maxLagMillis must be an integer from 1 to 60000
            connected?a=x | b is required
            members?node=a&limit=0 | limit must be an integer from 1 to 100000
            members?node=a&limit=100001 | limit must be an integer from 1 to 100000
            members?node=a&bannedOnly=1 | bannedOnly must be true or false
            members?cursor=x&version=1 | cursor cannot be combined with version
            subgraph?node=a&bannedOnly=true | bannedOnly is not a known parameter
            export?maxLagMillis=5 | maxLagMillis is not a known parameter
            export?shard=x | shard must be an integer
            status?timeoutMillis=0 | timeoutMillis must be an integer
            """)
    void namesTheInvalidParameter(String target, String expectedMessage) throws IOException {
        assertThat(SERVER.connect().get("/v1/" + target).assertError(400, "INVALID_ARGUMENT"))
                .startsWith(expectedMessage);
    }

    /** An invalid byte, an overlong form, an encoded surrogate, a code point above U+10FFFF and a truncated sequence. */
    @ParameterizedTest
    @ValueSource(strings = {"ff", "c0af", "eda0bdedb880", "f4908080", "e282"})
    void refusesMalformedUtf8InSmallAndLargeBodies(String hex) throws IOException {
        String bytes = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
        for (int paddingLength : new int[] {0, 300_000}) {
            String body = " ".repeat(paddingLength) + "{\"banned\":true,\"nodes\":[\"a\",\"b" + bytes + "\"]}";
            RawClient.Response response =
                    SERVER.connect().exchange(RawClient.formatPostHead("/v1/bans", body.length()) + body);
            assertThat(response.assertError(400, "INVALID_ARGUMENT")).startsWith("nodes[1] is not valid JSON in UTF-8");
        }
    }

    static Stream<Arguments> listOversizedBodies() {
        String edge = "{'source':'a','target':'b'}";
        return Stream.of(
                Arguments.of(
                        "edges", "{'edges':[" + repeatItem(edge, 10_001) + "]}", "edges must have 1 to 10000 items"),
                Arguments.of(
                        "edges",
                        "{'edges':[" + edge + "],'check':[" + repeatItem("'a'", 1001) + "]}",
                        "check must have 0 to 1000 items"),
                Arguments.of(
                        "bans", "{'nodes':[" + repeatItem("'a'", 10_001) + "]}", "nodes must have 1 to 10000 items"),
                Arguments.of(
                        "components",
                        "{'nodes':[" + repeatItem("'a'", 10_001) + "]}",
                        "nodes must have 0 to 10000 items"),
                Arguments.of(
                        "components", "{'nodes':['" + "a".repeat(257) + "']}", "nodes[0] must have 1 to 256 bytes"),
                Arguments.of(
                        "components", "{'nodes':['" + "é".repeat(128) + "a']}", "nodes[0] must have 1 to 256 bytes"),
                Arguments.of("components", "{'nodes':['" + "a".repeat(1 << 20) + "']}", "nodes[0] is too long"),
                Arguments.of(
                        "edges",
                        "{'edges':[{'type':'" + "t".repeat(65) + "'}]}",
                        "edges[0].type must have 1 to 64 bytes"));
    }

    @ParameterizedTest(name = "{2}")
    @MethodSource("listOversizedBodies")
    void refusesValuesPastTheirLimits(String path, String body, String expectedMessage) throws IOException {
        assertThat(SERVER.connect().post("/v1/" + path, body).assertError(400, "INVALID_ARGUMENT"))
                .startsWith(expectedMessage);
    }

    @Test
    void answersEveryMutatedBodyWithoutAnInternalError() throws IOException {
        var random = new Random(1);
        RawClient client = SERVER.connect();
        for (int iteration = 0; iteration < 3000; iteration++) {
            var body = new StringBuilder(
                    "{\"edges\":[{\"source\":\"a\\u00e9\",\"target\":\"b\"}],\"check\":[\"a\"],\"x\":1}");
            body.setCharAt(
                    random.nextInt(body.length()),
                    random.nextBoolean() ? "{}[]\",:\\0".charAt(random.nextInt(9)) : (char) random.nextInt(256));
            body.setLength(body.length() - random.nextInt(2) * random.nextInt(body.length()));
            client.exchange(RawClient.formatPostHead("/v1/edges", body.length()) + body)
                    .assertError(400, "INVALID_ARGUMENT");
        }
    }

    private static String repeatItem(String item, int count) {
        return String.join(",", Collections.nCopies(count, item));
    }
}
