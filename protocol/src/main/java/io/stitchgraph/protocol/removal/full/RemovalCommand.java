package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** What {@link FullPlanner} asks of each {@link RemovalProgram}. Each result begins with the shard's edge count for each rule. */
sealed interface RemovalCommand {
    long version();

    /** Only counts the matching edges. */
    record CountEdges(long version) implements RemovalCommand {}

    /** Makes the state exact for version, from all edges the first time and then from the changes. The result has the number of units, and the count and bytes of the keys that change. */
    record Plan(long version) implements RemovalCommand {}

    /** Like {@link Plan}, and writes the state to the stage. The result has a {@link ShardSwitch}, and from cluster version 7 on the number of units.
     * If that exceeds its label count on any shard, the stage is incomplete, and the next command must name another. */
    @SuppressWarnings("ArrayRecordComponent") // No command is compared or modified.
    record Stage(long version, long stageId, int[] firstSequences, int[] labelCounts, List<Long> rankedLabels)
            implements RemovalCommand {}

    static RemovalCommand decode(ByteReader reader) {
        long version = reader.readVarint();
        return switch (reader.readVarintBelow(3)) {
            case 0 -> new CountEdges(version);
            case 1 -> new Plan(version);
            default ->
                new Stage(
                        version,
                        reader.readVarint(),
                        Labels.decodeSequences(reader),
                        Labels.decodeSequences(reader),
                        reader.readList(ByteReader::readVarint));
        };
    }

    default byte[] encodeBytes() {
        var writer = new ByteWriter().writeVarint(version());
        switch (this) {
            case CountEdges _ -> writer.writeVarint(0);
            case Plan _ -> writer.writeVarint(1);
            case Stage stage -> {
                Labels.encodeSequences(
                        stage.firstSequences(), writer.writeVarint(2).writeVarint(stage.stageId()));
                Labels.encodeSequences(stage.labelCounts(), writer);
                writer.writeList(stage.rankedLabels(), (label, out) -> out.writeVarint(label));
            }
        }
        return writer.toByteArray();
    }
}
