package io.stitchgraph.protocol.api;

import io.stitchgraph.core.BanChange;

/** An entry of a node's ban history, with the time of its version, or its original time if it is a copy. */
public record BanEvent(BanChange change, long epochMillis) {}
