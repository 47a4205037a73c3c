package io.stitchgraph.protocol.message;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.HistoryId;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's small, rarely changing state, which every server copies. Immutable.
 *
 * <p>A change that affects answers comes with a {@link SkipVersions}. So the ledger of version V also holds for every
 * version below V + {@link SkipVersions#MIN_DISTANCE}, and a gateway can tell from a version alone whether its copy is
 * recent enough.
 *
 * @param gaps the ranges of versions that cannot be read, in ascending order
 * @param unusedRanges the part of each gap whose numbers the root has never given to a version
 * @param idEpochs oldest first; empty until the first leader of release 0.4.0 or later has committed an entry
 * @param restore the restore in progress, or null
 */
public record RootLedger(
        List<SkipVersions> gaps,
        List<SkipVersions> unusedRanges,
        List<IdEpoch> idEpochs,
        @Nullable RestoreState restore) {
    public static final RootLedger EMPTY = new RootLedger(List.of(), List.of(), List.of(), null);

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

    public static RootLedger decode(ByteReader reader) {
        return new RootLedger(
                reader.readList(SkipVersions::decode),
                reader.readList(SkipVersions::decode),
                reader.readList(IdEpoch::decode),
                RestoreState.decodeNullable(reader));
    }

    public void encode(ByteWriter writer) {
        writer.writeList(gaps, SkipVersions::encode)
                .writeList(unusedRanges, SkipVersions::encode)
                .writeList(idEpochs, IdEpoch::encode);
        RestoreState.encodeNullable(restore, writer);
    }

    public RootLedger withGap(SkipVersions gap) {
        return new RootLedger(Stream.concat(gaps.stream(), Stream.of(gap)).toList(), unusedRanges, idEpochs, restore);
    }

    public RootLedger withUnusedRange(SkipVersions range) {
        return new RootLedger(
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
                .mapToLong(SkipVersions::lastReadableVersion)
                .min()
                .orElse(version);
    }

    public RootLedger withIdEpoch(IdEpoch epoch) {
        return new RootLedger(
                gaps,
                unusedRanges,
                Stream.concat(idEpochs.stream(), Stream.of(epoch)).toList(),
                restore);
    }

    public RootLedger withRestore(@Nullable RestoreState newRestore) {
        return new RootLedger(gaps, unusedRanges, idEpochs, newRestore);
    }

    /** Returns the first version after the last gap that left only the empty version 0 readable, as a restore does. */
    public long getOldestVersion() {
        return gaps.stream()
                .filter(gap -> gap.lastReadableVersion() == 0)
                .mapToLong(SkipVersions::nextVersion)
                .max()
                .orElse(0);
    }

    /** Returns the last gap that contains version, or null if version can be read. */
    public @Nullable SkipVersions findGap(long version) {
        for (SkipVersions gap : gaps.reversed()) {
            if (gap.contains(version)) {
                return gap;
            }
        }
        return null;
    }

    /** Returns the id of this history up to version, or null before the first epoch. */
    public @Nullable HistoryId findHistoryId(long version) {
        return idEpochs.isEmpty()
                ? null
                : new HistoryId(
                        idEpochs.getFirst().tag(),
                        gaps.stream()
                                .filter(gap -> gap.nextVersion() <= version)
                                .map(gap -> new HistoryId.Gap(gap.lastReadableVersion(), gap.nextVersion()))
                                .toList());
    }

    /** Returns the opaque id that clients see. A label from before the first epoch keeps the id of release 0.3.0. */
    public String formatComponentId(long label) {
        String number = Long.toString(label, Character.MAX_RADIX);
        for (int index = idEpochs.size() - 1; index >= 0; index--) {
            IdEpoch epoch = idEpochs.get(index);
            if (Labels.getSequence(label) > epoch.earlierSequences()[Labels.getHomeShard(label)]) {
                return "c" + number + "-" + Long.toString(epoch.tag(), Character.MAX_RADIX);
            }
        }
        return "c" + number;
    }
}
