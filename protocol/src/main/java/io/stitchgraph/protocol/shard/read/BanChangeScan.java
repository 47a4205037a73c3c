package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayDeque;
import java.util.List;

/** Lists one node's ban changes. A position is the node's key and the version of the last listed change. */
final class BanChangeScan {
    private BanChangeScan() {}

    /** A node's history is linked backward, so this visits all of its changes after the position. */
    static Slice<BanChange> readSlice(LabelIndex index, GroupRequest.Scan scan) {
        var position = new ByteReader(scan.position());
        byte[] key = position.readBytes();
        var listed = new ByteReader(position.readBytes());
        long listedVersion = listed.hasRemaining() ? listed.readVarint() : 0;
        var changes = new ArrayDeque<BanChange>();
        boolean hasMore = false;
        for (long version = scan.version(); version > listedVersion; ) {
            BanDecision last = index.findLastBanChanges(key, version);
            version = last.getVersion(last.isBanned());
            if (version > listedVersion) {
                changes.addFirst(new BanChange(key, last.isBanned(), version--));
            }
            if (changes.size() > scan.limit()) {
                changes.removeLast();
                hasMore = true;
            }
        }
        if (!hasMore) {
            return new Slice<>(List.copyOf(changes), null);
        }
        byte[] lastVersion =
                new ByteWriter().writeVarint(changes.getLast().version()).toByteArray();
        return new Slice<>(List.copyOf(changes), GroupRequest.Scan.encodeNeighborPosition(key, lastVersion));
    }
}
