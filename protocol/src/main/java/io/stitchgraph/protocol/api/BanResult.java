package io.stitchgraph.protocol.api;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of a ban write.
 *
 * @param skippedKeys the distinct keys that are blocked or have an opposite decision after basedOnVersion, in the order
 *     of the request
 * @param blockedKeys those of skippedKeys that are blocked. An unban skips none for that reason.
 */
public record BanResult(long version, List<byte[]> skippedKeys, List<byte[]> blockedKeys) {
    public BanResult(long version, List<byte[]> skippedKeys) {
        this(version, skippedKeys, List.of());
    }

    /** Adds the result for the request's later keys. */
    public BanResult mergeWith(BanResult later) {
        return new BanResult(
                Math.max(version, later.version),
                Stream.concat(skippedKeys.stream(), later.skippedKeys.stream()).toList(),
                Stream.concat(blockedKeys.stream(), later.blockedKeys.stream()).toList());
    }
}
