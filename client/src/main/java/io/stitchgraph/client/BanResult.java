package io.stitchgraph.client;

import java.util.List;

/**
 * The result of a ban change.
 *
 * @param version a version that reflects the change
 * @param skippedNodes the nodes that were left alone, because a newer request asked for the opposite state
 */
public record BanResult(long version, List<String> skippedNodes) {
    static BanResult decode(JsonObject json) {
        return new BanResult(json.getLong("version"), json.getValues("skippedNodes", String.class));
    }
}
