package io.stitchgraph.client;

/** One line of an export of components. */
public record NodeComponent(String node, String componentId, boolean banned) {}
