package io.stitchgraph.client;

import java.util.List;

/**
 * The result of a ban change.
 *
 * @param version a version that reflects the change
 * @param skippedNodes the nodes that were left alone, because a newer request asked for the opposite state, or
 *     because they are blocked
 * @param blockedNodes those of skippedNodes that are blocked
 */
public record BanResult(long version, List<String> skippedNodes, List<String> blockedNodes) {
    public BanResult(long version, List<String> skippedNodes) {
        this(version, skippedNodes, List.of());
    }

    static BanResult decode(JsonObject json) {
        return new BanResult(
                json.getLong("version"),
                json.getValues("skippedNodes", String.class),
                json.hasValue("blockedNodes") ? json.getValues("blockedNodes", String.class) : List.of());
    }
}
