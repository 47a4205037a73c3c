package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Samples of the served times of commits, ascending in both. A version between two samples has the time of the later one.
 * Of the samples in one interval of 100 ms only the last is kept, and the intervals grow with their age. Full chunks are
 * immutable and take about three bytes a sample, so a copy is cheap. One thread at a time may use it.
 */
public final class TimeSamples {
    public static final long RESOLUTION_MILLIS = VersionTime.RESOLUTION_MILLIS;

    private static final int CHUNK_SAMPLE_COUNT = 1024;

    /** Bounds the work for one sample after a long idle time. */
    private static final int MAX_THINNED_CHUNK_COUNT = 8;

    /** The resolution of the samples from each age on. */
    private static final NavigableMap<Duration, Duration> RESOLUTIONS = new TreeMap<>(Map.of(
            Duration.ZERO,
            Duration.ofMillis(RESOLUTION_MILLIS),
            Duration.ofDays(1),
            Duration.ofSeconds(1),
            Duration.ofDays(7),
            Duration.ofMinutes(1),
            Duration.ofDays(400),
            Duration.ofHours(1)));

    /** differences has each sample's distance from the one before it. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(long resolutionMillis, int sampleCount, VersionTime last, byte[] differences) {
        static Chunk create(long resolutionMillis, List<VersionTime> samples) {
            var writer = new ByteWriter();
            var previous = new VersionTime(0, 0);
            for (VersionTime sample : samples) {
                writer.writeVarint(sample.version() - previous.version())
                        .writeVarint(sample.epochMillis() - previous.epochMillis());
                previous = sample;
            }
            return new Chunk(resolutionMillis, samples.size(), previous, writer.toByteArray());
        }

        static Chunk decode(ByteReader reader) {
            return new Chunk(
                    reader.readVarint(), reader.readVarint32(), VersionTime.decode(reader), reader.readBytes());
        }

        void encode(ByteWriter writer) {
            last.encode(writer.writeVarint(resolutionMillis).writeVarint(sampleCount));
            writer.writeBytes(differences);
        }

        List<VersionTime> listSamples() {
            List<VersionTime> samples = new ArrayList<>(sampleCount);
            var sample = new VersionTime(0, 0);
            for (var reader = new ByteReader(differences); reader.hasRemaining(); ) {
                sample = new VersionTime(
                        sample.version() + reader.readVarint(), sample.epochMillis() + reader.readVarint());
                samples.add(sample);
            }
            return samples;
        }
    }

    private final List<Chunk> chunks;

    /** The samples after the chunks. It is empty only if there is no sample at all. */
    private final List<VersionTime> tail;

    /** The chunk that was read last, with its samples. An export asks for thousands of ascending versions at once. */
    private @Nullable Chunk decodedChunk;

    private List<VersionTime> decodedSamples = List.of();

    private ClockOffsets offsets = ClockOffsets.NONE;

    public TimeSamples() {
        this(List.of(), List.of());
    }

    private TimeSamples(List<Chunk> chunks, List<VersionTime> tail) {
        this.chunks = new ArrayList<>(chunks);
        this.tail = new ArrayList<>(tail);
    }

    static TimeSamples decode(ByteReader reader) {
        return new TimeSamples(reader.readList(Chunk::decode), reader.readList(VersionTime::decode));
    }

    void encode(ByteWriter writer) {
        writer.writeList(chunks, Chunk::encode).writeList(tail, VersionTime::encode);
    }

    TimeSamples copy() {
        var copy = new TimeSamples(chunks, tail);
        copy.offsets = offsets;
        return copy;
    }

    ClockOffsets getOffsets() {
        return offsets;
    }

    void setOffsets(ClockOffsets offsets) {
        this.offsets = offsets;
    }

    /** Appends sample to samples, in place of the last one if both are in one interval of resolutionMillis on the wall clock. */
    public static void appendThinned(
            List<VersionTime> samples, VersionTime sample, long resolutionMillis, ClockOffsets offsets) {
        if (!samples.isEmpty()
                && offsets.toEpochMillis(samples.getLast().epochMillis()) / resolutionMillis
                        == offsets.toEpochMillis(sample.epochMillis()) / resolutionMillis) {
            samples.removeLast();
        }
        samples.add(sample);
    }

    public @Nullable VersionTime getFirst() {
        return tail.isEmpty() ? null : listSamples(0).getFirst();
    }

