package io.stitchgraph.protocol.monitor;

import io.stitchgraph.protocol.message.MonitorMessage.GroupVoters;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.placement.Placement;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides between refusing writes and continuing without the servers that lack capacity. Like any other fault, a shortage on
 * a minority of each group must not stop the cluster.
 */
final class ExhaustionPolicy {
    private ExhaustionPolicy() {}

    /**
     * Returns the worst shortage among the servers that some group needs for its majority, or null.
     *
     * @param exhaustions of the servers that are up, by id
     */
    static @Nullable ResourceExhaustion findLimitingExhaustion(
            Placement placement,
            Collection<Report> reports,
            Map<Integer, ResourceExhaustion> exhaustions,
            Set<Integer> downIds) {
        if (exhaustions.isEmpty()) {
            return null;
        }
        Map<Integer, List<GroupVoters>> reportedVoters = groupReportedVoters(reports.stream());
        Map<Integer, Set<Integer>> unverifiedIds = new HashMap<>();
        reports.forEach(report -> report.unverifiedGroupIds()
                .forEach(groupId -> unverifiedIds
                        .computeIfAbsent(groupId, _ -> new HashSet<>())
                        .add(report.serverId())));
        return placement
                .streamGroupIds()
                .boxed()
                .flatMap(groupId -> listVoterSets(
                                placement.getGroup(groupId), reportedVoters.getOrDefault(groupId, List.of()))
                        .map(voterIds -> findGroupExhaustion(
                                voterIds,
                                exhaustions,
                                id -> !downIds.contains(id)
                                        && !unverifiedIds
                                                .getOrDefault(groupId, Set.of())
                                                .contains(id))))
                .filter(Objects::nonNull)
                .min(ResourceExhaustion.WORST_FIRST)
                .orElse(null);
    }

    /** Returns the servers that are nearly out of capacity for the writes that the cluster still accepts. */
    static List<Integer> listSuspendedIds(
            Map<Integer, ResourceExhaustion> exhaustions, @Nullable ResourceExhaustion limiting) {
        return exhaustions.values().stream()
                .filter(exhaustion -> limiting == null
                        ? exhaustion.maxBanCount() < Integer.MAX_VALUE
                        : exhaustion.maxBanCount() == 0 && limiting.maxBanCount() > 0)
                .map(ResourceExhaustion::serverId)
                .sorted()
                .toList();
    }

    /** Returns the voters that the replicas of each moving group have reported, by group id. */
    static Map<Integer, List<GroupVoters>> groupReportedVoters(Stream<Report> reports) {
        return reports.flatMap(report -> report.movingGroups().stream())
                .collect(Collectors.groupingBy(GroupVoters::groupId));
    }

    /** Returns each set of voters that the group may have now. Of the newest term, a leader's is the only one. */
    static Stream<List<Integer>> listVoterSets(Placement.Group group, List<GroupVoters> reported) {
        if (!group.isMoving()) {
            return Stream.of(group.hosts());
        }
        if (reported.isEmpty()) {
            // The move has just begun, and the earlier voters come first.
            return Stream.of(group.hosts().subList(0, group.target().size()));
        }
        Comparator<GroupVoters> byAuthority =
                Comparator.comparingLong(GroupVoters::term).thenComparing(GroupVoters::isLeader);
        GroupVoters newest = Collections.max(reported, byAuthority);
        return reported.stream()
                .filter(voters -> byAuthority.compare(voters, newest) == 0)
                .map(GroupVoters::voterIds);
    }

    private static @Nullable ResourceExhaustion findGroupExhaustion(
            List<Integer> voterIds, Map<Integer, ResourceExhaustion> exhaustions, IntPredicate canVote) {
        long healthyCount = voterIds.stream()
                .filter(id -> canVote.test(id) && !exhaustions.containsKey(id))
                .count();
        return voterIds.stream()
                .filter(exhaustions::containsKey)
                .map(exhaustions::get)
                .sorted(ResourceExhaustion.WORST_FIRST.reversed())
                .limit(Math.max(0, voterIds.size() / 2 + 1 - healthyCount))
                .min(ResourceExhaustion.WORST_FIRST)
                .orElse(null);
    }
}
