package io.stitchgraph.replication;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** The server ids of a group's voters and learners. There is at least one voter, and no id appears twice. */
public record Membership(List<Integer> voters, List<Integer> learners) {
    private static final int MAX_ID_COUNT = 64;

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public static Membership decode(ByteReader reader) {
        var membership = new Membership(readIds(reader), readIds(reader));
        if (!membership.isValid()) {
            throw new CorruptDataException(membership + " has no voter or a repeated server id");
        }
        return membership;
    }

    public void encode(ByteWriter writer) {
        writer.writeList(voters, (id, target) -> target.writeVarint(id));
        writer.writeList(learners, (id, target) -> target.writeVarint(id));
    }

    public boolean isValid() {
        List<Integer> members = getMembers();
        for (int rank = 0; rank < members.size(); rank++) {
            if (members.indexOf(members.get(rank)) != rank) {
                return false;
            }
        }
        return !voters.isEmpty();
    }

    public List<Integer> getMembers() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public boolean isMember(int serverId) {
        return voters.contains(serverId) || learners.contains(serverId);
    }

    public int getMajority() {
        return voters.size() / 2 + 1;
    }

    public boolean hasMajority(IntPredicate isCounted) {
        int count = 0;
        for (int serverId : voters) {
            count += isCounted.test(serverId) ? 1 : 0;
        }
        return count >= getMajority();
    }

    /** Returns the highest value that a majority of the voters have reached. */
    public long findMajorityValue(IntToLongFunction valueOfVoter) {
        long[] values = new long[voters.size()];
        Arrays.setAll(values, rank -> valueOfVoter.applyAsLong(voters.get(rank)));
        Arrays.sort(values);
        return values[values.length - getMajority()];
    }

    public Membership addLearner(int serverId) {
        return new Membership(voters, addId(learners, serverId));
    }

    public Membership promoteLearner(int serverId) {
        return new Membership(addId(voters, serverId), removeId(learners, serverId));
    }

    public Membership removeMember(int serverId) {
        return new Membership(removeId(voters, serverId), removeId(learners, serverId));
    }

    private static List<Integer> readIds(ByteReader reader) {
        Integer[] ids = new Integer[reader.readVarintBelow(MAX_ID_COUNT + 1)];
        for (int rank = 0; rank < ids.length; rank++) {
            ids[rank] = reader.readVarint32();
        }
        return List.of(ids);
    }

    private static List<Integer> addId(List<Integer> ids, int serverId) {
        return Stream.concat(ids.stream(), Stream.of(serverId)).toList();
    }

    private static List<Integer> removeId(List<Integer> ids, int serverId) {
        return ids.stream().filter(id -> id != serverId).toList();
    }
}
