package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.RootCommand.FenceShard;
import io.stitchgraph.replication.Recovery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of the root's replicated state that {@code RootRecoveryCheck} and {@code RootWitness} keep. Owned by the event loop. */
public final class RecoveryState {
    private final Map<Integer, Integer> minTermsByShard = new TreeMap<>();
    private Recovery unauditedRecovery = Recovery.NONE;

    static RecoveryState decode(ByteReader reader) {
        var state = new RecoveryState();
        reader.readList(FenceShard::decode).forEach(state::applyFence);
        return state;
    }

    /** An audit is pending here only after a fence, so the fences hold the whole state. */
    void encode(ByteWriter writer) {
        List<FenceShard> fences = minTermsByShard.entrySet().stream()
                .map(entry -> new FenceShard(entry.getKey(), entry.getValue(), unauditedRecovery))
                .toList();
        writer.writeList(fences, FenceShard::encode);
    }

    /** Returns the lowest term whose leader the root listens to. */
    public int getMinTerm(int shardId) {
        return minTermsByShard.getOrDefault(shardId, 0);
    }

    /** Returns the recovery that came before an applied entry, and that no audit has passed yet. */
    public Recovery getUnauditedRecovery() {
        return unauditedRecovery;
    }

    void applyFence(FenceShard fence) {
        minTermsByShard.merge(fence.shardId(), fence.minTerm(), Math::max);
        unauditedRecovery = fence.unauditedRecovery();
    }

    void markAudited() {
        unauditedRecovery = Recovery.NONE;
    }
}
