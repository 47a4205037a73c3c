package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.GraphModel.Component;
import io.stitchgraph.checker.GraphModel.IdPeriod;
import io.stitchgraph.checker.Report.Rule;
import java.util.HashMap;
import java.util.List;

/** Checks that component ids are the same in every answer, unique at each version, and inherited from the largest part. */
final class IdChecker {
    private final Report report;

    IdChecker(Report report) {
        this.report = report;
    }

    void checkId(Component component, JsonNode id, Exchange exchange) {
        IdPeriod period = component.period();
        if (!id.isTextual()) {
            report.addViolation(Rule.EXACTNESS, "an existing node has componentId=" + id, exchange);
        } else if (period.observedId == null) {
            period.observedId = id.asText();
        } else if (!period.observedId.equals(id.asText())) {
            report.addViolation(
                    Rule.STABLE_IDS,
                    "componentId=%s, but another answer had %s, and the id must not change from version %d until %d"
                            .formatted(id, period.observedId, period.firstVersion, period.endVersion),
                    exchange);
        }
    }

    /** @param periods all periods, ordered by their first version */
    void checkPeriods(List<IdPeriod> periods) {
        var previousPeriods = new HashMap<String, IdPeriod>();
        for (IdPeriod period : periods) {
            String id = period.observedId;
            if (id == null) {
                continue;
            }
            report.addCount("components with an observed id", 1);
            IdPeriod previous = previousPeriods.put(id, period);
            if (previous != null && previous.endVersion > period.firstVersion) {
                report.addViolation(
                        Rule.STABLE_IDS, "two components have componentId=" + id, "version=" + period.firstVersion);
            }
            if (!canInheritId(period, id)) {
                report.addViolation(
                        Rule.STABLE_IDS,
                        "componentId=" + id + " is from none of the largest parts",
                        "version=" + period.firstVersion);
            }
        }
    }

    private static boolean canInheritId(IdPeriod period, String id) {
        return period.tiedPredecessors.isEmpty()
                || period.tiedPredecessors.stream()
                        .anyMatch(predecessor -> predecessor.observedId == null
                                ? canInheritId(predecessor, id)
                                : id.equals(predecessor.observedId));
    }
}
