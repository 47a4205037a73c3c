package io.stitchgraph.client;

import java.util.List;

/**
 * The ban states of some nodes at version. A node that no ban or unban has named is in neither list.
 *
 * @param unbannedNodes the nodes whose last request is an unban
 */
public record BanStates(long version, List<String> bannedNodes, List<String> unbannedNodes) {
    static BanStates decode(JsonObject json) {
        return new BanStates(
                json.getLong("version"),
                json.getValues("bannedNodes", String.class),
                json.getValues("unbannedNodes", String.class));
    }
}
