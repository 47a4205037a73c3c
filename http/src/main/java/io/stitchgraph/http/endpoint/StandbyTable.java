package io.stitchgraph.http.endpoint;

import io.stitchgraph.protocol.operation.RetentionState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The standbys in the root's entries. Each has two: its reported version under its clusterId, and a <em>lease</em> under its clusterId,
 * that version and its token's name. The lease has the source's version at that report, which the standby cannot pass before its next
 * report. A retention drops the first entry once it passes the reported version, but the standby may be viable until it passes the lease
 * too. If no retention explains a missing first entry, release 0.6.0 has dropped the standby.
 *
 * @param oldestVersion this cluster's, or a lower one. It matters only if {@link #hasLeaseWithoutVersion}.
 * @param maxOldestVersion the same, but no lower than it was when entries was read
 */
record StandbyTable(Map<String, Long> entries, long oldestVersion, long maxOldestVersion) {
    /** tokenName is empty for a cluster without tokens, and for a record of release 0.6.0. */
    record Standby(String clusterId, long version, String tokenName) {}

    private record Lease(String clusterId, long reportedVersion, String tokenName, long maxVersion) {
        String getKey() {
            return clusterId + " " + reportedVersion + " " + tokenName;
        }
    }

    boolean hasLeaseWithoutVersion() {
        return listLeases().stream().anyMatch(lease -> !entries.containsKey(lease.clusterId()));
    }

    /** Returns how many other standbys have a lease with the token of standby. */
    long countOtherLeases(Standby standby) {
        return listLeases().stream()
                .filter(lease -> lease.tokenName().equals(standby.tokenName()))
                .map(Lease::clusterId)
                .filter(clusterId -> !clusterId.equals(standby.clusterId()))
                .distinct()
                .count();
    }

    List<Standby> listStandbys() {
        Map<String, Standby> standbys = new TreeMap<>();
        entries.forEach((key, version) -> {
            if (version < RetentionState.LEASE_OFFSET) {
                standbys.put(key, new Standby(key, version, ""));
            }
        });
        for (Lease lease : listLeases()) {
            if (!isExpired(lease)) {
                long version = entries.getOrDefault(lease.clusterId(), oldestVersion);
                standbys.put(lease.clusterId(), new Standby(lease.clusterId(), version, lease.tokenName()));
            }
        }
        return List.copyOf(standbys.values());
    }

    @Nullable
    Standby findStandby(String clusterId) {
        return listStandbys().stream()
                .filter(standby -> standby.clusterId().equals(clusterId))
                .findAny()
                .orElse(null);
    }

    /**
     * Returns the entries to store in order, where 0 deletes one. They also delete the expired leases.
     *
     * @param standby is dropped if its version is 0
     * @param sourceVersion a fresh version of this cluster
     */
    SequencedMap<String, Long> createChanges(Standby standby, long sourceVersion) {
        SequencedMap<String, Long> changes = new LinkedHashMap<>();
        List<Lease> leases = listLeases();
        // A standby keeps its lease until it has the next one, unless the table may lack room for both.
        leases.stream()
                .filter(lease -> isExpired(lease)
                        || (lease.clusterId().equals(standby.clusterId())
                                && entries.size() > RetentionState.MAX_STANDBY_COUNT / 2))
                .forEach(lease -> changes.put(lease.getKey(), 0L));
        if (standby.version() > 0) {
            changes.put(
                    new Lease(standby.clusterId(), standby.version(), standby.tokenName(), sourceVersion).getKey(),
                    RetentionState.LEASE_OFFSET + sourceVersion);
        }
        leases.stream()
                .filter(lease -> lease.clusterId().equals(standby.clusterId()))
                .forEach(lease -> changes.putIfAbsent(lease.getKey(), 0L));
        changes.put(standby.clusterId(), standby.version());
        return changes;
    }

    private boolean isExpired(Lease lease) {
        return !entries.containsKey(lease.clusterId())
                && (lease.maxVersion() < oldestVersion || lease.reportedVersion() >= maxOldestVersion);
    }

    private List<Lease> listLeases() {
        return entries.entrySet().stream()
                .filter(entry -> entry.getValue() >= RetentionState.LEASE_OFFSET)
                .map(entry -> {
                    String[] fields = entry.getKey().split(" ", 3);
                    return new Lease(
                            fields[0],
                            Long.parseLong(fields[1]),
                            fields[2],
                            entry.getValue() - RetentionState.LEASE_OFFSET);
                })
                .toList();
    }
}
