package io.stitchgraph.protocol.load;

import io.stitchgraph.protocol.staging.GroupTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;

/** Selects the roots of one worker that the root group must know: all heavy and required ones, and the largest others. */
final class LargestGroups {
    private static final int LIGHT_GROUP_COUNT = 10;

    private record Candidate(int row, long size) {}

    private final GroupForest forest;
    private final int heavyThreshold;
    private final List<Candidate> heavyGroups = new ArrayList<>();
    private final PriorityQueue<Candidate> lightGroups =
            new PriorityQueue<>(Comparator.comparingLong(Candidate::size).thenComparingInt(Candidate::row));

    private Set<Long> requiredLabels = Set.of();

    LargestGroups(GroupForest forest, int heavyThreshold) {
        this.forest = forest;
        this.heavyThreshold = heavyThreshold;
    }

    /** Later offers keep the groups that these labels survive, because the root may count them as heavy at any size. */
    void setRequiredLabels(List<Long> labels) {
        requiredLabels = Set.copyOf(labels);
    }

    /** Ignores a row that is no root. No row may be offered twice. */
    void offerRow(int row) {
        if (forest.isRoot(row)) {
            GroupTotals totals = forest.getTable().getTotals(row);
            boolean isRequired = totals.size >= heavyThreshold || requiredLabels.contains(totals.survivor);
            (isRequired ? heavyGroups : lightGroups).add(new Candidate(row, totals.size));
            if (lightGroups.size() > LIGHT_GROUP_COUNT) {
                lightGroups.remove();
            }
        }
    }

    /** Removes the rows that round has changed, so that they can be offered again. */
    void removeTouchedRows(MergeRound round) {
        heavyGroups.removeIf(candidate -> round.isTouched(candidate.row()));
        lightGroups.removeIf(candidate -> round.isTouched(candidate.row()));
    }

    List<GroupTotals> listGroups() {
        return Stream.concat(heavyGroups.stream(), lightGroups.stream())
                .map(candidate -> forest.getTable().getTotals(candidate.row()))
                .toList();
    }
}
