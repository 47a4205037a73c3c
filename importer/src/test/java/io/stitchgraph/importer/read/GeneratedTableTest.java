package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.read.GeneratedTable.Defect;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A table gives exactly its edges and bans, or the import fails. Without a defect, it does not fail. */
@Tag("slow")
class GeneratedTableTest extends InputTestBase {
    private static final int SEED_COUNT = Integer.getInteger("stitchgraph.tableSeedCount", 150);

    @ParameterizedTest
    @EnumSource(Defect.class)
    void givesExactRecordsOrFails(Defect defect) throws IOException {
        List<String> violations = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            GeneratedTable table = new GeneratedTable(seed);
            String text = table.formatText(defect);
            String violation = findViolation(table, text, defect != Defect.NONE);
            if (violation != null) {
                violations.add("seed " + seed + ": " + violation + " for " + table.arguments + " "
                        + StringUtils.abbreviate(text, 400).replaceAll("\\R", "¶"));
            }
        }
        assertThat(violations).isEmpty();
    }

    private String findViolation(GeneratedTable table, String text, boolean mayFail) throws IOException {
        edges.clear();
        messages.getBuffer().setLength(0);
        RecordSink sink;
        try {
            sink = parseText(text, table.arguments.toArray(String[]::new));
        } catch (InputFailure e) {
            return mayFail ? null : e.getMessage();
        }
        if (sink.getBadRowCount() > 0) {
            return mayFail ? null : messages.toString();
        }
        boolean isExact = edges.stream()
                        .map(edge -> Set.copyOf(List.of(edge.source(), edge.target())))
                        .collect(Collectors.toSet())
                        .equals(table.expectedEdges)
                && Set.copyOf(sink.getBans().getBannedNodes()).equals(table.expectedBans);
        return isExact ? null : "other edges or bans without an error";
    }
}
