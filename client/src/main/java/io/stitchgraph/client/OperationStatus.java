package io.stitchgraph.client;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A bulk load, an audit or another operation that runs inside the cluster.
 *
 * @param kind such as "load" or "audit"
 * @param version the version that it made or audited; null unless it is DONE
 * @param progress null unless it is RUNNING
 * @param error why it has failed, or why its last attempt ended
 * @param counts its results by name, such as nodeCount, or an audit's mismatchCount
 * @param findings an audit's first mismatches
 * @param finishedParts the edge count of each finished part of a load, by the part's number
 * @param finishVersions the version at the first end of each finished part, which is the basedOnVersion of its unbans
 * @param digests the digest of each finished part that has one
 */
public record OperationStatus(
        String operationId,
        String kind,
        String name,
        State state,
        int attempt,
        @Nullable Long version,
        @Nullable Progress progress,
        @Nullable String error,
        Map<String, Long> counts,
        List<String> findings,
        int partCount,
        Map<Integer, Long> finishedParts,
        Map<Integer, Long> finishVersions,
        Map<Integer, Long> digests) {
    /** A FAILED operation has changed nothing. */
    public enum State {
        RUNNING,
        DONE,
        FAILED
    }

    /** percent and remainingMillis concern a load's upload while phase is "uploading", and then the current attempt. */
    public record Progress(
            String phase, int percent, @Nullable Long remainingMillis) {}

    static OperationStatus decode(JsonObject json) {
        State state = State.valueOf(json.getString("state").toUpperCase(Locale.ROOT));
        Map<String, Long> counts = new TreeMap<>();
        for (String name : json.listNames()) {
            if (!name.equals("partCount") && (name.endsWith("Count") || name.endsWith("Size"))) {
                counts.put(name, json.getLong(name));
            }
        }
        Map<Integer, Long> finishedParts = new TreeMap<>();
        Map<Integer, Long> finishVersions = new TreeMap<>();
        Map<Integer, Long> digests = new TreeMap<>();
        if (json.hasValue("finishedParts")) {
            for (JsonObject part : json.getObjects("finishedParts", object -> object)) {
                finishedParts.put(part.getInt("part"), part.getLong("edgeCount"));
                finishVersions.put(part.getInt("part"), part.hasValue("version") ? part.getLong("version") : 0);
                if (part.hasValue("digest")) {
                    digests.put(part.getInt("part"), part.getLong("digest"));
                }
            }
        }
        String errorField = state == State.FAILED ? "error" : "retryReason";
        return new OperationStatus(
                json.getString("operationId"),
                json.getString("kind"),
                json.getString("name"),
                state,
                json.getInt("attempt"),
                state == State.DONE ? json.getLong("version") : null,
                state == State.RUNNING
                        ? new Progress(
                                json.getString("phase"),
                                json.getInt("percent"),
                                json.hasValue("remainingMillis") ? json.getLong("remainingMillis") : null)
                        : null,
                json.hasValue(errorField) ? json.getString(errorField) : null,
                counts,
                json.hasValue("findings") ? json.getValues("findings", String.class) : List.of(),
                json.hasValue("partCount") ? json.getInt("partCount") : 0,
                finishedParts,
                finishVersions,
                digests);
    }
}
