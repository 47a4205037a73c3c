package io.stitchgraph.workload.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.Page;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.search.SearchAnswer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a successful response to any request of the benchmark. A check has one key, so the fields of the single
 * element of "components" are read as if they were at the top level. A getter throws if its field was absent.
 */
final class Answer {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final long ABSENT = -1;

    private long version = ABSENT;
    private long size = ABSENT;
    private long bannedCount = ABSENT;
    private @Nullable Boolean isConnected;
    private @Nullable Boolean exists;
    private @Nullable Boolean isBanned;
    private @Nullable String node;
    private @Nullable String componentId;
    private @Nullable String nextCursor;
    private @Nullable List<String> members;
    private @Nullable Search search;

    /** The field "nearestBan". */
    private static final class Search {
        @Nullable
        String errorCode;

        @Nullable
        Boolean isFound;

        long edgeVersion = ABSENT;
        long lagMillis;
        List<String> nodes = List.of();
        List<Edge> edges = List.of();
    }

    private Answer() {}

    static Answer ofVersion(long version) {
        Answer answer = new Answer();
        answer.version = version;
        return answer;
    }

    static Answer ofConnected(long version, boolean isConnected) {
        Answer answer = ofVersion(version);
        answer.isConnected = isConnected;
        return answer;
    }

    static Answer ofComponent(long version, Component component) {
        Answer answer = ofVersion(version);
        answer.node = component.node();
        answer.exists = component.exists();
        answer.isBanned = component.banned();
        answer.componentId = component.componentId();
        answer.size = component.size();
        answer.bannedCount = component.bannedCount();
        return answer;
    }

    static Answer ofCheck(CheckResult result) {
        Search search = new Search();
        switch (result.nearestBans().getFirst()) {
            case NearestBan.Failure failure -> search.errorCode = failure.code().name();
            case NearestBan.Answer(GraphPath path, long edgeVersion, long lagMillis) -> {
                search.isFound = path.isFound();
                search.edgeVersion = edgeVersion;
                search.lagMillis = lagMillis;
                search.nodes = path.nodes();
                search.edges = path.edges().stream()
                        .map(edge -> new Edge(edge.source(), edge.target(), edge.type()))
                        .toList();
            }
        }
        Answer answer = ofComponent(result.version(), result.components().getFirst());
        answer.search = search;
        return answer;
    }

    static Answer ofPage(Page<String> page) {
        Answer answer = ofVersion(page.version());
        answer.size = page.size();
        answer.members = page.items();
        answer.nextCursor = page.nextCursor();
        return answer;
    }

    static Answer parse(Response response) throws WrongAnswerException {
        Answer answer = new Answer();
        try (JsonParser parser =
                MAPPER.createParser(response.getBytes(), response.getBodyStart(), response.getBodyLength())) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.FIELD_NAME) {
                    answer.readField(parser.currentName(), parser);
                }
            }
        } catch (IOException e) {
            throw new WrongAnswerException("the body is malformed: " + e.getMessage());
        }
        return answer;
    }

    long getVersion() throws WrongAnswerException {
        return requireCount(version, "version");
    }

    long getSize() throws WrongAnswerException {
        return requireCount(size, "size");
    }

    boolean isConnected() throws WrongAnswerException {
        return requireField(isConnected, "connected");
    }

    Component getComponent() throws WrongAnswerException {
        return new Component(
                requireField(node, "node"),
                requireField(exists, "exists"),
                requireField(isBanned, "banned"),
                componentId,
                getSize(),
                requireCount(bannedCount, "bannedCount"));
    }

    List<String> getMembers() throws WrongAnswerException {
        return requireField(members, "members");
    }

    @Nullable
    String getSearchErrorCode() {
        return search == null ? null : search.errorCode;
    }

    SearchAnswer getSearchAnswer(List<Edge> ownEdges) throws WrongAnswerException {
        Search result = requireField(search, "nearestBan");
        if (requireField(result.isFound, "found") == result.nodes.isEmpty()) {
            throw new WrongAnswerException("found=%b contradicts nodes=%s".formatted(result.isFound, result.nodes));
        }
        return new SearchAnswer(
                requireField(node, "node"),
                ownEdges,
                getVersion(),
                requireCount(result.edgeVersion, "edgeVersion"),
                result.lagMillis,
                result.nodes,
                result.edges);
    }

    @Nullable
    String getNextCursor() {
        return nextCursor;
    }

    private void readField(String name, JsonParser parser) throws IOException {
        switch (name) {
            case "version" -> version = parser.nextLongValue(ABSENT);
            case "size" -> size = parser.nextLongValue(ABSENT);
            case "bannedCount" -> bannedCount = parser.nextLongValue(ABSENT);
            case "connected" -> isConnected = parser.nextBooleanValue();
            case "exists" -> exists = parser.nextBooleanValue();
            case "banned" -> isBanned = parser.nextBooleanValue();
            case "node" -> node = parser.nextTextValue();
            case "componentId" -> componentId = parser.nextTextValue();
            case "nextCursor" -> nextCursor = parser.nextTextValue();
            case "members" -> members = readStrings(parser);
            case "nearestBan" -> search = readSearch(parser);
            case "components" -> parser.nextToken();
            default -> {
                parser.nextToken();
                parser.skipChildren();
            }
        }
    }

    private static Search readSearch(JsonParser parser) throws IOException {
        parser.nextToken();
        JsonNode tree = MAPPER.readTree(parser);
        Search result = new Search();
        result.errorCode = tree.path("error").path("code").textValue();
        result.isFound = tree.has("found") ? tree.get("found").asBoolean() : null;
        result.edgeVersion = tree.path("edgeVersion").asLong(ABSENT);
        result.lagMillis = tree.path("lagMillis").asLong();
        result.nodes = tree.path("nodes").valueStream().map(JsonNode::asText).toList();
        result.edges = tree.path("edges")
                .valueStream()
                .map(edge -> new Edge(
                        edge.path("source").asText(),
                        edge.path("target").asText(),
                        edge.path("type").asText()))
                .toList();
        return result;
    }

    private static List<String> readStrings(JsonParser parser) throws IOException {
        List<String> values = new ArrayList<>();
        parser.nextToken();
        for (String value = parser.nextTextValue(); value != null; value = parser.nextTextValue()) {
            values.add(value);
        }
        return values;
    }

    private static long requireCount(long value, String name) throws WrongAnswerException {
        if (value < 0) {
            throw new WrongAnswerException("the field " + name + " is absent or negative");
        }
        return value;
    }

    private static <T> T requireField(@Nullable T value, String name) throws WrongAnswerException {
        if (value == null) {
            throw new WrongAnswerException("the field " + name + " is absent");
        }
        return value;
    }
}
