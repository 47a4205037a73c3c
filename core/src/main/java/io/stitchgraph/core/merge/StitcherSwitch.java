package io.stitchgraph.core.merge;

import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * What the activation of a stage changes in the stitcher's state.
 *
 * @param removedLabels every heavy or ranked label that is absorbed or gets a summary; others are ignored
 * @param addedComponents every heavy component that gets a summary, and the candidates for the ranking
 */
public record StitcherSwitch(
        LongList removedLabels, List<Component> addedComponents, long nodeCountChange, long componentCountChange) {
    /** A live component after the switch. */
    public record Component(long label, Summary summary) {}

    public static StitcherSwitch decode(ByteReader reader) {
        return new StitcherSwitch(
                new LongArrayList(reader.readList(ByteReader::readVarint)),
                reader.readList(in -> new Component(in.readVarint(), Summary.decode(in))),
                reader.readLong(),
                reader.readLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeList(removedLabels, (label, out) -> out.writeVarint(label))
                .writeList(
                        addedComponents,
                        (component, out) -> component.summary().encode(out.writeVarint(component.label())))
                .writeLong(nodeCountChange)
                .writeLong(componentCountChange);
    }
}
