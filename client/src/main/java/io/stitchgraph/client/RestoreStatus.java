package io.stitchgraph.client;

import java.util.List;
import java.util.Optional;

/**
 * A restore in progress, during which the cluster refuses checks and reads.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 * @param clusterIds the clusters whose files have been begun; with more than one, the restore cannot complete
 * @param fileIds the files that are unfinished or from release 0.3.0, which a newer export may have to contain
 * @param newestVersion the version of the newest export of which a file has been loaded or ban states have been begun
 */
public record RestoreStatus(
        long id,
        String description,
        List<Long> exportVersions,
        List<String> clusterIds,
        List<Long> fileIds,
        long newestVersion) {
    /** Creates a status as a server of release 0.4.0 gives it. */
    public RestoreStatus(long id, String description, List<Long> exportVersions) {
        this(
                id,
                description,
                exportVersions,
                List.of(),
                List.of(),
                exportVersions.stream().reduce(0L, Math::max));
    }

    /** Decodes the field restore of response. */
    static Optional<RestoreStatus> decodeField(JsonObject response) {
        if (!response.hasValue("restore")) {
            return Optional.empty();
        }
        JsonObject json = response.getObject("restore");
        long id = json.getLong("id");
        String description = json.getString("description");
        List<Long> exportVersions = getNumbers(json, "exportVersions");
        return Optional.of(
                json.hasValue("fileIds")
                        ? new RestoreStatus(
                                id,
                                description,
                                exportVersions,
                                json.getValues("clusterIds", String.class),
                                getNumbers(json, "fileIds"),
                                json.getLong("newestVersion"))
                        : new RestoreStatus(id, description, exportVersions));
    }

    private static List<Long> getNumbers(JsonObject json, String name) {
        return json.getValues(name, Number.class).stream()
                .map(Number::longValue)
                .toList();
    }
}
