package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockProbe;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.GroupRequest;

/**
 * The body of a fresh read that proves that no node has one of a group's hashes. A hash names neither its key nor its shard, so
 * every shard hashes all of its keys. It needs cluster version 7. Owned by the event loop.
 */
public final class AbsenceCheck implements Read.Body<Long> {
    private final Services services;
    private final BlockGroup group;
    private final BlockProbe probe;
    private final long absentVersion;
    private final BlockHasher hasher = new BlockHasher();
    private int pendingShardCount;

    private AbsenceCheck(Services services, BlockGroup group, long absentVersion) {
        this.services = services;
        this.group = group;
        this.absentVersion = absentVersion;
        probe = BlockProbe.create(group);
    }

    /**
     * Passes a fresh version that lacks the nodes, or fails with FAILED_PRECONDITION.
     *
     * @param absentVersion the result of an earlier check of group, whose nodes are not read again, or 0
     */
    public static Request<Long> createRequest(
            Services services, BlockGroup group, long absentVersion, Callback<Long> callback) {
        return new Read<>(services, ReadMode.FRESH, new AbsenceCheck(services, group, absentVersion), callback)
                .allowDuringRestore();
    }

    @Override
    public void readAt(Read<Long> read, long version) {
        long afterVersion = services.metadataBarrier().isSkipped(absentVersion) ? 0 : absentVersion;
        int shardCount = services.context().settings().shardCount();
        pendingShardCount = shardCount;
        for (int shardId = 0; shardId < shardCount; shardId++) {
            scanShard(read, shardId, afterVersion, version, new byte[0]);
        }
    }

    private void scanShard(Read<Long> read, int shardId, long afterVersion, long version, byte[] position) {
        var scan = new GroupRequest.Scan(
                GroupRequest.Scan.Kind.PROBED_NODES,
                afterVersion,
                version,
                probe.encodePosition(position),
                GroupRequest.Scan.MAX_LIMIT);
        services.dispatcher().startCall(shardId, scan, Call.createFor(read, response -> {
            Slice<byte[]> keys = GroupRequest.Scan.decodeSlice(response.payload(), ByteReader::readBytes);
            for (byte[] key : keys.items()) {
                if (group.containsHash(hasher.hashKey(group.getSecret(), key))) {
                    // The importer recognizes "basedOnVersion=".
                    read.fail(
                            ErrorCode.FAILED_PRECONDITION,
                            "one of the nodes exists in version %d; omit its hash, and repeat the call with basedOnVersion=%d"
                                    .formatted(version, version));
                    return;
                }
            }
            byte[] nextPosition = keys.nextPosition();
            if (nextPosition != null) {
                scanShard(read, shardId, afterVersion, version, nextPosition);
            } else if (--pendingShardCount == 0) {
                read.finish(_ -> version);
            }
        }));
    }
}
