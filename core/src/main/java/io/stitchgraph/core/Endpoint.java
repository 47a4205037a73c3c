package io.stitchgraph.core;

import org.jspecify.annotations.Nullable;

/**
 * The facts about one node as a gateway read them, at versions no older than the report's resolvedVersion.
 *
 * @param label the node's label, which may have been absorbed since, or {@link Labels#NONE} if the key did not exist
 * @param summary the label's summary. It may be null only if the component is heavy, or was created after
 *     resolvedVersion, because the stitcher then has it.
 */
public record Endpoint(byte[] key, long label, @Nullable Summary summary) {}
