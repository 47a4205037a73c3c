package io.stitchgraph.core.merge;

import io.stitchgraph.core.Labels;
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
 * @param addedComponents every component that gets a summary and is or was heavy, and the candidates for the ranking. One
 *     that was heavy may have an empty shard set, and then keeps its own.
 * @param isComplete whether both lists have every component that changes, so that the ranking stays proven
 */
public record StitcherSwitch(
        LongList removedLabels,
        List<Component> addedComponents,
        long nodeCountChange,
        long componentCountChange,
        boolean isComplete) {
    public StitcherSwitch(
            LongList removedLabels, List<Component> addedComponents, long nodeCountChange, long componentCountChange) {
        this(removedLabels, addedComponents, nodeCountChange, componentCountChange, /* isComplete= */ false);
    }

    /** A live component after the switch. */
    public record Component(long label, Summary summary) {}

    public static StitcherSwitch decode(ByteReader reader) {
        var labels = new LongArrayList(reader.readList(ByteReader::readVarint));
        boolean isComplete = labels.rem(Labels.NONE);
        return new StitcherSwitch(
                labels,
                reader.readList(in -> new Component(in.readVarint(), Summary.decode(in))),
                reader.readLong(),
                reader.readLong(),
                isComplete);
    }

    /** The label NONE stands for isComplete, which the log entries of releases before 0.6.0 lack. */
    public void encode(ByteWriter writer) {
        var labels = new LongArrayList(removedLabels);
        if (isComplete) {
            labels.add(Labels.NONE);
        }
        writer.writeList(labels, (label, out) -> out.writeVarint(label))
                .writeList(
                        addedComponents,
                        (component, out) -> component.summary().encode(out.writeVarint(component.label())))
                .writeLong(nodeCountChange)
                .writeLong(componentCountChange);
    }
}
