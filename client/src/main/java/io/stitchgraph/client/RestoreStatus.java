package io.stitchgraph.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A restore in progress, during which the cluster refuses checks and reads.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 * @param clusterId the cluster of the first export that named one
 */
public record RestoreStatus(
        long id,
        String description,
        List<Long> exportVersions,
        @Nullable String clusterId) {
    /** Decodes the field restore of response. */
    static Optional<RestoreStatus> decodeField(JsonObject response) {
        if (!response.hasValue("restore")) {
            return Optional.empty();
        }
        JsonObject json = response.getObject("restore");
        return Optional.of(new RestoreStatus(
                json.getLong("id"),
                json.getString("description"),
                json.getValues("exportVersions", Number.class).stream()
                        .map(Number::longValue)
                        .toList(),
                json.hasValue("clusterId") ? json.getString("clusterId") : null));
    }
}
