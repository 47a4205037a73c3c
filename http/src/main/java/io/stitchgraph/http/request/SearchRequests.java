package io.stitchgraph.http.request;

import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.SearchLimits;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bounds and defaults of searches in both protocols, and their JSON form. Thread-safe. */
public final class SearchRequests {
    public static final int MAX_START_COUNT = 100;
    public static final int MAX_EDGE_TYPE_COUNT = 100;

    private static final int MAX_CHECK_COUNT = 16;
    private static final int DEFAULT_MAX_HOPS = 4;
    private static final int MAX_VISITED = 1_000_000;

    /** Collects the limits of one search. Each name is that of the field in the request's protocol. */
    public static final class LimitsBuilder {
        private final int maxHopsBound;
        private int maxHops = DEFAULT_MAX_HOPS;
        private long maxDegree = SearchLimits.NO_MAX_DEGREE;
        private int maxVisited;
        private List<byte[]> edgeTypes = List.of();

        private LimitsBuilder(int maxHopsBound, int defaultMaxVisited) {
            this.maxHopsBound = maxHopsBound;
            maxVisited = defaultMaxVisited;
        }

        public static LimitsBuilder createForPath() {
            return new LimitsBuilder(64, 100_000);
        }

        public static LimitsBuilder createForCheck() {
            return new LimitsBuilder(6, 10_000);
        }

        public void setMaxHops(String name, long value) {
            maxHops = (int) Query.checkRange(name, value, 0, maxHopsBound);
        }

        public void setMaxDegree(String name, long value) {
            maxDegree = Query.checkRange(name, value, 0, Query.MAX_VERSION);
        }

        public void setMaxVisited(String name, long value) {
            maxVisited = (int) Query.checkRange(name, value, 1, MAX_VISITED);
        }

        public void setEdgeTypes(List<byte[]> types) {
            edgeTypes = types;
        }

        public SearchLimits build() {
            return new SearchLimits(maxHops, maxDegree, edgeTypes, maxVisited);
        }

        public NearestBanQuery buildNearestBanQuery(String maxDegreeName, ReadMode mode) {
            if (maxDegree == SearchLimits.NO_MAX_DEGREE) {
                throw ApiException.createInvalidArgument(maxDegreeName + " is required");
            }
            return new NearestBanQuery(build(), mode);
        }

        /** Reads the value of the field name. prefix is the path of its object. */
        private void parseField(JsonReader reader, String prefix, String name) throws IOException {
            switch (name) {
                case "maxHops" -> setMaxHops(prefix + name, reader.readLongOrMinusOne());
                case "maxDegree" -> setMaxDegree(prefix + name, reader.readLongOrMinusOne());
                case "maxVisited" -> setMaxVisited(prefix + name, reader.readLongOrMinusOne());
                case "edgeTypes" -> setEdgeTypes(reader.readArray(1, MAX_EDGE_TYPE_COUNT, JsonReader::readEdgeType));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
    }

    private SearchRequests() {}

    public static PathQuery parsePathQuery(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        byte[] target = null;
        var limits = LimitsBuilder.createForPath();
        Map<String, String> seenNames = new HashMap<>();
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            reader.requireFirst(seenNames.put(name, name));
            switch (name) {
                case "nodes" -> keys = reader.readArray(1, MAX_START_COUNT, JsonReader::readKey);
                case "target" -> target = reader.readKey();
                default -> limits.parseField(reader, "", name);
            }
        }
        return new PathQuery(reader.requireField("nodes", keys), target, limits.build());
    }

    static NearestBanQuery parseNearestBanQuery(JsonReader reader) throws IOException {
        ReadMode mode = ReadMode.FRESH;
        var limits = LimitsBuilder.createForCheck();
        Map<String, String> seenNames = new HashMap<>();
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            reader.requireFirst(seenNames.put(name, name));
            if (name.equals("maxLagMillis")) {
                mode = createStaleMode("nearestBan.maxLagMillis", reader.readLongOrMinusOne());
            } else {
                limits.parseField(reader, "nearestBan.", name);
            }
        }
        return limits.buildNearestBanQuery("nearestBan.maxDegree", mode);
    }

    public static ReadMode createStaleMode(String name, long maxLagMillis) {
        return new ReadMode.Stale(Query.checkRange(name, maxLagMillis, 1, Query.MAX_LAG_MILLIS));
    }

    static void requireCheckKeys(@Nullable List<byte[]> checkKeys) {
        if (checkKeys == null || checkKeys.isEmpty() || checkKeys.size() > MAX_CHECK_COUNT) {
            throw ApiException.createInvalidArgument(
                    "check must have 1 to " + MAX_CHECK_COUNT + " items if the nearest ban is requested");
        }
    }
}
