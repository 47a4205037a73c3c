package io.stitchgraph.protocol.api;

import java.util.List;

/** The result of a write. nearestBans has an element for each node of components, or none if no search was requested. */
public record CheckResult(Components components, List<NearestBan> nearestBans) {
    public boolean hasSearchTimeout() {
        for (NearestBan nearestBan : nearestBans) {
            if (nearestBan instanceof NearestBan.Failure failure && failure.code() == ErrorCode.DEADLINE_EXCEEDED) {
                return true;
            }
        }
        return false;
    }
}
