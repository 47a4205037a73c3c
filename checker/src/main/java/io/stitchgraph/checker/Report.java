package io.stitchgraph.checker;

import io.stitchgraph.oracle.Findings;
import io.stitchgraph.oracle.Rule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations that were found, and counts of what was checked. */
final class Report implements Findings {
    private static final int MAX_EXAMPLES_PER_RULE = 5;

    private final Map<Rule, Long> violationCounts = new EnumMap<>(Rule.class);
    private final List<String> examples = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> notes = new ArrayList<>();

    @Override
    public void addViolation(Rule rule, String description, Object evidence) {
        if (violationCounts.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
            examples.add("VIOLATION of %s: %s%n    %s".formatted(rule.getTitle(), description, evidence));
        }
    }

    @Override
    public void addCount(String name, long increment) {
        counts.merge(name, increment, Long::sum);
    }

    long getCount(String name) {
        return counts.getOrDefault(name, 0L);
    }

    void addNote(String line) {
        notes.add(line);
    }

    Set<Rule> getViolatedRules() {
        return violationCounts.keySet();
    }

    @Override
    public String toString() {
        var lines = new ArrayList<String>();
        counts.forEach((name, count) -> lines.add("%10d %s".formatted(count, name)));
        lines.addAll(notes);
        lines.addAll(examples);
        for (Rule rule : Rule.values()) {
            lines.add("%-40s %d violations".formatted(rule.getTitle(), violationCounts.getOrDefault(rule, 0L)));
        }
        lines.add(violationCounts.isEmpty() ? "PASSED" : "FAILED");
        return String.join(System.lineSeparator(), lines);
    }
}
