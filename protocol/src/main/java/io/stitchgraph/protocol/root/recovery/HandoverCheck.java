package io.stitchgraph.protocol.root.recovery;

import io.stitchgraph.protocol.message.HandoverPositions;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.ShardBacklog;
import java.util.stream.IntStream;

/** The part of the root's recovery check that concerns shipped edges. */
final class HandoverCheck {
    private HandoverCheck() {}

    /**
     * Returns false if a shard has taken part in a handover that state lacks. An origin would then reuse the indexes
     * below a watermark, or a destination could continue without edges that their origin has trimmed. If the cuts
     * include both, each shard's own recovery check ensures that its log has them.
     */
    static boolean isInHistory(HandoverPositions positions, RootState state) {
        return IntStream.range(0, positions.watermarks().size()).allMatch(shardId -> {
            ShardBacklog backlog = state.getBacklog(shardId);
            Shipment.Watermark watermark = positions.watermarks().get(shardId);
            return positions.destinationIndexes().get(shardId) <= backlog.getCutIndex()
                    && watermark.index() <= backlog.getCutIndex()
                    && watermark.version() <= state.getVersion()
                    && backlog.listAssignmentsAfter(watermark.index() - 1).stream()
                            .limit(1)
                            .allMatch(assignment -> isCompatible(assignment, watermark));
        });
    }

    /** assignment is the first that the root has kept and that does not end before watermark. */
    private static boolean isCompatible(VersionAssignment assignment, Shipment.Watermark watermark) {
        return assignment.fromIndex() >= watermark.index()
                || (assignment.version() == watermark.version()
                        && (assignment.toIndex() > watermark.index() || assignment.term() == watermark.term()));
    }
}
