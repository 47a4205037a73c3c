package io.stitchgraph.client;

import java.util.Locale;

/**
 * Which version of another cluster, the source, a cluster is a copy of.
 *
 * @param clusterId the source, or empty
 * @param sourceVersion the source's last version that is completely stored
 * @param sourceTimeMillis sourceVersion has every write that was acknowledged before this time; 0 if that is unknown
 * @param sourceOldestVersion the source's oldest version when this cluster last followed its retention
 * @param pendingVersion the end of the increment that may be stored in part, or 0
 * @param importId that of the increment in progress, or 0
 * @param timeMillis this cluster's clock
 * @param version this cluster's own version
 */
public record ReplicationStatus(
        State state,
        String clusterId,
        long sourceVersion,
        long sourceTimeMillis,
        long sourceOldestVersion,
        long pendingVersion,
        long importId,
        long lagMillis,
        long timeMillis,
        long version) {
    /** docs/standby.md describes the states. */
    public enum State {
        NONE,
        RESTORED,
        IMPORTING,
        STANDBY,
        DIVERGED,
        PROMOTED
    }

    static ReplicationStatus decode(JsonObject json) {
        return new ReplicationStatus(
                State.valueOf(json.getString("state").toUpperCase(Locale.ROOT)),
                json.getString("clusterId"),
                json.getLong("sourceVersion"),
                json.getLong("sourceTimeMillis"),
                json.getLong("sourceOldestVersion"),
                json.getLong("pendingVersion"),
                json.getLong("importId"),
                json.getLong("lagMillis"),
                json.getLong("timeMillis"),
                json.getLong("version"));
    }

    public boolean isReadOnly() {
        return state == State.STANDBY || state == State.IMPORTING;
    }
}
