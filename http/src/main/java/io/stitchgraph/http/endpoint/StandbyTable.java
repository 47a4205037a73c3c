package io.stitchgraph.http.endpoint;

import io.stitchgraph.protocol.operation.RetentionState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The standbys in the root's entries. Each has two: its reported version under its clusterId, and a <em>lease</em> under its clusterId
 * and its token's name. The lease has the source's version at that report, which the standby cannot pass before its next report. A
 * retention drops the first entry once it passes the reported version, but the standby may be viable until it passes the lease too.
 *
 * @param oldestVersion matters only if {@link #hasLeaseWithoutVersion}
 */
record StandbyTable(Map<String, Long> entries, long oldestVersion) {
    /** tokenName is empty for a cluster without tokens, and for a record of release 0.6.0. */
    record Standby(String clusterId, long version, String tokenName) {}

    private record Lease(String clusterId, String tokenName, long maxVersion) {
        String getKey() {
            return clusterId + " " + tokenName;
        }
    }

    boolean hasLeaseWithoutVersion() {
        return listLeases().stream().anyMatch(lease -> !entries.containsKey(lease.clusterId()));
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
        listLeases().stream()
                .filter(lease -> isExpired(lease) || lease.clusterId().equals(standby.clusterId()))
                .forEach(lease -> changes.put(lease.getKey(), 0L));
        if (standby.version() > 0) {
            changes.put(
                    new Lease(standby.clusterId(), standby.tokenName(), sourceVersion).getKey(),
                    RetentionState.LEASE_OFFSET + sourceVersion);
        }
        changes.put(standby.clusterId(), standby.version());
        return changes;
    }

    private boolean isExpired(Lease lease) {
        return !entries.containsKey(lease.clusterId()) && lease.maxVersion() < oldestVersion;
    }

    private List<Lease> listLeases() {
        return entries.entrySet().stream()
                .filter(entry -> entry.getValue() >= RetentionState.LEASE_OFFSET)
                .map(entry -> {
                    String[] fields = entry.getKey().split(" ", 2);
                    return new Lease(fields[0], fields[1], entry.getValue() - RetentionState.LEASE_OFFSET);
                })
                .toList();
    }
}
