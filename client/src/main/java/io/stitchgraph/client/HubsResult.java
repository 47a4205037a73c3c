package io.stitchgraph.client;

import java.util.List;

/**
 * A ranking of nodes at one version. The selection may be approximate, and each count is exact.
 *
 * @param afterVersion the version after which edges count as new; 0 unless the hubs are ranked by growth
 */
public record HubsResult(List<Hub> hubs, long afterVersion, long version) {
    static HubsResult decode(JsonObject json) {
        return new HubsResult(
                json.getObjects(
                        "hubs",
                        hub -> new Hub(
                                hub.getString("node"),
                                hub.getLong("degree"),
                                hub.hasValue("addedEdgeCount") ? hub.getLong("addedEdgeCount") : 0)),
                json.hasValue("afterVersion") ? json.getLong("afterVersion") : 0,
                json.getLong("version"));
    }
}
