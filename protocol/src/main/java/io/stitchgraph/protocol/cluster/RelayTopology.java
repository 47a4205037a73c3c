package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which server relays for which. A large cluster is cut into about sqrt(servers) groups of consecutive ids, and the
 * first server of a group that is not avoided is its relay. In a cluster with dedicated servers, each group starts with
 * one of those, and the members of an avoided one spread over the others. A relay always has a lower id than its
 * members. The root's leader and each member compute the same result from the placement and the avoided servers.
 */
final class RelayTopology {
    private static final int CANDIDATE_COUNT = 3;

    private record Position(int groupIndex, int memberIndex) {}

    private final List<List<Integer>> groups;
    private final Set<Integer> avoidedIds;
    private final boolean hasDedicatedRelays;
    private final Int2ObjectOpenHashMap<Position> positions = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<List<Integer>> candidatesByServer = new Int2ObjectOpenHashMap<>();

    RelayTopology(Placement placement, ClusterSettings settings, Set<Integer> avoidedIds) {
        this.avoidedIds = avoidedIds;
        List<Integer> serverIds =
                placement.servers().stream().map(ServerAddress::id).toList();
        hasDedicatedRelays = settings.hasDedicatedServers(placement.servers());
        groups = serverIds.size() < settings.relayThreshold() ? List.of() : splitIntoGroups(serverIds);
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            List<Integer> group = groups.get(groupIndex);
            for (int memberIndex = 0; memberIndex < group.size(); memberIndex++) {
                positions.put((int) group.get(memberIndex), new Position(groupIndex, memberIndex));
            }
        }
    }

    boolean hasDedicatedRelays() {
        return hasDedicatedRelays;
    }

    /** Returns 0 if the cluster uses no relays. */
    int getGroupCount() {
        return groups.size();
    }

    /** Returns the servers that are relays unless they are avoided. */
    List<Integer> listDefaultRelays() {
        return groups.stream().map(List::getFirst).toList();
    }

    /** Returns the relays that serverId may use, in order of preference. It talks to the root if none answers. */
    List<Integer> getCandidates(int serverId) {
        return candidatesByServer.computeIfAbsent(serverId, this::computeCandidates);
    }

    /** Returns a relay of another group. The members of a group have different backups. */
    @Nullable
    Integer findBackupRelay(int serverId) {
        Position position = positions.get(serverId);
        List<Integer> candidateIds = getCandidates(serverId);
        return position == null || candidateIds.isEmpty()
                ? null
                : streamOtherRelays(position)
                        .filter(id -> !candidateIds.contains(id))
                        .findFirst()
                        .orElse(null);
    }

    private List<Integer> computeCandidates(int serverId) {
        Position position = positions.get(serverId);
        if (position == null || position.memberIndex() == 0) {
            return List.of();
        }
        List<Integer> predecessorIds = groups.get(position.groupIndex()).subList(0, position.memberIndex());
        List<Integer> candidateIds = new ArrayList<>();
        if (hasDedicatedRelays && avoidedIds.contains(predecessorIds.getFirst())) {
            streamOtherRelays(position).findFirst().ifPresent(candidateIds::add);
        }
        predecessorIds.stream().filter(id -> !avoidedIds.contains(id)).forEach(candidateIds::add);
        // While a whole cluster warms up, its servers must not all subscribe to the root.
        boolean keepsDefault = candidateIds.isEmpty() && avoidedIds.contains(serverId);
        return (keepsDefault ? predecessorIds : candidateIds)
                .stream().limit(CANDIDATE_COUNT).toList();
    }

    /** Returns the default relays of the other groups that are not avoided, starting at one that depends on position. */
    private Stream<Integer> streamOtherRelays(Position position) {
        int otherCount = groups.size() - 1;
        return IntStream.range(0, otherCount)
                .map(offset -> position.groupIndex() + 1 + (position.memberIndex() + offset) % otherCount)
                .mapToObj(index -> groups.get(index % groups.size()).getFirst())
                .filter(id -> !avoidedIds.contains(id));
    }

    /** Returns the ids of each group in increasing order. */
    private List<List<Integer>> splitIntoGroups(List<Integer> serverIds) {
        int groupCount = PlacementPlanner.computeRelayCount(serverIds.size());
        int dedicatedCount = hasDedicatedRelays ? groupCount : 0;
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