    public @Nullable VersionTime getLast() {
        return tail.isEmpty() ? null : tail.getLast();
    }

    /** Ignores a version that has a time already, and raises a time below that of the last sample to it. */
    void addSample(VersionTime sample) {
        VersionTime last = getLast();
        if (last == null) {
            tail.add(sample);
        } else if (sample.version() > last.version()) {
            long epochMillis = Math.max(sample.epochMillis(), last.epochMillis());
            appendThinned(tail, new VersionTime(sample.version(), epochMillis), RESOLUTION_MILLIS, offsets);
            if (tail.size() > CHUNK_SAMPLE_COUNT) {
                List<VersionTime> full = tail.subList(0, CHUNK_SAMPLE_COUNT);
                chunks.add(Chunk.create(RESOLUTION_MILLIS, full));
                full.clear();
                thinChunks(epochMillis);
            }
        }
    }

    /** Gives every version with a time after epochMillis that time. */
    void clampTimes(long epochMillis) {
        VersionTime last = getLast();
        if (last != null && last.epochMillis() > epochMillis) {
            int chunkIndex = countWhile(chunks, chunk -> chunk.last().epochMillis() < epochMillis);
            List<VersionTime> kept = listSamples(chunkIndex).stream()
                    .filter(sample -> sample.epochMillis() < epochMillis)
                    .toList();
            chunks.subList(chunkIndex, chunks.size()).clear();
            tail.clear();
            tail.addAll(kept);
            tail.add(new VersionTime(last.version(), epochMillis));
        }
    }

    /** Returns the last sample at or before epochMillis, or null. */
    public @Nullable VersionTime findVersion(long epochMillis) {
        return findLast(sample -> sample.epochMillis() <= epochMillis);
    }

    /** Returns the last sample of the prefix for which condition holds, or null. */
    public @Nullable VersionTime findLast(Predicate<VersionTime> condition) {
        int chunkIndex = countWhile(chunks, chunk -> condition.test(chunk.last()));
        List<VersionTime> samples = listSamples(chunkIndex);
        int count = countWhile(samples, condition);
        if (count > 0) {
            return samples.get(count - 1);
        }
        return chunkIndex == 0 ? null : chunks.get(chunkIndex - 1).last();
    }

    /** Returns the first sample at or after version, or null. */
    public @Nullable VersionTime findTime(long version) {
        List<VersionTime> samples =
                listSamples(countWhile(chunks, chunk -> chunk.last().version() < version));
        int index = countWhile(samples, sample -> sample.version() < version);
        return index < samples.size() ? samples.get(index) : null;
    }

    /** The tail follows the last chunk. */
    private List<VersionTime> listSamples(int chunkIndex) {
        if (chunkIndex >= chunks.size()) {
            return tail;
        }
        if (!chunks.get(chunkIndex).equals(decodedChunk)) {
            decodedChunk = chunks.get(chunkIndex);
            decodedSamples = decodedChunk.listSamples();
        }
        return decodedSamples;
    }

    /** A thinned chunk joins the one before it, unless that is full or coarser. */
    private void thinChunks(long nowMillis) {
        int thinnedCount = 0;
        for (int index = 0; index < chunks.size() && thinnedCount < MAX_THINNED_CHUNK_COUNT; index++) {
            Chunk chunk = chunks.get(index);
            long resolutionMillis = RESOLUTIONS
                    .floorEntry(Duration.ofMillis(nowMillis - chunk.last().epochMillis()))
                    .getValue()
                    .toMillis();
            if (resolutionMillis > chunk.resolutionMillis()) {
                thinnedCount++;
                List<VersionTime> samples = new ArrayList<>();
                if (index > 0
                        && chunks.get(index - 1).resolutionMillis() == resolutionMillis
                        && chunks.get(index - 1).sampleCount() < CHUNK_SAMPLE_COUNT) {
                    samples.addAll(chunks.remove(--index).listSamples());
                }
                chunk.listSamples().forEach(sample -> appendThinned(samples, sample, resolutionMillis, offsets));
                chunks.set(index, Chunk.create(resolutionMillis, samples));
            }
        }
    }

    /** Returns the length of the prefix of elements for which condition holds, by binary search. */
    public static <T> int countWhile(List<T> elements, Predicate<T> condition) {
        return -1 - Collections.binarySearch(elements, null, (element, _) -> condition.test(element) ? -1 : 1);
    }
}
