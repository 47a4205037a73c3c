package io.stitchgraph.protocol.coordinator;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.operation.OperationRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells whether the heap of every server can take further rules of removals and blocks, by the servers' last reports. */
final class RuleCapacity {
    private RuleCapacity() {}

    /** Returns why some server lacks the memory, or null. */
    static @Nullable String findRefusal(ClusterView view, OperationRequest.CheckRuleCapacity check) {
        Map<Integer, Integer> replicaCounts = new HashMap<>();
        view.getPlacement()
                .shards()
                .forEach(shard -> shard.hosts().forEach(serverId -> replicaCounts.merge(serverId, 1, Integer::sum)));
        for (ServerAddress server : view.getPlacement().servers()) {
            Capacity capacity = view.findCapacity(server.id());
            if (capacity == null) {
                continue;
            }
            long byteCount = check.ruleBytes() * replicaCounts.getOrDefault(server.id(), 0)
                    + (long) check.blockCount() * BlockList.BYTES_PER_BLOCK * capacity.blockCopyCount();
            if (byteCount > capacity.spareRuleBytes()) {
                // The importer recognizes this text.
                return "the heap of server %d has %d KiB left for removals and blocks, and this request needs %d KiB. Restart it with a larger heap, or free the memory of earlier removals with 'stitchgraph retain'"
                        .formatted(server.id(), capacity.spareRuleBytes() >> 10, Math.ceilDiv(byteCount, 1 << 10));
            }
        }
        return null;
    }
}
