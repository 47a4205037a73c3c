package io.stitchgraph.protocol.placement;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.Set;

/**
 * The <em>label servers</em> of a large cluster, which get the clients' checks. They form <em>sets</em>, each of which has one
 * copy of all labels, so a server exchanges lookups only with those of its own set. No safety property depends on this.
 * docs/internals/tiers.md has the design.
 *
 * @param targetCount the number of label servers that the operator has asked for, or 0 for no tiers
 * @param sets the ids of each set's servers
 * @param copies for each shard, the server of each set that has its labels, in a replica or else in a mirror. It is
 *     empty if there are no label servers.
 */
public record LabelTier(int targetCount, List<List<Integer>> sets, List<List<Integer>> copies) {
    public static final LabelTier NONE = new LabelTier(0, List.of(), List.of());

    /** Returns the ids in increasing order. */
    public List<Integer> listServerIds() {
        return sets.stream().flatMap(List::stream).sorted().toList();
    }

    public boolean containsServer(int serverId) {
        return !findSet(serverId).isEmpty();
    }

    /** Returns the servers of the set that has serverId, or none. */
    public List<Integer> findSet(int serverId) {
        return sets.stream().filter(ids -> ids.contains(serverId)).findFirst().orElse(List.of());
    }

    public List<Integer> getCopies(int shardId) {
        return copies.isEmpty() ? List.of() : copies.get(shardId);
    }

    LabelTier withTargetCount(int count) {
        return new LabelTier(count, sets, copies);
    }

    LabelTier retainServers(Set<Integer> serverIds) {
        return new LabelTier(targetCount, retainIds(sets, serverIds), retainIds(copies, serverIds));
    }

    static LabelTier decode(ByteReader reader) {
        return new LabelTier(
                reader.readVarint32(), reader.readList(LabelTier::decodeIds), reader.readList(LabelTier::decodeIds));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(targetCount).writeList(sets, LabelTier::encodeIds).writeList(copies, LabelTier::encodeIds);
    }

    private static List<List<Integer>> retainIds(List<List<Integer>> lists, Set<Integer> retainedIds) {
        return lists.stream()
                .map(ids -> ids.stream().filter(retainedIds::contains).toList())
                .toList();
    }

    private static List<Integer> decodeIds(ByteReader reader) {
        return reader.readList(ByteReader::readVarint32);
    }

    private static void encodeIds(List<Integer> ids, ByteWriter writer) {
        writer.writeList(ids, (id, out) -> out.writeVarint(id));
    }
}
