package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * The result of a ban write.
 *
 * @param skippedKeys the distinct keys with an opposite decision after basedOnVersion, in the order of the request
 */
public record BanResult(long version, List<byte[]> skippedKeys) {}
