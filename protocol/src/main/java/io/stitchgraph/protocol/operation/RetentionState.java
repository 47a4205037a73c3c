package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The root's replicated state about retention. Retentions start in the order of their ids.
 *
 * @param oldestVersion the first version that can be read, or 0
 * @param startVersion the version in which the last retention has started, which has a delta block on every shard
 * @param operationId that retention
 * @param lastChangeVersion the last version before startVersion that is not the start of a retention
 * @param standbyVersions the version after which each standby reads its next increment, by its clusterId. None precedes oldestVersion.
 *     An entry of at least {@link #LEASE_OFFSET} is a lease instead.
 */
public record RetentionState(
        long oldestVersion,
        long startVersion,
        long operationId,
        long lastChangeVersion,
        Map<String, Long> standbyVersions) {
    public static final RetentionState NONE = new RetentionState(0, 0, 0, 0, Map.of());

    public static final int MAX_STANDBY_COUNT = 64;

    /** Exceeds every version, so no retention drops such an entry, and no erasure of release 0.6.0 waits for it. */
    public static final long LEASE_OFFSET = 1L << 53;

    static RetentionState decode(ByteReader reader) {
        return new RetentionState(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                decodeStandbys(reader));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(oldestVersion)
                .writeVarint(startVersion)
                .writeVarint(operationId)
                .writeVarint(lastChangeVersion);
        encodeStandbys(writer);
    }

    public static Map<String, Long> decodeStandbys(ByteReader reader) {
        var versions = new TreeMap<String, Long>();
        reader.readList(in -> Map.entry(in.readString(), in.readVarint()))
                .forEach(entry -> versions.put(entry.getKey(), entry.getValue()));
        return versions;
    }

    public ByteWriter encodeStandbys(ByteWriter writer) {
        return writer.writeList(
                List.copyOf(standbyVersions.entrySet()),
                (entry, out) -> out.writeString(entry.getKey()).writeVarint(entry.getValue()));
    }

    /** Version 0, or one that cannot be read, drops the standby. Beyond the limit, the standby that is furthest behind is dropped. */
    public RetentionState withStandby(String clusterId, long version) {
        var versions = new TreeMap<>(standbyVersions);
        versions.put(clusterId, version);
        versions.values().removeIf(position -> position < Math.max(1, oldestVersion));
        if (versions.size() > MAX_STANDBY_COUNT) {
            versions.remove(Collections.min(versions.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
        return new RetentionState(oldestVersion, startVersion, operationId, lastChangeVersion, versions);
    }

    /** Returns the highest version that a standby has reported, or 0. */
    public long findNewestStandbyVersion() {
        return standbyVersions.values().stream()
                .filter(version -> version < LEASE_OFFSET)
                .reduce(0L, Math::max);
    }

    /** Returns true if record is a retention that has raised the oldest version, which cannot be undone. */
    public boolean hasStarted(OperationRecord record) {
        return record.getKind() == OperationKind.RETENTION && record.id() <= operationId;
    }

    /** Returns the state after record has started in version. */
    public RetentionState withStart(OperationRecord record, long version) {
        var versions = new TreeMap<>(standbyVersions);
        versions.values().removeIf(position -> position < record.definition().version());
        return new RetentionState(
                Math.max(oldestVersion, record.definition().version()),
                version,
                record.id(),
                version == startVersion + 1 ? lastChangeVersion : version - 1,
                versions);
    }
}
