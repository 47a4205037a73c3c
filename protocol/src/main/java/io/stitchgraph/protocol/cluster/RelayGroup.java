package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One server's position among the relays. A large cluster is cut into about sqrt(servers) groups of consecutive ids, and
 * the first server of a group is its relay. In a cluster with dedicated servers, each group starts with one of those.
 *
 * @param groupCount 0 if the cluster uses no relays
 * @param candidateIds the first few servers of this server's group that precede it, in order of preference
 * @param backupId the first server of another group. The members of a group have different backups.
 */
record RelayGroup(
        int groupCount,
        List<Integer> candidateIds,
        @Nullable Integer backupId) {
    static final RelayGroup NONE = new RelayGroup(0, List.of(), null);

    private static final int CANDIDATE_COUNT = 3;

    static RelayGroup findGroup(Placement placement, int serverId, ClusterSettings settings) {
        List<List<Integer>> groups = listGroups(placement, settings);
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            int index = groups.get(groupIndex).indexOf(serverId);
            if (index >= 0) {
                Integer backupId = groups.size() == 1 || index == 0
                        ? null
                        : groups.get((groupIndex + 1 + index % (groups.size() - 1)) % groups.size())
                                .getFirst();
                return new RelayGroup(
                        groups.size(), groups.get(groupIndex).subList(0, Math.min(index, CANDIDATE_COUNT)), backupId);
            }
        }
        return NONE;
    }

    /** Returns the ids of each group in increasing order, and no group if the cluster uses no relays. */
    static List<List<Integer>> listGroups(Placement placement, ClusterSettings settings) {
        List<Integer> serverIds =
                placement.servers().stream().map(ServerAddress::id).toList();
        if (serverIds.size() < settings.relayThreshold()) {
            return List.of();
        }
        int groupCount = PlacementPlanner.computeRelayCount(serverIds.size());
        int dedicatedCount = settings.hasDedicatedServers(placement.servers()) ? groupCount : 0;
        List<Integer> otherIds = serverIds.subList(dedicatedCount, serverIds.size());
        return IntStream.range(0, groupCount)
                .mapToObj(index -> Stream.concat(
                                dedicatedCount == 0 ? Stream.empty() : Stream.of(serverIds.get(index)),
                                otherIds
                                        .subList(
                                                index * otherIds.size() / groupCount,
                                                (index + 1) * otherIds.size() / groupCount)
                                        .stream())
                        .toList())
                .toList();
    }
}
