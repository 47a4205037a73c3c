package io.stitchgraph.protocol.placement;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The servers of the cluster and the replicas on each. The root orders placements by epoch.
 *
 * @param servers sorted by id
 * @param leavingServerIds servers that are dropped from servers once they host no replica. Their ids stay here, so
 *     that they are refused for good.
 */
public record Placement(
        long epoch, List<ServerAddress> servers, List<Integer> leavingServerIds, Group root, List<Group> shards) {
    public static final int ROOT = ServerStatus.ROOT_GROUP_ID;

    /**
     * One Raft group.
     *
     * @param hosts every server that may be a member: a superset of target, and equal to it unless replicas move
     * @param target the intended voters, with the preferred leader first
     */
    public record Group(List<Integer> hosts, List<Integer> target) {
        public boolean isMoving() {
            return hosts.size() != target.size();
        }

        Group withTarget(List<Integer> newTarget) {
            return new Group(
                    Stream.concat(hosts.stream(), newTarget.stream()).distinct().toList(), newTarget);
        }

        static Group decode(ByteReader reader) {
            return new Group(reader.readList(ByteReader::readVarint32), reader.readList(ByteReader::readVarint32));
        }

        void encode(ByteWriter writer) {
            writer.writeList(hosts, (id, out) -> out.writeVarint(id))
                    .writeList(target, (id, out) -> out.writeVarint(id));
        }
    }

    public Group getGroup(int groupId) {
        return groupId == ROOT ? root : shards.get(groupId);
    }

    /** Returns the ids of the shards, and then the root's. */
    public IntStream streamGroupIds() {
        return IntStream.concat(IntStream.range(0, shards.size()), IntStream.of(ROOT));
    }

    public Set<Integer> getServerIds() {
        return servers.stream().map(ServerAddress::id).collect(Collectors.toSet());
    }

    /** Returns true if every replica of earlier is in this placement too. */
    public boolean keepsHostsOf(Placement earlier) {
        return shards.size() == earlier.shards.size()
                && streamGroupIds()
                        .allMatch(id -> getGroup(id)
                                .hosts()
                                .containsAll(earlier.getGroup(id).hosts()));
    }

    /** Returns the ids that are never valid again. Release 0.3.0 recorded none, but an absent founder was removed. */
    public Set<Integer> getRemovedIds(ClusterSettings settings) {
        Set<Integer> serverIds = getServerIds();
        return Stream.concat(
                        leavingServerIds.stream(),
                        settings.foundingServers().stream().map(ServerAddress::id))
                .filter(id -> !serverIds.contains(id))
                .collect(Collectors.toSet());
    }

    /** Returns a test of whether two servers share a machine or a zone. With fewer than three zones, only the machine counts. */
    public BiPredicate<Integer, Integer> createZoneComparison() {
        Map<Integer, String> zones = servers.stream().collect(Collectors.toMap(ServerAddress::id, ServerAddress::zone));
        boolean hasEnoughZones = Set.copyOf(zones.values()).size() >= 3;
        Map<Integer, String> machines =
                servers.stream().collect(Collectors.toMap(ServerAddress::id, ServerAddress::machine));
        return (firstId, secondId) -> Objects.equals(machines.get(firstId), machines.get(secondId))
                || (hasEnoughZones && Objects.equals(zones.get(firstId), zones.get(secondId)));
    }

    /** Returns the next placement if voters complete the move of groupId, and otherwise this one. */
    public Placement finishMove(int groupId, List<Integer> voters) {
        Group group = getGroup(groupId);
        if (!group.isMoving() || !Set.copyOf(voters).equals(Set.copyOf(group.target()))) {
            return this;
        }
        var settled = new Group(group.target(), group.target());
        List<Group> newShards = new ArrayList<>(shards);
        if (groupId != ROOT) {
            newShards.set(groupId, settled);
        }
        return new Placement(epoch + 1, servers, leavingServerIds, groupId == ROOT ? settled : root, newShards)
                .removeDrainedServers();
    }

    /** Returns the next placement, with the same servers. */
    Placement withGroups(Group newRoot, List<Group> newShards) {
        return new Placement(epoch + 1, servers, leavingServerIds, newRoot, newShards);
    }

    Placement withRoot(Group newRoot) {
        return new Placement(epoch, servers, leavingServerIds, newRoot, shards);
    }

    Placement removeDrainedServers() {
        List<Integer> stillLeaving = leavingServerIds.stream()
                .filter(id -> streamGroupIds()
                        .anyMatch(groupId -> getGroup(groupId).hosts().contains(id)))
                .toList();
        List<ServerAddress> remaining = servers.stream()
                .filter(server -> stillLeaving.contains(server.id()) || !leavingServerIds.contains(server.id()))
                .toList();
        return new Placement(epoch, remaining, leavingServerIds, root, shards);
    }

    public static Placement decode(ByteReader reader) {
        return new Placement(
                reader.readVarint(),
                reader.readList(Placement::decodeServer),
                reader.readList(ByteReader::readVarint32),
                Group.decode(reader),
                reader.readList(Group::decode));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(epoch).writeList(servers, Placement::encodeServer);
        root.encode(writer.writeList(leavingServerIds, (id, out) -> out.writeVarint(id)));
        writer.writeList(shards, Group::encode);
    }

    public static ServerAddress decodeServer(ByteReader reader) {
        return new ServerAddress(
                reader.readVarint32(),
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readString());
    }

    public static void encodeServer(ServerAddress server, ByteWriter writer) {
        writer.writeVarint(server.id()).writeString(server.peerAddress()).writeString(server.url());
        writer.writeString(server.machine()).writeString(server.zone());
    }
}
