package io.stitchgraph.core.merge;

import io.stitchgraph.core.SummaryRotation;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.merge.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteReader;
import java.util.Comparator;
import java.util.List;

/**
 * Writes the summaries of heavy components. While one keeps changing, its summaries are <em>rotated</em>: they go to the
 * shard of the current {@link SummaryRotation period}, and the home shard has only a marker and the shard set. The first
 * stitched version of each period repeats the summary, so a read searches one period. A plain summary on the home shard
 * ends the rotation.
 */
final class HeavySummaries {
    private static final byte[] NO_SHARDS = {};

    private final StitcherState state;
    private final SummaryRotation rotation;

    /** The period in which every rotated component has a record. It only saves a search, so no checkpoint needs it. */
    private long completePeriod = -1;

    HeavySummaries(StitcherState state) {
        this.state = state;
        rotation = SummaryRotation.create(state.partitioner.getShardCount(), state.heavyThreshold);
    }

    /**
     * Records a change to a heavy component.
     *
     * @param summary its encoded {@code Summary}
     * @param needsMarker whether it was not rotated before this version, or has a new shard
     */
    void writeChange(DeltaWriter deltas, long label, byte[] summary, boolean needsMarker) {
        if (needsMarker) {
            var reader = new ByteReader(summary);
            reader.readVarint();
            reader.readVarint();
            deltas.writeRotationMarker(label, summary, reader.getPosition(), reader.getRemaining());
        }
        writeRotated(deltas, new HeavyComponent(label, summary, state.version, state.version));
    }

    /** Gives the home shard the summary of a rotated component, which the caller must replace or remove. */
    void endRotation(DeltaWriter deltas, HeavyComponent component) {
        var summary = new ByteReader(component.summary());
        deltas.writeSummary(component.label(), summary.readVarint(), summary.readVarint(), NO_SHARDS, 0, 0);
    }

    /** Repeats each rotated summary that the current period lacks, unless it has been unchanged for many periods. */
    void completePeriod(DeltaWriter deltas) {
        long period = rotation.getPeriod(state.version);
        if (period == completePeriod) {
            return;
        }
        completePeriod = period;
        List<HeavyComponent> components = state.heavyComponents.values().stream()
                .filter(component -> component.isRotated() && rotation.getPeriod(component.recordVersion()) < period)
                .sorted(Comparator.comparingLong(HeavyComponent::label))
                .toList();
        for (HeavyComponent component : components) {
            long label = component.label();
            if (period - rotation.getPeriod(component.changeVersion()) > rotation.periodLength()) {
                endRotation(deltas, component);
                state.heavyComponents.put(label, new HeavyComponent(label, component.summary()));
            } else {
                writeRotated(
                        deltas,
                        new HeavyComponent(label, component.summary(), component.changeVersion(), state.version));
            }
        }
    }

    private void writeRotated(DeltaWriter deltas, HeavyComponent component) {
        var summary = new ByteReader(component.summary());
        long label = component.label();
        deltas.writeRotatedSummary(
                rotation.getShard(label, state.version), label, summary.readVarint(), summary.readVarint());
        state.heavyComponents.put(label, component);
    }
}
