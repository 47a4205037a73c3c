package io.stitchgraph.protocol.monitor;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One measurement of how near this server is to each limit on its growth. Writes are refused well before a limit,
 * because the replicas must still store the writes that are under way.
 */
final class CapacityMeter {
    // The shares of the memory, and of a label index's fixed limits, at which each kind of write ends.
    private static final double MAX_SHARE_FOR_EDGES = 0.9;
    private static final double MAX_SHARE_FOR_LARGE_BANS = 0.95;
    private static final double MAX_SHARE_FOR_SMALL_BANS = 0.99;

    private static final long MIN_FREE_BYTES_FOR_SMALL_BANS = 128 << 10;

    private final int serverId;
    private final Directory.Space disk;
    private final long diskMarginBytes;
    private final long maxMemoryBytes;
    private final long cacheBytes;
    private long memoryBytes;
    private long shardMemoryBytes;
    private long shardDiskBytes;
    private double indexShare;
    private final long maxRuleBytes;
    private final int blockCopyCount;
    private long ruleBytes;

    /** Each of the server's gatewayCount gateways has a copy of blocks, and so has the root. */
    CapacityMeter(
            ServerContext context,
            Collection<ShardReplica> shards,
            @Nullable RootReplica root,
            BlockList blocks,
            int gatewayCount) {
        maxRuleBytes = context.platform().memory().getBudget().getRuleBytes();
        blockCopyCount = gatewayCount + (root == null ? 0 : 1);
        ruleBytes = blockCopyCount * blocks.getMemoryBytes();
        serverId = context.serverId();
        disk = context.platform().dataDirectory().getSpace();
        diskMarginBytes = DiskBudget.computeMarginBytes(disk);
        maxMemoryBytes = context.platform().memory().getMaxIndexBytes();
        cacheBytes = context.platform().cacheBudget().getUsedBytes();
        if (root != null) {
            memoryBytes = Math.max(
                    0,
                    root.getWindowBytes()
                            - context.platform().memory().getBudget().getWindowBytes());
        }
        for (ShardReplica shard : shards) {
            LabelIndex.Usage usage = shard.getLabelUsage();
            long indexBytes = usage.memoryBytes() + shard.getEdgeIndexBytes();
            memoryBytes += indexBytes;
            ruleBytes += shard.getRuleBytes();
            indexShare = Math.max(indexShare, usage.limitShare());
            shardMemoryBytes = Math.max(shardMemoryBytes, indexBytes);
            // The delta history is about half of the index. The snapshot is optional, and waits for spare space.
            shardDiskBytes = Math.max(shardDiskBytes, shard.getEdgeStoreBytes() + usage.memoryBytes());
        }
    }

    Capacity getCapacity() {
        return new Capacity(
                Math.max(0, disk.freeBytes() - diskMarginBytes),
                Math.max(0, (long) (MAX_SHARE_FOR_EDGES * maxMemoryBytes) - memoryBytes),
                shardDiskBytes,
                shardMemoryBytes,
                Math.max(0, maxRuleBytes - ruleBytes),
                blockCopyCount,
                Stream.of(findDiskExhaustion(), findMemoryExhaustion(), findIndexExhaustion())
                        .filter(Objects::nonNull)
                        .min(ResourceExhaustion.WORST_FIRST)
                        .orElse(null));
    }

    /** Returns the memory that an index may take while it is built beside another, which includes the margin for bans. */
    long computeMaxRebuildBytes() {
        return Math.max(maxMemoryBytes - memoryBytes, (long) ((1 - MAX_SHARE_FOR_SMALL_BANS) * maxMemoryBytes));
    }

    /** Each percentage reaches 100 when edges are refused. */
    void addGauges(Map<String, Long> gauges) {
        long usedDiskBytes = disk.totalBytes() - disk.freeBytes();
        gauges.put("disk_limit_percent", toPercent((double) usedDiskBytes / (disk.totalBytes() - diskMarginBytes)));
        gauges.put("memory_limit_percent", toPercent(memoryBytes / (MAX_SHARE_FOR_EDGES * maxMemoryBytes)));
        gauges.put("rule_limit_percent", toPercent((double) ruleBytes / maxRuleBytes));
        gauges.put("edge_filter_bytes", cacheBytes);
        gauges.put("label_index_limit_percent", toPercent(indexShare / MAX_SHARE_FOR_EDGES));
    }

    private @Nullable ResourceExhaustion findDiskExhaustion() {
        if (disk.freeBytes() >= diskMarginBytes) {
            return null;
        }
        int maxBanCount = disk.freeBytes() >= DiskBudget.computeMinFreeBytes(disk)
                ? Integer.MAX_VALUE
                : disk.freeBytes() >= MIN_FREE_BYTES_FOR_SMALL_BANS ? ResourceExhaustion.SMALL_BAN_COUNT : 0;
        return new ResourceExhaustion(
                serverId,
                maxBanCount,
                "the disk of server " + serverId + " is full: it has " + (disk.freeBytes() >> 20)
                        + " MiB free, and new edges need " + Math.ceilDiv(diskMarginBytes, 1 << 20)
                        + " MiB. Free or add disk space, inodes or quota there, add servers, or remove that server");
    }

    private @Nullable ResourceExhaustion findMemoryExhaustion() {
        return findExhaustion(
                (double) memoryBytes / maxMemoryBytes,
                () -> "the memory of server " + serverId + " is full: its indexes use " + (memoryBytes >> 20) + " of "
                        + (maxMemoryBytes >> 20) + " MiB. Restart it with more memory, or add servers");
    }

    private @Nullable ResourceExhaustion findIndexExhaustion() {
        return findExhaustion(
                indexShare,
                () -> "a label index on server " + serverId + " is full: it is at " + toPercent(indexShare)
                        + "% of the largest size of one shard."
                        + " Export the graph, and import it into a new cluster with more shards");
    }

    private @Nullable ResourceExhaustion findExhaustion(double share, Supplier<String> reason) {
        if (share < MAX_SHARE_FOR_EDGES) {
            return null;
        }
        int maxBanCount = share < MAX_SHARE_FOR_LARGE_BANS
                ? Integer.MAX_VALUE
                : share < MAX_SHARE_FOR_SMALL_BANS ? ResourceExhaustion.SMALL_BAN_COUNT : 0;
        return new ResourceExhaustion(serverId, maxBanCount, reason.get());
    }

    private static long toPercent(double share) {
        return (long) (100 * share);
    }
}
