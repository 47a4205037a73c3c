package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds one member of a component that is named by its id. It asks the shards in turn, from the home shard on.
 *
 * @param onResult receives the member's key, or null if no component has the id at version
 */
record MemberFinder(Services services, Read<?> read, long version, Consumer<byte @Nullable []> onResult) {
    private static final Pattern ID_FORMAT = Pattern.compile("c([0-9a-z]{1,9})(-.+)?");

    void findMember(String componentId) {
        Matcher matcher = ID_FORMAT.matcher(componentId);
        long label = matcher.matches() ? Long.parseLong(matcher.group(1), Character.MAX_RADIX) : Labels.NONE;
        long sequence = Labels.getSequence(label);
        if (sequence >= 1
                && sequence <= Integer.MAX_VALUE
                && Labels.getHomeShard(label) < getShardCount()
                && services.formatComponentId(label).equals(componentId)) {
            scanShard(label, 0, ListingCursor.START);
        } else {
            onResult.accept(null);
        }
    }

    /** A slice can be empty before the end of a shard's list, because a scan skips a bounded number of former members. */
    private void scanShard(long label, int scannedCount, byte[] position) {
        if (scannedCount == getShardCount()) {
            onResult.accept(null);
            return;
        }
        int shardId = (Labels.getHomeShard(label) + scannedCount) % getShardCount();
        var scan = new GroupRequest.Scan(GroupRequest.Scan.Kind.MEMBERS, label, version, position, 1);
        services.bulkReads().submitSlice(read, 1, new ScanSlice(services, read, shardId, scan, 1, response -> {
            Slice<byte[]> slice = GroupRequest.Scan.decodeSlice(response.payload(), ByteReader::readBytes);
            byte[] nextPosition = slice.nextPosition();
            if (!slice.items().isEmpty()) {
                onResult.accept(slice.items().getFirst());
            } else if (nextPosition != null) {
                scanShard(label, scannedCount, nextPosition);
            } else {
                scanShard(label, scannedCount + 1, ListingCursor.START);
            }
        }));
    }

    private int getShardCount() {
        return services.context().settings().shardCount();
    }
}
