package io.stitchgraph.protocol.api;

import io.stitchgraph.core.delta.ChangeEvent;
import java.util.List;
import java.util.function.LongFunction;

/**
 * One page of the change feed.
 *
 * @param resolvedVersion every event up to this version is in this page or an earlier one
 * @param latestVersion a version that was fresh during the request
 * @param componentIds formats the labels of events; thread-safe
 */
public record ChangePage(
        List<ChangeEvent> events,
        long resolvedVersion,
        long latestVersion,
        String nextCursor,
        LongFunction<String> componentIds) {}
