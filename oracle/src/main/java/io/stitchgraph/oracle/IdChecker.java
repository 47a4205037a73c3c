package io.stitchgraph.oracle;

import io.stitchgraph.oracle.ReferenceGraph.IdPeriod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that a component's id is the same in every answer, is inherited from a largest part, and is never used by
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
        Set<String> earlierIds = new HashSet<>();
        for (IdPeriod period : periods) {
            String id = period.observedId;
            if (id == null) {
                continue;
            }
            findings.addCount("components with an observed id", 1);
            Set<String> inheritedIds = new TreeSet<>();
            boolean mayBeNew = collectInheritedIds(period, inheritedIds);
            if (earlierIds.add(id) ? !mayBeNew : !inheritedIds.contains(id)) {
                findings.addViolation(
                        Rule.STABLE_IDS,
                        "expected componentId in " + inheritedIds + (mayBeNew ? " or a new id" : "") + ", but found "
                                + id,
                        "version=" + period.firstVersion);
            }
        }
    }

    /** Adds the observed ids that period may inherit. Returns whether it may also have an id that no answer had before. */
    private static boolean collectInheritedIds(IdPeriod period, Set<String> ids) {
        boolean mayBeNew = period.tiedPredecessors.isEmpty();
        for (IdPeriod predecessor : period.tiedPredecessors) {
            if (predecessor.observedId == null) {
                mayBeNew |= collectInheritedIds(predecessor, ids);
            } else {
                ids.add(predecessor.observedId);
            }
        }
        return mayBeNew;
    }
}
