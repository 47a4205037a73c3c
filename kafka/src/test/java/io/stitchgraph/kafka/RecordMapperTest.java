package io.stitchgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordMapperTest {
    private static final String LINKS =
            "source.column=payer.id source.prefix=account: links=card_id,card:,paid_with;device,device:";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"payer": {"id": 1}, "card_id": 7, "device": "d"}    | account:1 card:7 paid_with, account:1 device:d link
            {"Payer": {"ID": 1}, "cardId": "007", "amount": 1.5} | account:1 card:007 paid_with
            {"payer.id": 1, "card_id": "N/A", "device": "d"}     | account:1 device:d link
            {"payer": null, "card_id": 7, "device": "d"}         | card:7 device:d link
            {"payer": {"id": 1}, "card_id": ""}                  | ``
            {"payer": {"id": 1}, "device": "__debezium_unavailable_value", "__deleted": "false"} | ``
            null                                                 | ``
            """)
    void linksPresentFields(String json, String expectedEdges) throws IOException {
        assertThat(String.join(
                        ", ",
                        mapEdges(LINKS, parseJson(json)).stream()
                                .map(edge -> edge.source() + " " + edge.target() + " " + edge.type())
                                .toList()))
                .isEqualTo(expectedEdges);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "text"                        | check value.converter
            {"other": 1}                  | none of the key fields
            {"card_id": 7.0}              | 'card_id' must be one string or integer
            {"card_id": [7]}              | 'card_id' must be one string or integer
            {"card_id": false}            | a key is a boolean
            {"card_id": "4.1E+15"}        | formatted number
            {"card_id": "card:7"}         | prefix twice
            {"cardId": 7, "CARD_ID": 8}   | all match 'card_id'
            {"card_id": 7, "__deleted": "true"} | '__deleted' marks these values as deleted
            {"card_id": 7, "__op": "d"}   | '__op' marks these values as deleted
            {"card_id": -8446744073709551616} | above 2^63 - 1
            {"payer": 1}                  | 'payer' must be an object
            """)
    void refusesInvalidValue(String json, String expectedMessage) {
        assertThatThrownBy(() -> mapEdges(LINKS, parseJson(json)))
                .isInstanceOf(DataException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsEdgeListByDefault() {
        assertThat(mapEdges("", Map.of("source", "a:1", "target", "b:1", "type", "used")))
                .containsExactly(new Edge("a:1", "b:1", "used"));
        assertThat(mapEdges("type=seen", Map.of("source", "a:1", "target", "b:1", "type", "used")))
                .containsExactly(new Edge("a:1", "b:1", "seen"));
        assertThatThrownBy(() -> mapEdges("", Map.of("source", "a:1", "target", "b:null")))
                .hasMessageContaining("placeholder");
        assertThatThrownBy(() -> mapEdges("", Map.of("source", "a:1", "target", "b:1", "type", "a\tb")))
                .hasMessageContaining("'type' has the control");
        assertThat(mapEdges("skip.missing=true", Map.of("source", "a:1", "target", "b:null")))
                .isEmpty();
    }

    @Test
    void readsStructWithoutDefaultsOfItsSchema() {
        Schema payerSchema =
                SchemaBuilder.struct().field("id", Decimal.schema(0)).build();
        Schema schema = SchemaBuilder.struct()
                .field("payer", payerSchema)
                .field("cardId", Schema.INT32_SCHEMA)
                .field(
                        "device",
                        SchemaBuilder.string().optional().defaultValue("web").build())
                .build();
        Struct value = new Struct(schema)
                .put("payer", new Struct(payerSchema).put("id", new BigDecimal("123456789012345678901")))
                .put("cardId", 7);
        assertThat(mapEdges(LINKS, value))
                .containsExactly(new Edge("account:123456789012345678901", "card:7", "paid_with"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"code\":4}", "[\"a\",\"b\"]", "1.5"})
    void storesStructuredReasonAndReferenceAsText(String json) throws IOException {
        Object note = parseJson(json);
        var mapper = new RecordMapper(createConfig("bans=true"));

        assertThat(mapper.mapBanChange(Map.of("node", "a:1", "banned", true, "reason", note, "reference", note)))
                .isEqualTo(new RecordMapper.BanChange("a:1", true, new BanOptions(json, json, null)));
    }

    @Test
    void takesAbsentBanStateForBanOnlyIfConfigured() {
        var mapper = new RecordMapper(createConfig("bans=true"));
        assertThat(mapper.mapBanChange(Map.of("node", "a:1", "banned", "unban")).banned())
                .isFalse();
        assertThatThrownBy(() -> mapper.mapBanChange(Map.of("node", "a:1")))
                .hasMessageContaining("'banned' must be true or false");
        assertThat(new RecordMapper(createConfig("bans=true banned.column="))
                        .mapBanChange(Map.of("node", "a:1"))
                        .banned())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            urls=db1:7400                             | connection properties are invalid
            urls=http://db1.example.com token=secret  | connection properties are invalid
            urls=https://127.0.0.1 ca.file=absent.pem | absent.pem
            source.prefix=account                     | must end with its only colon
            links=card_id                             | needs stitchgraph.source.column
            source.column=a links=b,b:,x,c,c:,y       | with semicolons
            type=a type.column=b                      | exclude each other
            node.column=a                             | needs stitchgraph.bans=true
            cluster.id=                               | must not be empty
            bans=true                                 | needs stitchgraph.kafka.bootstrap.servers
            """)
    void findsInvalidProperties(String properties, String expectedMessage) {
        assertThat(createConfig(properties).findErrors().values())
                .singleElement()
                .asString()
                .contains(expectedMessage);
    }

    @Test
    void reportsDefaultThatConverterMayHavePutInPlaceOfNull() {
        Struct value = new Struct(SchemaBuilder.struct()
                        .field("node", Schema.STRING_SCHEMA)
                        .field("device", Schema.STRING_SCHEMA)
                        .field(
                                "card",
                                SchemaBuilder.int32().optional().defaultValue(0).build())
                        .field(
                                "banned",
                                SchemaBuilder.bool()
                                        .optional()
                                        .defaultValue(false)
                                        .build())
                        .build())
                .put("node", "a")
                .put("device", "d")
                .put("card", 0)
                .put("banned", false);
        var edgeMapper = new RecordMapper(createConfig("source.column=node links=card,card:;device"));
        List<Edge> edges = new ArrayList<>();
        Map<String, String> properties = new HashMap<>(createConfig("bans=true").originalsStrings());
        properties.put(SinkConfig.REPLACE_NULL_WITH_DEFAULT, "false");

        assertThatThrownBy(() -> edgeMapper.mapEdges(value, edges::add))
                .hasMessageContaining("'card' has its schema's default");
        assertThat(edges).containsExactly(new Edge("a", "d"));
        assertThatThrownBy(() -> new RecordMapper(new SinkConfig(properties)).mapBanChange(value))
                .hasMessageContaining("'banned' has its schema's default");
        properties.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
        assertThat(new RecordMapper(new SinkConfig(properties))
                        .mapBanChange(value)
                        .banned())
                .isFalse();
    }

    @Test
    void refusesNumbersOfTwoKindsWithoutPrefixes() {
        Map<String, Object> value = Map.of("account_id", 1, "card_id", 2);

        assertThatThrownBy(() -> mapEdges("source.column=account_id links=card_id", value))
                .hasMessageContaining("share their keys with the account numbers");
        assertThat(mapEdges("source.column=account_id source.prefix= links=card_id,", value))
                .containsExactly(new Edge("1", "2"));
    }

    @Test
    void refusesBooleanAsVerbatimKey() {
        assertThatThrownBy(() -> mapEdges("verbatim.keys=true", Map.of("source", "a", "target", false)))
                .hasMessageContaining("a key is a boolean");
    }

    @Test
    void refusesToleranceWithoutReport() {
        Map<String, String> properties = new HashMap<>(createConfig("").originalsStrings());
        properties.put("errors.tolerance", "all");
        assertThat(new SinkConfig(properties).findErrors().toString()).contains("errors.log.enable");
        properties.put("errors.log.enable", "true");
        assertThat(new SinkConfig(properties).findErrors()).isEmpty();
    }

    private static Object parseJson(String json) throws IOException {
        return new ObjectMapper().readValue(json, Object.class);
    }

    private static List<Edge> mapEdges(String properties, Object value) {
        List<Edge> edges = new ArrayList<>();
        new RecordMapper(createConfig(properties)).mapEdges(value, edges::add);
        return edges;
    }

    /** properties has NAME=VALUE pairs without the common prefix, separated by spaces. */
    private static SinkConfig createConfig(String properties) {
        Map<String, String> values = new HashMap<>(Map.of(SinkConfig.URLS, "http://127.0.0.1:7400"));
        for (String property : properties.split(" ", -1)) {
            if (!property.isEmpty()) {
                String[] parts = property.split("=", 2);
                values.put("stitchgraph." + parts[0], parts[1]);
            }
        }
        return new SinkConfig(values);
    }
}
