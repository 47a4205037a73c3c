package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.Route;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the served OpenAPI description with the server that serves it. */
class OpenApiTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private RawClient client;
    private JsonNode description;

    private record Operation(String method, String path, JsonNode definition) {}

    @BeforeEach
    void fetchDescription() throws IOException {
        client = server.connect();
        description = new YAMLMapper().readTree(client.get("/openapi.yaml").body());
        // The description permits further response fields. The test does not, so an undescribed field fails it.
        description
                .at("/components/schemas")
                .valueStream()
                .filter(schema -> schema.has("properties"))
                .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
    }

    @Test
    void describesEveryRouteParameterAndErrorCode() {
        List<Route> describedRoutes = new ArrayList<>(List.of(Route.CONSOLE, Route.OPENAPI, Route.SCHEMA));
        for (Operation operation : listOperations()) {
            Route route = Route.findByRequest(operation.method(), operation.path());
            describedRoutes.add(route);
            assertThat(operation.method()).isEqualTo(route.method);
            assertThat(operation.definition().has("security")).as(route.path).isEqualTo(route.role == null);
            assertThat(listParameters(operation))
                    .filteredOn(parameter -> parameter.get("in").asText().equals("query"))
                    .extracting(parameter -> parameter.get("name").asText())
                    .containsExactlyInAnyOrderElementsOf(route.parameterNames);
        }
        assertThat(describedRoutes).containsExactlyInAnyOrder(Route.values());
        assertThat(description.at("/components/schemas/Error/properties/code/enum"))
                .extracting(code -> ApiError.valueOf(code.asText()))
                .containsExactlyInAnyOrder(ApiError.values());
    }

    @Test
    void answersEveryExampleAsDescribed() throws IOException {
        for (Operation operation : listOperations()) {
            RawClient.Response response = sendExample(operation, "");
            assertThat(response.status())
                    .as(operation.path() + " " + response.body())
                    .isEqualTo(getSuccessStatus(operation));
            assertDescribed(response, operation.definition().at("/responses/" + response.status()));
        }
    }

    @Test
    void enforcesTheDescribedRangesWithDescribedErrors() throws IOException {
        for (Operation operation : listOperations()) {
            for (JsonNode parameter : listParameters(operation)) {
                JsonNode schema = resolveReference(parameter.get("schema"));
                if (schema.has("maximum") && !parameter.has("example")) {
                    String prefix = parameter.get("name").asText() + "=";
                    long maximum = schema.get("maximum").asLong();
                    assertThat(sendExample(operation, prefix + maximum).status())
                            .as(operation.path() + prefix)
                            .isEqualTo(getSuccessStatus(operation));
                    RawClient.Response refusal = sendExample(operation, prefix + (maximum + 1));
                    refusal.assertError(400, "INVALID_ARGUMENT");
                    assertDescribed(
                            refusal, resolveReference(operation.definition().at("/responses/default")));
                }
            }
        }
    }

    private RawClient.Response sendExample(Operation operation, String queryString) throws IOException {
        String target = operation.path() + "?" + queryString;
        for (JsonNode parameter : listParameters(operation)) {
            if (parameter.has("example")) {
                String name = parameter.get("name").asText();
                String value = URLEncoder.encode(parameter.get("example").asText(), UTF_8);
                target = parameter.get("in").asText().equals("path")
                        ? target.replace("{" + name + "}", value)
                        : target + "&" + name + "=" + value;
            }
        }
        JsonNode body = operation.definition().at("/requestBody/content/application~1json");
        if (body.isMissingNode()) {
            return client.exchange(RawClient.formatHead(operation.method(), target));
        }
        assertValid(body.get("example"), body.get("schema"));
        return client.post(target, body.get("example").toString());
    }

    private void assertDescribed(RawClient.Response response, JsonNode definition) throws IOException {
        String mimeType = response.headers().get("content-type").replaceFirst(";.*", "");
        JsonNode content = definition.get("content").get(mimeType);
        assertThat(content).as(mimeType).isNotNull();
        if (mimeType.endsWith("json")) {
            assertThat(response.body()).isNotEmpty();
            boolean isJsonLines = mimeType.equals("application/x-ndjson");
            assertThat(content.at("/schema/format").asText().equals("binary"))
                    .as("a generated client returns the body of %s unparsed", mimeType)
                    .isEqualTo(isJsonLines);
            for (String line : response.body().lines().toList()) {
                assertValid(RawClient.JSON.readTree(line), content.get(isJsonLines ? "x-item-schema" : "schema"));
            }
        }
    }

    private void assertValid(JsonNode value, JsonNode schema) {
        // Moves the schemas to where JSON Schema expects definitions.
        ObjectNode document = schema.deepCopy();
        document.set("$defs", description.at("/components/schemas"));
        String schemaText = document.toString().replace("#/components/schemas/", "#/$defs/");
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(schemaText)
                        .validate(value))
                .as(value.toString())
                .isEmpty();
    }

    private List<Operation> listOperations() {
        return description
                .get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(method -> new Operation(
                                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue())))
                .toList();
    }

    private List<JsonNode> listParameters(Operation operation) {
        return operation
                .definition()
                .get("parameters")
                .valueStream()
                .map(this::resolveReference)
                .toList();
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? description.at(node.get("$ref").asText().substring(1)) : node;
    }

    private static int getSuccessStatus(Operation operation) {
        return operation.definition().get("responses").has("202") ? 202 : 200;
    }
}
