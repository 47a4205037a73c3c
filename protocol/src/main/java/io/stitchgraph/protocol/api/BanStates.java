package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * The ban states of some keys at version. A key that no ban or unban has named is in neither list.
 *
 * @param unbannedKeys the keys whose last request is an unban
 */
public record BanStates(long version, List<byte[]> bannedKeys, List<byte[]> unbannedKeys) {}
