package io.stitchgraph.importer.read;

import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.file.PartNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Collects the inputs of a run, and refuses those that the other inputs show to be misread. */
final class InputRelations {
    private static final Pattern CHECKSUM = Pattern.compile("(?i)[0-9a-f]{32,128}");

    private final Set<String> baseNames = new HashSet<>();
    /** The inputs whose sample has a row of a checksum and a name, by that name. */
    private final Map<String, String> inputsByListedName = new HashMap<>();

    private @Nullable String exportName;
    private boolean hasExportPart;
    private @Nullable String headerlessPartName;
    private boolean hasOtherInput;

    void addExport(String name, boolean isPart) {
        baseNames.add(PartNames.getBaseName(name));
        exportName = name;
        hasExportPart |= isPart;
    }

    /** Adds an input that is no export. */
    void addTable(String name, boolean isPart, TableSample sample) {
        baseNames.add(PartNames.getBaseName(name));
        hasOtherInput = true;
        if (sample.header() != null || sample.rows().isEmpty()) {
            return;
        }
        headerlessPartName = isPart ? name : headerlessPartName;
        for (Row row : sample.rows()) {
            if (CHECKSUM.matcher(row.getField(0)).matches()) {
                // sha256sum --binary writes an asterisk before the name.
                inputsByListedName.put(PartNames.getBaseName(StringUtils.stripStart(row.getField(1), "*")), name);
            }
        }
    }

    void checkInputs(InputOptions options) throws InputFailure {
        for (Map.Entry<String, String> entry : inputsByListedName.entrySet()) {
            if (baseNames.contains(entry.getKey())) {
                throw new InputFailure(
                        entry.getValue(),
                        "this is a list of the checksums of other inputs; pass only the data files as arguments");
            }
        }
        if (hasExportPart && headerlessPartName != null && options.hasHeader == null) {
            throw new InputFailure(
                    headerlessPartName,
                    "cannot tell whether this file, which has no header, is data or describes the export beside it; pass"
                            + " only the data files as arguments, or --no-header if it is data");
        }
        // With --allow-incomplete-export, the lines may be another program's, and the options may be meant for them.
        if (exportName != null && options.changesEdges() && (!hasOtherInput || options.allowsIncompleteExport)) {
            throw new InputFailure(
                    exportName,
                    "--type and the prefixes cannot apply to an export; omit them, or if this is no export, remove the"
                            + " field 'version'");
        }
    }
}
