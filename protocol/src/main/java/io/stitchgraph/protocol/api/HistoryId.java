package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the history that a version belongs to. Disks that are restored continue with the same tag and with a gap to
 * a random version, so two ids show where their histories have branched. Immutable.
 *
 * @param tag the random tag of the first epoch of component ids, which a deployment on empty disks chooses again
 * @param gaps oldest first
 */
public record HistoryId(long tag, List<Gap> gaps) {
    public static final int MAX_TEXT_LENGTH = 1 << 16;

    /** The versions between lastReadableVersion and nextVersion, both excluded, are not part of the history. */
    public record Gap(long lastReadableVersion, long nextVersion) {}

    /** Returns null unless text has the form of {@link #formatText}. */
    public static @Nullable HistoryId parseText(String text) {
        String[] parts = text.split("-", -1);
        if (parts.length % 2 == 0 || !Arrays.stream(parts).allMatch(part -> part.matches("[0-9]{1,16}"))) {
            return null;
        }
        long[] numbers = Arrays.stream(parts).mapToLong(Long::parseLong).toArray();
        return new HistoryId(
                numbers[0],
                IntStream.range(0, numbers.length / 2)
                        .mapToObj(index -> new Gap(numbers[2 * index + 1], numbers[2 * index + 2]))
                        .toList());
    }

    /** Exports contain this text, so it must not change between releases. */
    public String formatText() {
        return tag
                + gaps.stream()
                        .map(gap -> "-" + gap.lastReadableVersion() + "-" + gap.nextVersion())
                        .collect(Collectors.joining());
    }

    static HistoryId decode(ByteReader reader) {
        return new HistoryId(reader.readVarint(), reader.readList(in -> new Gap(in.readVarint(), in.readVarint())));
    }

    ByteWriter encode(ByteWriter writer) {
        return writer.writeVarint(tag)
                .writeList(
                        gaps,
                        (gap, out) -> out.writeVarint(gap.lastReadableVersion()).writeVarint(gap.nextVersion()));
    }

    public boolean skipsVersion(long version) {
        return gaps.stream().anyMatch(gap -> version > gap.lastReadableVersion() && version < gap.nextVersion());
    }

    /**
     * Returns the version up to which this history equals other, which is Long.MAX_VALUE if they have not branched.
     *
     * @param includesWithheld also counts the versions that a forced recovery of other has withheld at the branch
     */
    public long findLastCommonVersion(HistoryId other, boolean includesWithheld) {
        if (tag != other.tag) {
            return 0;
        }
        return LongStream.concat(
                        streamOwnGaps(other).mapToLong(Gap::lastReadableVersion),
                        other.streamOwnGaps(this)
                                .mapToLong(gap -> includesWithheld ? gap.nextVersion() - 1 : gap.lastReadableVersion()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Returns the last version before the first gap that follows version, or Long.MAX_VALUE if none does. A version that
     * a recovery has withheld is its own epoch. The end of a restore is no such gap, because it loses no change.
     */
    public long findEpochEndVersion(long version) {
        long startVersion = gaps.stream()
                .mapToLong(Gap::nextVersion)
                .filter(nextVersion -> nextVersion <= version)
                .max()
                .orElse(0);
        return gaps.stream()
                .filter(gap -> gap.lastReadableVersion() >= startVersion)
                .mapToLong(gap -> Math.max(version, gap.lastReadableVersion()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<Gap> streamOwnGaps(HistoryId other) {
        return gaps.stream().filter(gap -> !other.gaps.contains(gap));
    }
}
