package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.ReadMode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaceholderTest {
    /** Has the list of a configuration that release 0.3.0 wrote. */
    private static final KeyValidator VALIDATOR = new KeyValidator(List.of("null", "undefined", "nan"));

    @AutoClose
    private static final TestServer EMPTY_SERVER = new TestServer();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                " ",
                "\u200b",
                "null",
                " null",
                "NULL ",
                "\u00a0null",
                "\ufeffNaN",
                "None",
                "nil",
                "<nil>",
                "%!s(<nil>)",
                "(null)",
                "\"null\"",
                "['None']",
                "\"\"",
                "{}",
                "[ ]",
                "N/A",
                "#N/A",
                "#REF!",
                "NA",
                "<NA>",
                "NaT",
                "\\N",
                "unknown",
                "(not set)",
                "(blank)",
                "-",
                "[object Object]",
                "Optional.empty",
                "NoneType",
                "<class 'NoneType'>",
                "Optional[null]",
                "Some(null)",
                "#N/D",
                "#NV",
                "#WERT!",
                "#Н/Д",
                "TBD",
                "TBA",
                "not found",
                "—",
                "00000000-0000-0000-0000-000000000000",
                "{00000000-0000-0000-0000-000000000000}",
                "02:00:00:00:00:00",
                "0.0.0.0"
            })
    void refusesAMarkerInTheImporterAndOverHttp(String id) throws IOException {
        assertThat(VALIDATOR.isPlaceholderId(id)).isTrue();
        assertThat(VALIDATOR.findKeyError("device:" + id)).isNotNull();
        String body = RawClient.JSON.writeValueAsString("device:" + id).replace("'", "\\u0027");
        assertThat(EMPTY_SERVER
                        .connect()
                        .post("/v1/edges", "{'edges':[{'source':'a','target':" + body + "}]}")
                        .assertError(400, "INVALID_ARGUMENT"))
                .matches("edges\\[0]\\.target has (a blank|the placeholder) id.*");
        assertThat(EMPTY_SERVER.service.edges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0",
                "-1",
                "000",
                "0000000000000000",
                "Na",
                "Nat",
                "tba",
                "Optional[7]",
                "#1001",
                "N",
                "nullah",
                "nan0",
                "none@example.com",
                "Unknown Street 4",
                "false",
                "blank",
                "00000000-0000-0000-0000-000000000001",
                "00:00:00:00:00:01",
                "10.0.0.0",
                "[::1]",
                "(nil]",
                "\"",
                "Mühlweg 3",
                "x:null"
            })
    void acceptsAPlausibleId(String id) {
        assertThat(VALIDATOR.isPlaceholderId(id)).isFalse();
        assertThat(VALIDATOR.findKeyError("device:" + id)).isNull();
    }

    @Test
    void appliesAdditionsAndExemptions() {
        var validator = new KeyValidator(List.of("guest", "!na"));
        assertThat(List.of("a:Guest", "a: <guest>", "a:None", "00:00:00:00:00:00"))
                .allMatch(key -> validator.findKeyError(key) != null);
        assertThat(List.of("country:NA", "user:nan")).allMatch(key -> validator.findKeyError(key) == null);
        assertThat(new KeyValidator(List.of()).findKeyError("a:None")).isNull();
        assertThat(new KeyValidator(List.of()).findKeyError("a: ")).isEqualTo("has a blank id");
    }

    @Test
    void skipsEdgesWithAMarkerAndStillChecks() throws IOException {
        try (var server = new TestServer()) {
            RawClient client = server.connect();
            client.post(
                            "/v1/edges",
                            "{'edges':[{'source':'a:None','target':'b'},{'source':'a','target':'b'},{'source':'a','target':'d:'},{'source':'a','target':''}],'skipPlaceholders':true}")
                    .assertJson("{'version':1,'skippedEdges':[0,2,3]}");
            client.post("/v1/edges?allowPlaceholders=true", "{'edges':[{'source':'','target':'b'}]}")
                    .assertError(400, "INVALID_ARGUMENT");
            client.post("/v1/edges", "{'skipPlaceholders':true,'edges':[{'source':'b','target':'c'}]}")
                    .assertJson("{'version':2,'skippedEdges':[]}");

            var result = client.post(
                            "/v1/edges",
                            "{'edges':[{'source':'a','target':'d:N/A'}],'check':['a'],'skipPlaceholders':true}")
                    .parseJson();

            assertThat(result.at("/components/0/size").asInt()).isEqualTo(3);
            assertThat(result.get("skippedEdges")).hasToString("[0]");
            assertThat(result.has("lagMillis")).isFalse();
            assertThat(server.service.readModes).containsExactly(ReadMode.FRESH);
            assertThat(server.service.edges).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'edges':[{'source':'a','target':'b'}],'check':['d:None'],'skipPlaceholders':true}",
                "{'edges':[{'source':'d:None','target':'\\u0001'}],'skipPlaceholders':true}",
                "{'edges':[{'source':'a','target':''}]}",
                "{'edges':[{'source':'d:None','target':'b','type':''}],'skipPlaceholders':true}",
                "{'edges':[{'source':'d:None','target':'b'}],'skipPlaceholders':false}",
                "{'edges':[{'source':'a','target':'b'}],'skipPlaceholders':1}"
            })
    void skipsNoOtherError(String body) throws IOException {
        EMPTY_SERVER.connect().post("/v1/edges", body).assertError(400, "INVALID_ARGUMENT");
    }

    @Test
    void readsAndUnbansAPlaceholderOnlyIfItIsStored() throws IOException {
        try (var server = new TestServer()) {
            RawClient client = server.connect();
            client.post("/v1/edges?allowPlaceholders=true", "{'edges':[{'source':'a','target':'d:None'}]}")
                    .assertJson("{'version':1}");
            assertThat(client.post("/v1/bans?allowPlaceholders=true", "{'nodes':['d:None'],'banned':true}")
                            .status())
                    .isEqualTo(200);

            for (String target : List.of(
                    "component?node=",
                    "component?version=0&node=",
                    "connected?a=a&b=",
                    "members?node=",
                    "subgraph?maxLagMillis=9&node=")) {
                assertThat(client.get("/v1/" + target + "d:None").status())
                        .as(target)
                        .isEqualTo(200);
                assertThat(client.get("/v1/" + target + "d:nil").assertError(400, "INVALID_ARGUMENT"))
                        .endsWith("has the placeholder id 'nil'");
            }
            assertThat(client.post("/v1/components", "{'nodes':['d:None']}")
                            .parseJson()
                            .at("/components/0/banned")
                            .asBoolean())
                    .isTrue();
            assertThat(client.post("/v1/components", "{'nodes':['d:None','d:nil']}")
                            .assertError(400, "INVALID_ARGUMENT"))
                    .startsWith("nodes[1] ");
            client.post("/v1/edges", "{'edges':[{'source':'a','target':'b'}],'check':['d:None']}")
                    .assertError(400, "INVALID_ARGUMENT");
            client.post("/v1/edges", "{'edges':[{'source':'b','target':'d:None'}]}")
                    .assertError(400, "INVALID_ARGUMENT");
            client.post("/v1/bans", "{'nodes':['d:nil'],'banned':false,'basedOnVersion':0}")
                    .assertError(400, "INVALID_ARGUMENT");
            assertThat(client.post(
                                    "/v1/bans",
                                    "{'nodes':['d:None'],'banned':false,'basedOnVersion':" + server.service.version
                                            + "}")
                            .status())
                    .isEqualTo(200);
            assertThat(client.get("/v1/component?node=a")
                            .parseJson()
                            .get("bannedCount")
                            .asInt())
                    .isZero();
        }
    }
}
