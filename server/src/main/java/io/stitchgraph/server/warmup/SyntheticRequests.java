package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;
import java.util.StringJoiner;

/** An endless sequence of HTTP requests with the mix of payment traffic: writes, checks, bans and listings. */
final class SyntheticRequests {
    private static final String[] KEY_PREFIXES = {"account:", "card:", "device:", "address:"};

    /** Nodes whose indexes have the same quotient form one small component, unless the large one absorbs it. */
    private static final int COMPONENT_SIZE = 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private int nodeCount = COMPONENT_SIZE;

    byte[] createRequest() {
        int draw = random.nextInt(1000);
        if (draw < 600) {
            return createEdgeWrite(draw < 3 ? 200 : random.nextInt(1, 5));
        } else if (draw < 780) {
            return createGet("/v1/component?node=" + selectQueryKey());
        } else if (draw < 960) {
            return createGet("/v1/connected?a=" + selectQueryKey() + "&b=" + selectQueryKey());
        } else if (draw < 970) {
            return createGet("/v1/component?maxLagMillis=100&node=" + selectQueryKey());
        } else if (draw < 980) {
            return createGet("/v1/members?limit=100&node=" + selectQueryKey());
        } else if (draw < 982) {
            return createGet("/v1/subgraph?limit=100&node=" + selectQueryKey());
        } else if (draw < 990) {
            return createPost("/v1/components", "{\"nodes\":[" + quoteKey(random.nextInt(nodeCount)) + "]}");
        }
        return createPost("/v1/bans", "{\"nodes\":[" + quoteKey(random.nextInt(nodeCount)) + "],\"banned\":true}");
    }

    private byte[] createEdgeWrite(int edgeCount) {
        int sourceIndex = random.nextInt(3) == 0 ? nodeCount++ : random.nextInt(nodeCount);
        var edges = new StringJoiner(",", "{\"edges\":[", "],\"check\":[" + quoteKey(sourceIndex) + "]}");
        for (int index = 0; index < edgeCount; index++) {
            int firstIndex = random.nextInt(100) == 0 ? 0 : sourceIndex - sourceIndex % COMPONENT_SIZE;
            edges.add("{\"source\":" + quoteKey(sourceIndex) + ",\"target\":"
                    + quoteKey(firstIndex + random.nextInt(COMPONENT_SIZE)) + ",\"type\":\"paid_with\"}");
        }
        return createPost("/v1/edges", edges.toString());
    }

    /** Some of the selected nodes do not exist yet. */
    private String selectQueryKey() {
        return formatKey(random.nextInt(nodeCount + nodeCount / 8)).replace(":", "%3A");
    }

    private static String quoteKey(int nodeIndex) {
        return '"' + formatKey(nodeIndex) + '"';
    }

    private static String formatKey(int nodeIndex) {
        return KEY_PREFIXES[nodeIndex % KEY_PREFIXES.length] + Long.toHexString(nodeIndex * 0x9E3779B97F4A7C15L);
    }

    private static byte[] createGet(String target) {
        return ("GET " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII);
    }

    private static byte[] createPost(String target, String body) {
        return ("POST " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
                        + body.length() + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }
}
