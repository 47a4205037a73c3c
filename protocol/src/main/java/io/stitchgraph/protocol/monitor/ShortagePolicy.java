package io.stitchgraph.protocol.monitor;

import io.stitchgraph.protocol.message.Shortage;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides between refusing writes and continuing without the servers that lack capacity. Like any other fault, a shortage on
 * a minority of each group must not stop the cluster.
 */
final class ShortagePolicy {
    private ShortagePolicy() {}

    /**
     * Returns the worst shortage among the servers that some group needs for its majority, or null.
     *
     * @param shortages of the servers that are up, by id
     */
    static @Nullable Shortage findLimitingShortage(
            Placement placement, Map<Integer, Shortage> shortages, Set<Integer> downIds) {
        if (shortages.isEmpty()) {
            return null;
        }
        return placement
                .streamGroupIds()
                .mapToObj(
                        groupId -> findGroupShortage(placement.getGroup(groupId).hosts(), shortages, downIds))
                .filter(Objects::nonNull)
                .min(Shortage.WORST_FIRST)
                .orElse(null);
    }

    /** Returns the servers that are nearly out of capacity for the writes that the cluster still accepts. */
    static List<Integer> listSuspendedIds(Map<Integer, Shortage> shortages, @Nullable Shortage limiting) {
        return shortages.values().stream()
                .filter(shortage -> limiting == null
                        ? shortage.maxBanCount() < Integer.MAX_VALUE
                        : shortage.maxBanCount() == 0 && limiting.maxBanCount() > 0)
                .map(Shortage::serverId)
                .sorted()
                .toList();
    }

    private static @Nullable Shortage findGroupShortage(
            List<Integer> hostIds, Map<Integer, Shortage> shortages, Set<Integer> downIds) {
        long healthyCount = hostIds.stream()
                .filter(id -> !downIds.contains(id) && !shortages.containsKey(id))
                .count();
        return hostIds.stream()
                .filter(shortages::containsKey)
                .map(shortages::get)
                .sorted(Shortage.WORST_FIRST.reversed())
                .limit(Math.max(0, hostIds.size() / 2 + 1 - healthyCount))
                .min(Shortage.WORST_FIRST)
                .orElse(null);
    }
}
