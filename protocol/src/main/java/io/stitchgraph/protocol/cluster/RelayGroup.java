package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One server's position among the relays. A large cluster is cut into groups of about sqrt(servers) consecutive ids.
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

    /** Returns the servers that are relays while none has failed. */
    static List<Integer> listFirstRelays(Placement placement, int relayThreshold) {
        int serverCount = placement.servers().size();
        return serverCount < relayThreshold
                ? List.of()
                : IntStream.iterate(0, index -> index < serverCount, index -> index + computeGroupSize(serverCount))
                        .mapToObj(index -> placement.servers().get(index).id())
                        .toList();
    }

    static RelayGroup findGroup(Placement placement, int serverId, int relayThreshold) {
        List<Integer> serverIds =
                placement.servers().stream().map(ServerAddress::id).toList();
        int index = serverIds.indexOf(serverId);
        if (serverIds.size() < relayThreshold || index < 0) {
            return NONE;
        }
        int groupSize = computeGroupSize(serverIds.size());
        int groupCount = Math.ceilDiv(serverIds.size(), groupSize);
        int groupIndex = index / groupSize;
        int firstIndex = groupIndex * groupSize;
        Integer backupId = groupCount == 1 || index == firstIndex
                ? null
                : serverIds.get((groupIndex + 1 + index % (groupCount - 1)) % groupCount * groupSize);
        return new RelayGroup(
                groupCount, serverIds.subList(firstIndex, Math.min(index, firstIndex + CANDIDATE_COUNT)), backupId);
    }

    private static int computeGroupSize(int serverCount) {
        return (int) Math.ceil(Math.sqrt(serverCount));
    }
}
