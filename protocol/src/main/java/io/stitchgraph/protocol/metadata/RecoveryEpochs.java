package io.stitchgraph.protocol.metadata;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one history of a cluster by the version gaps that its root has committed. Each recovery ends with a gap to a
 * random version, so two histories that continue the same disks have different recovery epochs. Immutable.
 *
 * @param gaps oldest first
 */
public record RecoveryEpochs(List<Gap> gaps) {
    public static final RecoveryEpochs INITIAL = new RecoveryEpochs(List.of());

    /** A gap, and the root's version before it. Only a lost history has the versions between that and the gap's end. */
    public record Gap(VersionGap skipped, long lastUsedVersion) {
        static Gap decode(ByteReader reader) {
            return new Gap(VersionGap.decode(reader), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            skipped.encode(writer);
            writer.writeVarint(lastUsedVersion);
        }
    }

    /** A gap of release 0.3.0 has an unused range only on a replica that replayed it from the log. Elsewhere it is empty. */
    public static RecoveryEpochs fromMetadata(ClusterMetadata metadata) {
        return new RecoveryEpochs(metadata.gaps().stream()
                .map(gap -> new Gap(gap, metadata.findLastUsed(gap.nextVersion() - 1)))
                .toList());
    }

    public static RecoveryEpochs decode(ByteReader reader) {
        return new RecoveryEpochs(reader.readList(Gap::decode));
    }

    public void encode(ByteWriter writer) {
        writer.writeList(gaps, Gap::encode);
    }

    /** Returns the version at the end of the last gap, or 0 without a gap. */
    public long getId() {
        return gaps.isEmpty() ? 0 : gaps.getLast().skipped().nextVersion();
    }

    /** Returns true if this history has the gaps of ancestor, and perhaps later ones. */
    public boolean startsWith(RecoveryEpochs ancestor) {
        return gaps.size() >= ancestor.gaps.size()
                && IntStream.range(0, ancestor.gaps.size())
                        .allMatch(index -> gaps.get(index)
                                .skipped()
                                .equals(ancestor.gaps.get(index).skipped()));
    }

    /** Returns true if only another history can have had version. */
    public boolean isUnused(long version) {
        return gaps.stream()
                .anyMatch(gap -> version > gap.lastUsedVersion()
                        && version < gap.skipped().nextVersion());
    }

    /**
     * Returns true if this history issued version during a restore, whose end has skipped it. Such a version follows
     * the random end of an earlier gap, so the exported cluster has not used its number.
     */
    public boolean isRestoreVersion(long version) {
        List<VersionGap> allGaps = gaps.stream().map(Gap::skipped).toList();
        // The end of a later restore can skip it again.
        return findGap(version) != null
                && !isUnused(version)
                && allGaps.stream()
                        .filter(endGap -> endGap.contains(version))
                        .allMatch(endGap -> allGaps.stream()
                                .anyMatch(gap -> endGap.contains(gap.nextVersion()) && gap.nextVersion() <= version));
    }

    /** Returns the last gap that contains version, or null. */
    public @Nullable VersionGap findGap(long version) {
        for (Gap gap : gaps.reversed()) {
            if (gap.skipped().contains(version)) {
                return gap.skipped();
            }
        }
        return null;
    }
}
