package io.stitchgraph.protocol.coordinator;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.UploadVolume;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the rest of a load fits the servers' spare disk and memory. The factors are at the low end of those in
 * docs/sizing.md, because the check is repeated while the load grows.
 */
public final class LoadCapacity {
    /** A stored edge in one direction, in relation to its encoding in an upload. */
    private static final double DISK_BYTES_PER_UPLOADED_BYTE = 0.2;

    /** The labeling's scratch files, which one replica of each shard writes. */
    private static final double SCRATCH_BYTES_PER_UPLOADED_BYTE = 0.1;

    // Both without the key.
    private static final int MEMORY_BYTES_PER_NODE = 24;
    private static final int DISK_BYTES_PER_NODE = 3;

    /** A component's two array elements, the label in its group record, and its first summary. */
    private static final int MEMORY_BYTES_PER_LABEL = 15 + 4 + 4;

    private LoadCapacity() {}

    /** Returns the growth of a label index, or of one replica of each shard. */
    public static double estimateIndexBytes(long newNodeCount, double newKeyBytes, long newLabelCount) {
        return (double) MEMORY_BYTES_PER_NODE * newNodeCount
                + newKeyBytes
                + (double) MEMORY_BYTES_PER_LABEL * newLabelCount;
    }

    /**
     * Returns why the load does not fit, or null. staged is what the servers hold of it already. Any existing node may
     * be among the load's, so this is a lower bound, until the labeling has counted the new ones.
     */
    static @Nullable String findRefusal(ServerContext context, OperationRecord load, UploadVolume staged) {
        long totalBytes = Math.max(estimateByteCount(load), staged.getByteCount());
        long declaredNodeCount =
                load.parts().stream().mapToLong(LoadPart::nodeCount).max().orElse(0);
        long newNodeCount = Math.max(
                0,
                Math.max(declaredNodeCount, staged.estimateNodeCount())
                        - context.view().getOverview().nodeCount());
        // The reverse entries of all edges follow the upload.
        double edgeDiskBytes = DISK_BYTES_PER_UPLOADED_BYTE * (2 * totalBytes - staged.getByteCount())
                + SCRATCH_BYTES_PER_UPLOADED_BYTE * totalBytes;
        return findRefusal(context, newNodeCount, (double) staged.getMeanKeyBytes() * newNodeCount, 0, edgeDiskBytes);
    }

    /** Returns why some server lacks the room for its share of the new nodes and of edgeDiskBytes, or null. */
    static @Nullable String findRefusal(
            ServerContext context, long newNodeCount, double newKeyBytes, long newLabelCount, double edgeDiskBytes) {
        double diskBytes = edgeDiskBytes + (double) DISK_BYTES_PER_NODE * newNodeCount + newKeyBytes;
        double memoryBytes = estimateIndexBytes(newNodeCount, newKeyBytes, newLabelCount);
        Map<Integer, Integer> replicaCounts = new TreeMap<>();
        context.view()
                .getPlacement()
                .shards()
                .forEach(shard -> shard.hosts().forEach(serverId -> replicaCounts.merge(serverId, 1, Integer::sum)));
        for (Map.Entry<Integer, Integer> server : replicaCounts.entrySet()) {
            Capacity capacity = context.view().findCapacity(server.getKey());
            double share = (double) server.getValue() / context.settings().shardCount();
            if (capacity != null && share * diskBytes > capacity.spareDiskBytes()) {
                return formatRefusal("disk", server.getKey(), share * diskBytes, capacity.spareDiskBytes());
            }
            if (capacity != null && share * memoryBytes > capacity.spareMemoryBytes()) {
                return formatRefusal("memory", server.getKey(), share * memoryBytes, capacity.spareMemoryBytes());
            }
        }
        return null;
    }

    /** Returns the size of all parts, of which those that have not begun are taken as the smallest that has. */
    static long estimateByteCount(OperationRecord load) {
        var sizes = load.parts().stream().mapToDouble(LoadPart::byteCount).summaryStatistics();
        return (long) (sizes.getSum() + (load.definition().partCount() - sizes.getCount()) * sizes.getMin());
    }

    private static String formatRefusal(String resource, int serverId, double neededBytes, long spareBytes) {
        return ("the load does not fit the %s of server %d: it needs about %d MiB more there, and %d MiB are spare."
                        + " Add servers or %s, or load less")
                .formatted(resource, serverId, (long) Math.ceil(neededBytes / (1 << 20)), spareBytes >> 20, resource);
    }
}
