package io.stitchgraph.client;

import java.util.List;

/**
 * One page of the change feed, in version order. It may be empty.
 *
 * @param resolvedVersion every event up to this version is in this page or an earlier one
 * @param latestVersion a version that was fresh during the call
 * @param nextCursor continues the feed on any server; store it once the events are processed
 */
public record ChangePage(List<ChangeEvent> events, long resolvedVersion, long latestVersion, String nextCursor) {
    static ChangePage decode(JsonObject json) {
        return new ChangePage(
                json.getObjects("events", ChangePage::decodeEvent),
                json.getLong("resolvedVersion"),
                json.getLong("latestVersion"),
                json.getString("nextCursor"));
    }

    private static ChangeEvent decodeEvent(JsonObject json) {
        long version = json.getLong("version");
        String kind = json.getString("kind");
        return switch (kind) {
            case "flagged" ->
                new ChangeEvent.Flagged(
                        version,
                        json.getString("previousComponentId"),
                        json.getLong("previousSize"),
                        json.getString("componentId"));
            case "ban" -> new ChangeEvent.Ban(version, json.getString("node"), json.getBoolean("banned"));
            case "loaded" -> new ChangeEvent.Loaded(version);
            case "removed" -> new ChangeEvent.Removed(version);
            default ->
                throw new StitchgraphException(ErrorCode.INVALID_RESPONSE, "an event has the unknown kind=" + kind);
        };
    }
}
