package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** What {@link BulkLoadJob} asks of each {@link LoadProgram}, in this order. The last kind repeats. */
sealed interface LoadCommand {
    /**
     * Finds the components of the load's own edges, and stages their reverse entries. The components omit the edges of excludedKeys. The result is the
     * shard's numbers of edges and of keys.
     */
    record LabelEdges(List<byte[]> excludedKeys) implements LoadCommand {}

    /**
     * Looks up the keys at version. The result is the number of labels that the shard needs, the count and bytes of its new keys, and those
     * of them that are blocked.
     */
    record FindKeys(long version) implements LoadCommand {}

    /** Stages the new nodes, and runs the first round. The result is a {@link RoundResult}. */
    @SuppressWarnings("ArrayRecordComponent") // No command is compared or modified.
    record StageLabels(long stageId, int[] firstSequences) implements LoadCommand {}

    /**
     * Advances the stage to version. The result is a {@link RoundResult}.
     *
     * @param rankedLabels the root's largest components, of which the result names those that the load affects
     */
    record CatchUp(long version, List<Long> rankedLabels) implements LoadCommand {}

    static LoadCommand decode(ByteReader reader) {
        return switch (reader.readVarintBelow(4)) {
            case 0 -> new LabelEdges(reader.readList(ByteReader::readBytes));
            case 1 -> new FindKeys(reader.readVarint());
            case 2 -> new StageLabels(reader.readVarint(), Labels.decodeSequences(reader));
            default -> new CatchUp(reader.readVarint(), reader.readList(ByteReader::readVarint));
        };
    }

    default byte[] encodeBytes() {
        var writer = new ByteWriter();
        switch (this) {
            case LabelEdges(List<byte[]> excludedKeys) ->
                writer.writeVarint(0).writeList(excludedKeys, (key, out) -> out.writeBytes(key));
            case FindKeys(long version) -> writer.writeVarint(1).writeVarint(version);
            case StageLabels(long stageId, int[] firstSequences) ->
                Labels.encodeSequences(firstSequences, writer.writeVarint(2).writeVarint(stageId));
            case CatchUp(long version, List<Long> rankedLabels) ->
                writer.writeVarint(3)
                        .writeVarint(version)
                        .writeList(rankedLabels, (label, out) -> out.writeVarint(label));
        }
        return writer.toByteArray();
    }
}
