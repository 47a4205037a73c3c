package io.stitchgraph.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** HTTP servers on loopback that share one in-memory graph. It can inject defects. Only neighbors and bans can be read at an earlier version. */
public final class MockCluster implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int PAGE_SIZE = 300;

    /** Runs before and after each request. A status other than 200 is sent instead of the answer; 0 disconnects. */
    public interface Fault {
        int getStatus(int serverIndex, HttpExchange exchange, boolean isApplied) throws InterruptedException;
    }

    private static final class Component {
        final List<String> members = new ArrayList<>();
        long bannedCount;
    }

    /** Receives the path and the correct response, which it may change. Runs under the graph's lock. */
    public volatile BiConsumer<String, ObjectNode> responseEditor = (_, _) -> {};

    public volatile Fault fault = (_, _, _) -> 200;

    /** If not 0, each edge whose target's hash is a multiple of this is acknowledged but not stored. */
    public volatile int lostEdgeInterval;

    public volatile boolean ignoresMaxDegree;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<HttpServer> servers = new ArrayList<>();
    private final Map<String, Component> components = new HashMap<>();
    private final Set<String> bannedNodes = new HashSet<>();
    private final Map<JsonNode, Long> edgeVersions = new LinkedHashMap<>();
    private final List<ObjectNode> banChanges = new ArrayList<>();
    private final Map<String, List<ObjectNode>> edgesByNode = new HashMap<>();
    private final Map<String, Long> banVersions = new HashMap<>();
    private long version;

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    public MockCluster(int serverCount) throws IOException {
        for (int index = 0; index < serverCount; index++) {
            servers.add(startServer(index, 0));
        }
    }

    public List<URI> getUrls() {
        return servers.stream()
                .map(server ->
                        URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                .toList();
    }

    public synchronized int getEdgeCount() {
        return edgeVersions.size();
    }

    public void stopServer(int index) {
        servers.get(index).stop(0);
    }

    public void restartServer(int index) throws IOException {
        servers.set(index, startServer(index, servers.get(index).getAddress().getPort()));
    }

    @Override
    public void close() {
        servers.forEach(server -> server.stop(0));
        executor.shutdownNow();
    }

    private HttpServer startServer(int index, int port) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 256);
        server.setExecutor(executor);
        server.createContext("/", exchange -> handleExchange(index, exchange));
        server.start();
        return server;
    }

    private void handleExchange(int serverIndex, HttpExchange exchange) throws IOException {
        try (exchange) {
            if (exchange.getRequestURI().getPath().equals("/health/live")) {
                exchange.sendResponseHeaders(200, -1);
                return;
            }
            JsonNode request = MAPPER.readTree(exchange.getRequestBody());
            String body = "{}";
            int status = fault.getStatus(serverIndex, exchange, false);
            if (status == 200) {
                body = createResponse(exchange.getRequestURI(), request);
                status = fault.getStatus(serverIndex, exchange, true);
            }
            if (status != 0) {
                byte[] bytes = (status == 200 ? body : "{}").getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(status, bytes.length);
                exchange.getResponseBody().write(bytes);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized String createResponse(URI uri, JsonNode request) {
        Map<String, String> query = new HashMap<>();
        for (String parameter : String.valueOf(uri.getRawQuery()).split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            query.put(parts[0], URLDecoder.decode(parts[parts.length - 1], StandardCharsets.UTF_8));
        }
        ObjectNode response = MAPPER.createObjectNode().put("version", version);
        switch (uri.getPath()) {
            case "/v1/edges" -> {
                response.put("version", ++version);
                request.get("edges").forEach(this::addEdge);
                describeNodes(request.path("check"), response);
                if (request.has("nearestBan")) {
                    searchBan(request.get("nearestBan"), (ObjectNode) response.at("/components/0"));
                }
            }
            case "/v1/neighbors" ->
                response.putNull("componentId")
                        .put("size", 0)
                        .putNull("nextCursor")
                        .putArray("edges")
                        .addAll(edgesByNode.getOrDefault(query.get("node"), List.of()).stream()
                                .filter(edge -> edge.get("version").asLong() <= Long.parseLong(query.get("version")))
                                .toList());
            case "/v1/bans" -> {
                response.put("version", ++version).putArray("skippedNodes");
                request.get("nodes")
                        .forEach(node ->
                                changeBan(node.asText(), request.get("banned").asBoolean()));
            }
            case "/v1/connected" -> {
                Component first = components.get(query.get("a"));
                response.put("connected", first != null && first == components.get(query.get("b")));
            }
            case "/v1/component" -> describeNode(query.get("node"), response);
            case "/v1/components" -> {
                describeNodes(request.get("nodes"), response);
                long readVersion = Long.parseLong(query.getOrDefault("version", String.valueOf(version)));
                for (JsonNode component : response.get("components")) {
                    if (banVersions.getOrDefault(component.get("node").asText(), 0L) > readVersion) {
                        ((ObjectNode) component).put("banned", false);
                    }
                }
            }
            case "/v1/members" -> listMembers(query, response);
            case "/v1/export" -> {
                return exportGraph();
            }
            default -> throw new IllegalArgumentException("unexpected path " + uri.getPath());
        }
        responseEditor.accept(uri.getPath(), response.put("lagMillis", 0));
        return response.toString();
    }

    private Component addNode(String key) {
        return components.computeIfAbsent(key, _ -> {
            Component component = new Component();
            component.members.add(key);
            return component;
        });
    }

    private void addEdge(JsonNode edge) {
        if (lostEdgeInterval != 0 && edge.get("target").asText().hashCode() % lostEdgeInterval == 0) {
            return;
        }
        if (edgeVersions.putIfAbsent(edge, version) == null) {
            ObjectNode stored = edge.<ObjectNode>deepCopy().put("version", version);
            for (String end : List.of("source", "target")) {
                edgesByNode
                        .computeIfAbsent(edge.get(end).asText(), _ -> new ArrayList<>())
                        .add(stored);
            }
        }
        Component source = addNode(edge.get("source").asText());
        Component target = addNode(edge.get("target").asText());
        if (source != target) {
            Component larger = source.members.size() >= target.members.size() ? source : target;
            Component smaller = larger == source ? target : source;
            smaller.members.forEach(member -> components.put(member, larger));
            larger.members.addAll(smaller.members);
            larger.bannedCount += smaller.bannedCount;
        }
    }

    private void changeBan(String key, boolean isBanned) {
        if (isBanned ? bannedNodes.add(key) : bannedNodes.remove(key)) {
            banVersions.put(key, version);
            addNode(key).bannedCount += isBanned ? 1 : -1;
            banChanges.add(MAPPER.createObjectNode()
                    .put("node", key)
                    .put("banned", isBanned)
                    .put("version", version));
        }
    }

    private void searchBan(JsonNode limits, ObjectNode component) {
        ObjectNode start = MAPPER.createObjectNode()
                .put("found", true)
                .put("hops", 0)
                .put("skippedHubCount", 0)
                .put("edgeVersion", version)
                .put("lagMillis", 0);
        start.putArray("nodes").add(component.get("node"));
        start.putArray("edges");
        List<ObjectNode> paths = new ArrayList<>(List.of(start));
        Set<String> visited = new HashSet<>(Set.of(component.get("node").asText()));
        for (int index = 0; index < paths.size(); index++) {
            ObjectNode path = paths.get(index);
            int hops = path.get("hops").asInt();
            String node = path.get("nodes").get(hops).asText();
            if (bannedNodes.contains(node)) {
                component.set("nearestBan", path);
                return;
            }
            List<ObjectNode> edges = edgesByNode.get(node);
            boolean isHub = hops > 0
                    && !ignoresMaxDegree
                    && edges.size() > limits.get("maxDegree").asInt();
            for (ObjectNode edge : isHub || hops == limits.get("maxHops").asInt() ? List.<ObjectNode>of() : edges) {
                String neighbor = edge.get(edge.get("source").asText().equals(node) ? "target" : "source")
                        .asText();
                if (visited.add(neighbor)) {
                    ObjectNode longer = path.deepCopy().put("hops", hops + 1);
                    longer.withArrayProperty("nodes").add(neighbor);
                    longer.withArrayProperty("edges").add(edge.deepCopy());
                    paths.add(longer);
                }
            }
        }
        start.put("found", false).putNull("hops").putArray("nodes");
        component.set("nearestBan", start);
    }

    private void describeNodes(JsonNode keys, ObjectNode response) {
        ArrayNode array = response.putArray("components");
        keys.forEach(key -> describeNode(key.asText(), array.addObject()));
    }

    private void describeNode(String key, ObjectNode result) {
        Component component = components.getOrDefault(key, new Component());
        boolean exists = !component.members.isEmpty();
        result.put("node", key)
                .put("exists", exists)
                .put("banned", bannedNodes.contains(key))
                .put("componentId", exists ? component.members.getFirst() : null)
                .put("size", component.members.size())
                .put("bannedCount", component.bannedCount);
    }

    /** A member list only grows, and a merge appends it whole, so a cursor is its first key, a size and an offset. */
    private void listMembers(Map<String, String> query, ObjectNode response) {
        String cursor = query.get("cursor");
        if (cursor == null) {
            Component component = components.get(query.get("node"));
            if (component == null) {
                response.putNull("componentId")
                        .put("size", 0)
                        .putNull("nextCursor")
                        .putArray("members");
                return;
            }
            cursor = "%s %d 0 %d".formatted(component.members.getFirst(), component.members.size(), version);
        }
        String[] fields = cursor.split(" ", -1);
        int size = Integer.parseInt(fields[1]);
        int start = Integer.parseInt(fields[2]);
        int end = Math.min(size, start + PAGE_SIZE);
        List<String> members = components.get(fields[0]).members;
        int offset = members.indexOf(fields[0]);
        members.subList(offset + start, offset + end).forEach(response.putArray("members")::add);
        response.put("componentId", fields[0])
                .put("size", size)
                .put("version", Long.parseLong(fields[3]))
                .put("nextCursor", end == size ? null : "%s %d %d %s".formatted(fields[0], size, end, fields[3]));
    }

    /** Ban changes are exported newest first, because a reader must not depend on their order. */
    private String exportGraph() {
        List<ObjectNode> lines = new ArrayList<>(banChanges.reversed());
        edgeVersions.forEach((edge, edgeVersion) -> {
            ObjectNode line = edge.deepCopy();
            lines.add(line.put("version", edgeVersion)
                    .put("type", edge.path("type").asText("link")));
        });
        lines.add(MAPPER.createObjectNode()
                .put("end", true)
                .put("version", version)
                .put("edgeCount", edgeVersions.size()));
        return lines.stream().map(line -> line + "\n").collect(Collectors.joining());
    }
}
