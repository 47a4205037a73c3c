package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * A node and the summary of its component at one version.
 *
 * @param componentId null if the node does not exist
 * @param bannedCount the component's banned members, the node included
 */
public record Component(
        String node,
        boolean exists,
        boolean banned,
        @Nullable String componentId,
        long size,
        long bannedCount) {}
