package io.stitchgraph.workload.check;

import io.stitchgraph.workload.check.Oracle.SentWrites;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.NodeIds;
import io.stitchgraph.workload.graph.PlantedComponent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Checks one fresh listing of a component's members, with one bit of memory for each. Owned by one thread. */
public final class ListingChecker {
    private final Oracle oracle;
    private final Node node;
    private final String key;
    private final long size;
    private final SentWrites sent;
    private final long acknowledgedSteps;
    private final long acknowledgedRoot;
    private final Map<Long, BitSet> listedIndexesByBaseId = new HashMap<>();
    private long memberCount;
    private long acknowledgedMemberCount;

    /** Checks the size that the first page states. */
    public ListingChecker(Oracle oracle, Node node, Snapshot snapshot, long size) throws WrongAnswerException {
        this.oracle = oracle;
        this.node = node;
        this.size = size;
        key = oracle.getGraph().getKeyCodec().formatKey(node);
        sent = oracle.getSentWrites();
        acknowledgedSteps = oracle.getGraph().countSteps(node.component(), snapshot.watermark());
        acknowledgedRoot = node.component().findRoot(node.index(), acknowledgedSteps);
        AnswerChecker.checkRange(
                key,
                "size",
                size,
                oracle.getLowerBound(node, snapshot).size(),
                oracle.getUpperBound(node, sent).size());
    }

    public void checkMember(String memberKey) throws WrongAnswerException {
        OptionalLong decodedId = oracle.getGraph().getKeyCodec().decodeKey(memberKey);
        if (decodedId.isEmpty() || !oracle.mayBeMember(decodedId.getAsLong(), node, sent)) {
            throw new WrongAnswerException("the listing of %s has the non-member %s".formatted(key, memberKey));
        }
        long nodeId = decodedId.getAsLong();
        int index = Math.toIntExact(NodeIds.getNodeIndex(nodeId));
        BitSet listedIndexes = listedIndexesByBaseId.computeIfAbsent(nodeId - index, _ -> new BitSet());
        if (listedIndexes.get(index)) {
            throw new WrongAnswerException("the listing of %s repeats the member %s".formatted(key, memberKey));
        }
        listedIndexes.set(index);
        memberCount++;
        PlantedComponent component = node.component();
        if (component.getNode(index).getId() == nodeId
                && component.findRoot(index, acknowledgedSteps) == acknowledgedRoot) {
            acknowledgedMemberCount++;
        }
    }

    /** Call this after the last page. */
    public void checkCompleteness() throws WrongAnswerException {
        AnswerChecker.checkRange(key, "listedMemberCount", memberCount, size, size);
        if (acknowledgedRoot >= 0) {
            long expectedCount = node.component().getSize(acknowledgedRoot, acknowledgedSteps);
            AnswerChecker.checkRange(
                    key, "listedAcknowledgedMemberCount", acknowledgedMemberCount, expectedCount, expectedCount);
        }
    }
}
