package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.List;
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
            scanShard(label, 0);
        } else {
            onResult.accept(null);
        }
    }

    private void scanShard(long label, int scannedCount) {
        if (scannedCount == getShardCount()) {
            onResult.accept(null);
            return;
        }
        int shardId = (Labels.getHomeShard(label) + scannedCount) % getShardCount();
        var scan = new GroupRequest.Scan(GroupRequest.Scan.Kind.MEMBERS, label, version, ListingCursor.START, 1);
        services.bulkReads().submitSlice(read, 1, new ScanSlice(services, read, shardId, scan, 1, response -> {
            List<byte[]> keys = GroupRequest.Scan.decodeSlice(response.payload(), ByteReader::readBytes)
                    .items();
            if (keys.isEmpty()) {
                scanShard(label, scannedCount + 1);
            } else {
                onResult.accept(keys.getFirst());
            }
        }));
    }

    private int getShardCount() {
        return services.context().settings().shardCount();
    }
}
