package io.stitchgraph.platform;

import java.util.UUID;

/**
 * Computes the number that ties a file to its cluster and its role. A file stores that number or includes it in its
 * checksums, so that an intact file from elsewhere is not mistaken for it. The computation is part of the file formats.
 */
public final class FileBinding {
    private FileBinding() {}

    public static long computeForServer(Platform platform, int serverId) {
        return computeBinding(platform, "server-" + serverId);
    }

    public static long computeForShard(Platform platform, int shardId) {
        return computeBinding(platform, "shard-" + shardId);
    }

    /** role must be unique in the cluster. */
    public static long computeBinding(Platform platform, String role) {
        byte[] name = new ByteWriter()
                .writeString(platform.clusterId())
                .writeString(role)
                .toByteArray();
        UUID digest = UUID.nameUUIDFromBytes(name);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
