package io.stitchgraph.client;

import java.util.List;

/** The components of the requested nodes at version, in request order. lagMillis is 0 unless the read was stale. */
public record ComponentsResult(List<Component> components, long version, long lagMillis) {}
