package io.stitchgraph.protocol.metadata;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts the root's <em>served time</em> to the wall clock. The served time advances only while the root has a leader, so
 * each downtime and each forward step of the clocks is a <em>jump</em> of the offset between the two. Immutable.
 *
 * @param entries ascending by start. The offset is 0 before the first.
 * @param overruled the entries before the last correction, or none
 * @param undoDeadlineMillis the served time until which that correction can be undone
 */
public record ClockOffsets(List<Entry> entries, List<Entry> overruled, long undoDeadlineMillis) {
    public static final ClockOffsets NONE = new ClockOffsets(List.of(), List.of(), 0);

    /** Each change logs all entries. */
    static final int MAX_ENTRY_COUNT = 2048;

    /** From the served time startMillis on, the wall clock shows offsetMillis more. */
    public record Entry(long startMillis, long offsetMillis) {
        static Entry decode(ByteReader reader) {
            return new Entry(reader.readVarint(), reader.readLong());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(startMillis).writeLong(offsetMillis);
        }
    }

    public static ClockOffsets decode(ByteReader reader) {
        return new ClockOffsets(reader.readList(Entry::decode), reader.readList(Entry::decode), reader.readVarint());
    }

    public void encode(ByteWriter writer) {
        writer.writeList(entries, Entry::encode).writeList(overruled, Entry::encode);
        writer.writeVarint(undoDeadlineMillis);
    }

    public long toEpochMillis(long servedMillis) {
        int index = Collections.binarySearch(
                entries, new Entry(servedMillis, 0), Comparator.comparingLong(Entry::startMillis));
        return servedMillis + getOffsetMillis(index >= 0 ? index : -2 - index);
    }

    /** Returns the last served time that is not after epochMillis. */
    public long toServedMillis(long epochMillis) {
        long maxMillis = Long.MAX_VALUE;
        for (Entry entry : entries.reversed()) {
            if (epochMillis - entry.offsetMillis() >= entry.startMillis()) {
                return Math.min(maxMillis, epochMillis - entry.offsetMillis());
            }
            maxMillis = entry.startMillis() - 1;
        }
        return Math.max(0, Math.min(maxMillis, epochMillis));
    }

    /** Returns the offset of the entry at index, or 0 for index -1. */
    public long getOffsetMillis(int index) {
        return index < 0 ? 0 : entries.get(index).offsetMillis();
    }

    public long getLastOffsetMillis() {
        return getOffsetMillis(entries.size() - 1);
    }

    /** Returns these offsets with offsetMillis for every served time from startMillis on. */
    public ClockOffsets withOffset(long startMillis, long offsetMillis) {
        List<Entry> kept = new ArrayList<>(entries);
        kept.removeIf(entry -> entry.startMillis() >= startMillis);
        if (kept.size() == MAX_ENTRY_COUNT) {
            // The smallest of the older jumps moves back to the one before it, which rounds the times between them up.
            int index = IntStream.range(1, MAX_ENTRY_COUNT / 2)
                    .boxed()
                    .min(Comparator.comparingLong(
                            other -> Math.abs(getOffsetMillis(other) - getOffsetMillis(other - 1))))
                    .orElseThrow();
            long mergedMillis = Math.max(kept.remove(index).offsetMillis(), getOffsetMillis(index - 1));
            kept.set(index - 1, new Entry(kept.get(index - 1).startMillis(), mergedMillis));
        }
        kept.add(new Entry(startMillis, offsetMillis));
        return new ClockOffsets(
                List.copyOf(kept), startMillis < undoDeadlineMillis ? overruled : List.of(), undoDeadlineMillis);
    }

    /** Like {@link #withOffset}, and {@link #undoCorrection} restores the present entries. */
    public ClockOffsets withCorrection(long startMillis, long offsetMillis, long newUndoDeadlineMillis) {
        List<Entry> present = entries.isEmpty() ? List.of(new Entry(0, 0)) : entries;
        return new ClockOffsets(withOffset(startMillis, offsetMillis).entries(), present, newUndoDeadlineMillis);
    }

    /** Returns the offsets with the overruled entries, which a second call reverses, or these if that is too late at servedMillis. */
    public ClockOffsets undoCorrection(long servedMillis) {
        return overruled.isEmpty() || servedMillis >= undoDeadlineMillis
                ? this
                : new ClockOffsets(overruled, entries, undoDeadlineMillis);
    }

    /** Returns the sum of the decreases of the offset after servedMillis. Each takes back time that was logged as served. */
    public long sumDecreasesMillis(long servedMillis) {
        long sumMillis = 0;
        for (int index = entries.size() - 1; index >= 0 && entries.get(index).startMillis() > servedMillis; index--) {
            sumMillis += Math.max(0, getOffsetMillis(index - 1) - getOffsetMillis(index));
        }
        return sumMillis;
    }
}
