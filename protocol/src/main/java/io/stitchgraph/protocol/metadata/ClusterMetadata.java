package io.stitchgraph.protocol.metadata;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's small, rarely changing state, which every server copies. Immutable.
 *
 * <p>A change that affects answers comes with a {@link VersionGap}. So the metadata of version V also holds for every
 * version below V + {@link VersionGap#MIN_DISTANCE}, and a gateway can tell from a version alone whether its copy is
 * recent enough.
 *
 * @param gaps the ranges of versions that cannot be read, in ascending order
 * @param unusedRanges the part of each gap whose numbers the root has never given to a version
 * @param idEpochs oldest first; empty until the first leader of release 0.4.0 or later has committed an entry
 * @param restore the restore in progress, or null
 */
public record ClusterMetadata(
        List<VersionGap> gaps,
        List<VersionGap> unusedRanges,
        List<IdEpoch> idEpochs,
        @Nullable RestoreState restore) {
    public static final ClusterMetadata EMPTY = new ClusterMetadata(List.of(), List.of(), List.of(), null);

    /** A prefix, a separator, and two numbers of up to 13 digits. */
    private static final int MAX_ID_LENGTH = 28;

    /**
     * The labels that were assigned after a point in the root's log. Their ids end with tag, so a label that a lost
     * history or another cluster has assigned too still gets an id of its own.
     *
     * @param earlierSequences for each home shard, the sequence number of the last label before this epoch
     */
    public record IdEpoch(long tag, int[] earlierSequences) {
        /** Tags have at most 10 digits in an id. */
        public static final long TAG_MASK = (1L << 51) - 1;

        static IdEpoch decode(ByteReader reader) {
            return new IdEpoch(reader.readVarint(), Labels.decodeSequences(reader));
        }

        void encode(ByteWriter writer) {
            Labels.encodeSequences(earlierSequences, writer.writeVarint(tag));
        }
    }

    public static ClusterMetadata decode(ByteReader reader) {
        return new ClusterMetadata(
                reader.readList(VersionGap::decode),
                reader.readList(VersionGap::decode),
                reader.readList(IdEpoch::decode),
                RestoreState.decodeNullable(reader));
    }

    public void encode(ByteWriter writer) {
        writer.writeList(gaps, VersionGap::encode)
                .writeList(unusedRanges, VersionGap::encode)
                .writeList(idEpochs, IdEpoch::encode);
        RestoreState.encodeNullable(restore, writer);
    }

    public ClusterMetadata withGap(VersionGap gap) {
        return new ClusterMetadata(
                Stream.concat(gaps.stream(), Stream.of(gap)).toList(), unusedRanges, idEpochs, restore);
    }

    public ClusterMetadata withUnusedRange(VersionGap range) {
        return new ClusterMetadata(
                gaps, Stream.concat(unusedRanges.stream(), Stream.of(range)).toList(), idEpochs, restore);
    }

    /** Returns true if only a lost history can have had version. */
    public boolean isUnused(long version) {
        for (int index = unusedRanges.size() - 1; index >= 0; index--) {
            if (version > unusedRanges.get(index).lastReadableVersion()) {
                return version < unusedRanges.get(index).nextVersion();
            }
        }
        return false;
    }

    /** Returns the greatest number up to version that the root has given to a version. */
    public long findLastUsed(long version) {
        return unusedRanges.stream()
                .filter(range -> range.contains(version))
                .mapToLong(VersionGap::lastReadableVersion)
                .min()
                .orElse(version);
    }

    public ClusterMetadata withIdEpoch(IdEpoch epoch) {
        return new ClusterMetadata(
                gaps,
                unusedRanges,
                Stream.concat(idEpochs.stream(), Stream.of(epoch)).toList(),
                restore);
    }

    public ClusterMetadata withRestore(@Nullable RestoreState newRestore) {
        return new ClusterMetadata(gaps, unusedRanges, idEpochs, newRestore);
    }

    /** Returns the first version after the last gap that left only the empty version 0 readable, as a restore does. */
    public long getOldestVersion() {
        return gaps.stream()
                .filter(gap -> gap.lastReadableVersion() == 0)
                .mapToLong(VersionGap::nextVersion)
                .max()
                .orElse(0);
    }

    /** Returns the last gap that contains version, or null if version can be read. */
    public @Nullable VersionGap findGap(long version) {
        for (VersionGap gap : gaps.reversed()) {
            if (gap.contains(version)) {
                return gap;
            }
        }
        return null;
    }

    /** Returns the opaque id that clients see. A label from before the first epoch keeps the id of release 0.3.0. */
    public String formatComponentId(long label) {
        byte[] text = new byte[MAX_ID_LENGTH];
        int start = text.length;
        for (int index = idEpochs.size() - 1; index >= 0 && start == text.length; index--) {
            IdEpoch epoch = idEpochs.get(index);
            if (Labels.getSequence(label) > epoch.earlierSequences()[Labels.getHomeShard(label)]) {
                start = prependDigits(text, start, epoch.tag());
                text[--start] = '-';
            }
        }
        start = prependDigits(text, start, label);
        text[--start] = 'c';
        return new String(text, start, text.length - start, StandardCharsets.ISO_8859_1);
    }

    /** Writes value in base 36 before end, and returns its start. Long.toString divides by a variable radix. */
    private static int prependDigits(byte[] text, int end, long value) {
        int start = end;
        long rest = value;
        do {
            int digit = (int) (rest % Character.MAX_RADIX);
            text[--start] = (byte) (digit < 10 ? '0' + digit : 'a' - 10 + digit);
            rest /= Character.MAX_RADIX;
        } while (rest != 0);
        return start;
    }
}
