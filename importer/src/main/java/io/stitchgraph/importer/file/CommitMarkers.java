package io.stitchgraph.importer.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOSupplier;

/**
 * The commit markers of Databricks jobs among the files of one input. A job writes _started_ID, then its part files with
 * "-tid-ID-" in their names, and then _committed_ID, which lists the files that it has added and removed. Removed and
 * uncommitted files stay in the directory until a VACUUM.
 */
final class CommitMarkers {
    private static final Pattern MARKER = Pattern.compile("_(started|committed)_(vacuum)?[0-9]+");
    private static final Pattern TRANSACTION_ID = Pattern.compile("-tid-([0-9]+)-");
    private static final Pattern COMPRESSION_EXTENSION = Pattern.compile("\\.(gz|bz2|xz|zst|lz4|sz|zz)$");

    private final List<String> dataPaths = new ArrayList<>();
    private final Set<String> markerPaths = new HashSet<>();
    private final Set<String> addedPaths = new HashSet<>();
    private final Set<String> removedPaths = new HashSet<>();

    /** Opens content only for a commit marker, and closes it. */
    void addFile(String path, IOSupplier<InputStream> content) throws IOException {
        Matcher marker = MARKER.matcher(PartNames.getBaseName(path));
        if (!marker.matches()) {
            if (!PartNames.isMetadata(path)) {
                dataPaths.add(path);
            }
            return;
        }
        markerPaths.add(path);
        if (marker.group(1).equals("committed")) {
            JsonNode commit;
            try (InputStream stream = content.get()) {
                commit = new ObjectMapper().readTree(stream);
            } catch (JsonProcessingException e) {
                throw new IOException("the commit marker " + path + " is not valid JSON", e);
            }
            String directory = PartNames.getDirectory(path);
            commit.path("added").forEach(name -> addedPaths.add(stripCompression(directory + name.asText())));
            commit.path("removed").forEach(name -> removedPaths.add(stripCompression(directory + name.asText())));
        }
    }

    /** Throws if a data file is not part of its table. */
    void checkDataFiles() throws IOException {
        for (String path : dataPaths) {
            boolean isRemoved = removedPaths.contains(stripCompression(path));
            if (isRemoved || isUncommitted(path)) {
                throw new IOException("the commit markers of Databricks show that " + path + " is "
                        + (isRemoved ? "removed from" : "not committed to")
                        + " its table; run VACUUM on the directory, or pass only the committed part files");
            }
        }
    }

    /** A part file may be compressed or decompressed after its commit. */
    private static String stripCompression(String path) {
        return COMPRESSION_EXTENSION.matcher(path).replaceFirst("");
    }

    /** A VACUUM also deletes old markers, so a file without any is committed. */
    private boolean isUncommitted(String path) {
        Matcher id = TRANSACTION_ID.matcher(PartNames.getBaseName(path));
        String directory = PartNames.getDirectory(path);
        return id.find()
                && !addedPaths.contains(stripCompression(path))
                && (markerPaths.contains(directory + "_started_" + id.group(1))
                        || markerPaths.contains(directory + "_committed_" + id.group(1)));
    }
}
