package io.stitchgraph.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A restore in progress, during which the cluster refuses checks and reads.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 * @param clusterIds the clusters whose files have been begun; with more than one, the restore cannot complete
 * @param fileIds the files that are unfinished or from release 0.3.0, which a newer export may have to contain
 */
public record RestoreStatus(
        long id,
        String description,
        List<Long> exportVersions,
        List<String> clusterIds,
        List<Long> fileIds,
        List<BanWrite> banWrites) {
    /**
     * The ban states that one run has written from one version of an export.
     *
     * @param exact false if their input may have lacked ban changes
     * @param startVersion the cluster's version before the first of them
     * @param runId the run that may still write some, or null if endVersion is known
     * @param endVersion the cluster's version after the last of them
     */
    public record BanWrite(
            long exportVersion,
            boolean exact,
            long startVersion,
            @Nullable Long runId,
            @Nullable Long endVersion) {
        static BanWrite decode(JsonObject json) {
            return new BanWrite(
                    json.getLong("exportVersion"),
                    json.getBoolean("exact"),
                    json.getLong("startVersion"),
                    json.hasValue("runId") ? json.getLong("runId") : null,
                    json.hasValue("endVersion") ? json.getLong("endVersion") : null);
        }
    }

    /** Creates a status as a server of release 0.4.0 gives it. */
    public RestoreStatus(long id, String description, List<Long> exportVersions) {
        this(id, description, exportVersions, List.of(), List.of(), List.of());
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
                json.hasValue("banWrites")
                        ? new RestoreStatus(
                                id,
                                description,
                                exportVersions,
                                json.getValues("clusterIds", String.class),
                                getNumbers(json, "fileIds"),
                                json.getObjects("banWrites", BanWrite::decode))
                        : new RestoreStatus(id, description, exportVersions));
    }

    private static List<Long> getNumbers(JsonObject json, String name) {
        return json.getValues(name, Number.class).stream()
                .map(Number::longValue)
                .toList();
    }
}
