package io.stitchgraph.workload.load;

import io.stitchgraph.client.Edge;
import io.stitchgraph.workload.search.SearchLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request asks for, in any protocol. Reads are fresh. */
sealed interface Operation {
    record WriteEdges(
            List<Edge> edges, String checkKey, @Nullable SearchLimits search) implements Operation {
        @Override
        public String toString() {
            return "WriteEdges[edgeCount=%d, checkKey=%s]".formatted(edges.size(), checkKey);
        }
    }

    record WriteBans(List<String> keys) implements Operation {}

    record ReadComponent(String key) implements Operation {}

    record ReadConnected(String firstKey, String secondKey) implements Operation {}

    record ReadFirstMembers(String key, int limit) implements Operation {}

    record ReadNextMembers(String cursor, int limit) implements Operation {}
}
