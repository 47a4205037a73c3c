package io.stitchgraph.oracle;

import io.stitchgraph.oracle.ReferenceGraph.IdPeriod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a component's id is the same in every answer, is inherited from a largest part of a merge or by one part of a split, and is never used by
 * another component, not even after its own has been merged away.
 */
final class IdChecker {
    private final Findings findings;

    IdChecker(Findings findings) {
        this.findings = findings;
    }

    void checkId(IdPeriod period, String id, Object evidence) {
        if (period.observedId == null) {
            period.observedId = id;
        } else if (!period.observedId.equals(id)) {
            findings.addViolation(
                    Rule.STABLE_IDS,
                    "expected componentId in [%s] from version %d until %d, as in another answer, but found %s"
                            .formatted(period.observedId, period.firstVersion, period.endVersion, id),
                    evidence);
        }
    }

    /** @param periods all periods, ordered by their first version */
    void checkPeriods(List<IdPeriod> periods) {
        Map<String, IdPeriod> lastPeriodsById = new HashMap<>();
        for (IdPeriod period : periods) {
            String id = period.observedId;
            if (id == null) {
                continue;
            }
            findings.addCount("components with an observed id", 1);
            List<IdPeriod> ancestors = new ArrayList<>();
            boolean mayBeNew = collectObservedAncestors(period, ancestors);
            IdPeriod lastPeriod = lastPeriodsById.put(id, period);
            if (lastPeriod == null ? !mayBeNew : !ancestors.contains(lastPeriod)) {
                List<String> inheritedIds = ancestors.stream()
                        .map(ancestor -> String.valueOf(ancestor.observedId))
                        .sorted()
                        .toList();
                findings.addViolation(
                        Rule.STABLE_IDS,
                        "expected componentId in %s%s, which no other component has taken, but found %s"
                                .formatted(inheritedIds, mayBeNew ? " or a new id" : "", id),
                        "version=" + period.firstVersion);
            }
        }
    }

    /** Adds the periods whose observed id period may inherit. Returns whether it may also have an id that no answer had before. */
    private static boolean collectObservedAncestors(IdPeriod period, List<IdPeriod> ancestors) {
        boolean mayBeNew = period.predecessors.isEmpty() || period.isSplitPart;
        for (IdPeriod predecessor : period.predecessors) {
            if (predecessor.observedId == null) {
                mayBeNew |= collectObservedAncestors(predecessor, ancestors);
            } else {
                ancestors.add(predecessor);
            }
        }
        return mayBeNew;
    }
}
