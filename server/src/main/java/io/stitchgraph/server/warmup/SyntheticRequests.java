package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.Edge;
import io.stitchgraph.schema.NearestBanQuery;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.ReadConnected;
import io.stitchgraph.schema.ReadMode;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.SearchLimits;
import io.stitchgraph.schema.WriteBans;
import io.stitchgraph.schema.WriteEdges;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** An endless sequence of requests of both protocols with the mix of payment traffic: writes, checks, searches, bans and listings. */
final class SyntheticRequests {
    private static final String[] KEY_PREFIXES = {"account:", "card:", "device:", "address:"};

    /** Nodes whose indexes have the same quotient form one small component, unless the large one absorbs it. */
    private static final int COMPONENT_SIZE = 8;

    private static final int MAX_PAYMENT_EDGE_COUNT = 4;

    /** One check in this many searches the nearest ban. */
    private static final int SEARCH_PERIOD = 2;
    /** Low enough that the synthetic graph has hubs. */
    private static final int MAX_DEGREE = 8;

    private static final int MAX_LAG_MILLIS = 2000;

    private record IndexPair(int source, int target) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private long lastCallId;
    private int nodeCount = COMPONENT_SIZE;

    byte[] createRequest() {
        int draw = random.nextInt(1000);
        if (draw < 600) {
            return createEdgeWrite(draw < 1 ? 1000 : draw < 20 ? 100 : 1 + random.nextInt(MAX_PAYMENT_EDGE_COUNT));
        } else if (draw < 760) {
            return createGet("/v1/component?node=" + selectQueryKey());
        } else if (draw < 940) {
            return createGet("/v1/connected?a=" + selectQueryKey() + "&b=" + selectQueryKey());
        } else if (draw < 950) {
            return createGet("/v1/component?maxLagMillis=100&node=" + selectQueryKey());
        } else if (draw < 975) {
            return createGet("/v1/members?limit=100&node=" + selectQueryKey());
        } else if (draw < 978) {
            return createGet("/v1/subgraph?limit=100&node=" + selectQueryKey());
        } else if (draw < 980) {
            return createGet("/v1/status");
        } else if (draw < 990) {
            return createPost("/v1/components", "{\"nodes\":[" + quoteKey(random.nextInt(nodeCount)) + "]}");
        }
        return createPost("/v1/bans", "{\"nodes\":[" + quoteKey(random.nextInt(nodeCount)) + "],\"banned\":true}");
    }

    Request createStreamRequest() {
        long id = ++lastCallId;
        var request = Request.newBuilder().setId(id).setTimeoutMillis(random.nextBoolean() ? 0 : 5000);
        if (random.nextBoolean()) {
            request.setRequestId(Long.toHexString(id));
        }
        int draw = random.nextInt(100);
        ByteString key = encodeKey(random.nextInt(nodeCount + nodeCount / 8));
        if (draw < 64) {
            var write = WriteEdges.newBuilder();
            for (IndexPair pair : drawEdges(draw < 1 ? 50 : 1 + random.nextInt(MAX_PAYMENT_EDGE_COUNT))) {
                write.addEdges(Edge.newBuilder()
                        .setSource(encodeKey(pair.source()))
                        .setTarget(encodeKey(pair.target()))
                        .setType(ByteString.copyFromUtf8(random.nextInt(4) == 0 ? "" : "paid_with")));
            }
            if (random.nextInt(4) > 0) {
                write.addCheck(write.getEdges(0).getSource());
                if (random.nextInt(SEARCH_PERIOD) == 0) {
                    write.setNearestBan(NearestBanQuery.newBuilder()
                            .setLimits(SearchLimits.newBuilder().setMaxDegree(MAX_DEGREE))
                            .setMaxLagMillis(MAX_LAG_MILLIS));
                }
            }
            request.setWriteEdges(write);
        } else if (draw < 80) {
            request.setReadConnected(ReadConnected.newBuilder().setA(key).setB(encodeKey(random.nextInt(nodeCount))));
        } else if (draw < 99) {
            var read = ReadComponents.newBuilder().addNodes(key);
            request.setReadComponents(
                    draw < 97 ? read : read.setMode(ReadMode.newBuilder().setMaxLagMillis(100)));
        } else {
            request.setWriteBans(WriteBans.newBuilder().addNodes(key).setBanned(true));
        }
        return request.build();
    }

    private byte[] createEdgeWrite(int edgeCount) {
        List<IndexPair> edges = drawEdges(edgeCount);
        var body = new StringJoiner(",", "{\"edges\":[", "]");
        for (IndexPair pair : edges) {
            body.add("{\"source\":" + quoteKey(pair.source()) + ",\"target\":" + quoteKey(pair.target())
                    + (random.nextInt(4) == 0 ? "}" : ",\"type\":\"paid_with\"}"));
        }
        String check = random.nextInt(4) == 0
                ? ""
                : ",\"check\":[" + quoteKey(edges.getLast().source()) + "]";
        String search = check.isEmpty() || random.nextInt(SEARCH_PERIOD) > 0
                ? ""
                : ",\"nearestBan\":{\"maxDegree\":" + MAX_DEGREE + ",\"maxLagMillis\":" + MAX_LAG_MILLIS + "}";
        return createPost("/v1/edges", body + check + search + "}");
    }

    private List<IndexPair> drawEdges(int edgeCount) {
        List<IndexPair> edges = new ArrayList<>();
        int sourceIndex = 0;
        for (int index = 0; index < edgeCount; index++) {
            if (index % MAX_PAYMENT_EDGE_COUNT == 0) {
                sourceIndex = random.nextInt(3) == 0 ? nodeCount++ : random.nextInt(nodeCount);
            }
            int firstIndex = random.nextInt(100) == 0 ? 0 : sourceIndex - sourceIndex % COMPONENT_SIZE;
            edges.add(new IndexPair(sourceIndex, firstIndex + random.nextInt(COMPONENT_SIZE)));
        }
        return edges;
    }

    private static ByteString encodeKey(int nodeIndex) {
        return ByteString.copyFromUtf8(formatKey(nodeIndex));
    }

    /** Some of the selected nodes do not exist yet. */
    private String selectQueryKey() {
        String key = formatKey(random.nextInt(nodeCount + nodeCount / 8));
        return random.nextBoolean() ? key : key.replace(":", "%3A");
    }

    private static String quoteKey(int nodeIndex) {
        return '"' + formatKey(nodeIndex) + '"';
    }

    private static String formatKey(int nodeIndex) {
        return KEY_PREFIXES[nodeIndex % KEY_PREFIXES.length] + Long.toHexString(nodeIndex * 0x9E3779B97F4A7C15L);
    }

    private byte[] createGet(String target) {
        return ("GET " + formatHead(target) + "\r\n").getBytes(US_ASCII);
    }

    private byte[] createPost(String target, String body) {
        return ("POST " + formatHead(target) + "Content-Type: application/json\r\nContent-Length: " + body.length()
                        + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }

    /** Returns the head from its target on, in the forms that common clients send. */
    private String formatHead(String target) {
        String timeout = random.nextBoolean() ? "" : (target.contains("?") ? "&" : "?") + "timeoutMillis=5000";
        return target + timeout + " HTTP/1.1\r\n"
                + (random.nextInt(4) == 0 ? "host: localhost:80\r\nAccept: */*\r\n" : "Host: 127.0.0.1:80\r\n");
    }
}
