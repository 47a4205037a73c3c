package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.simulation.History.BanWrite;
import io.stitchgraph.simulation.History.Outcome;
import io.stitchgraph.simulation.History.StoredBan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the stored ban changes of one node against the requests that named it.
 *
 * <ul>
 *   <li>Each change is caused by a different request, after that request began.
 *   <li>A request has no effect after its acknowledged version. A failed one has no effect after the version of any
 *       request that began later, so a ban that timed out cannot undo an acknowledged unban.
 *   <li>An acknowledged state holds at the acknowledged version, unless a concurrent request replaced it.
 * </ul>
 */
final class BanChecker {
    private final String key;
    private final List<BanWrite> writes = new ArrayList<>();
    private final NavigableMap<Long, Boolean> statesByVersion = new TreeMap<>();

    private BanChecker(String key) {
        this.key = key;
    }

    static void checkBans(List<BanWrite> writes, List<StoredBan> changes) {
        Map<String, BanChecker> checkers = new TreeMap<>();
        for (BanWrite write : writes) {
            write.keys().stream()
                    .distinct()
                    .forEach(key -> checkers.computeIfAbsent(key, BanChecker::new)
                            .writes
                            .add(write));
        }
        for (StoredBan change : changes) {
            BanChecker checker = checkers.computeIfAbsent(change.key(), BanChecker::new);
            checkThat(
                    checker.statesByVersion.put(change.version(), change.banned()) == null,
                    "two ban changes for one node and version: %s",
                    change);
        }
        for (BanChecker checker : checkers.values()) {
            checker.checkCauses();
            checker.writes.stream()
                    .filter(write -> write.outcome().isAcknowledged())
                    .forEach(checker::checkEffect);
        }
    }

    /** Matches changes to requests. Taking the request with the earliest last version finds a matching if one exists. */
    private void checkCauses() {
        List<Cause> causes = new ArrayList<>();
        writes.forEach(write -> causes.add(new Cause(write, computeLastVersion(write.outcome()))));
        causes.sort(Comparator.comparingLong(Cause::lastVersion));
        statesByVersion.forEach((version, banned) -> {
            checkThat(
                    banned != isBanned(version - 1), "the ban change at version=%d changes nothing: %s", version, this);
            Cause cause = causes.stream()
                    .filter(candidate -> candidate.canCause(version, banned))
                    .findFirst()
                    .orElseThrow(() -> new ViolationError(
                            "no request explains the ban change at version=" + version + ": " + this));
            causes.remove(cause);
        });
    }

    private long computeLastVersion(Outcome outcome) {
        return writes.stream()
                .map(BanWrite::outcome)
                .filter(other -> other.startNanos() > outcome.endNanos())
                .mapToLong(Outcome::version)
                .reduce(outcome.version(), Math::min);
    }

    private void checkEffect(BanWrite write) {
        Outcome outcome = write.outcome();
        if (isBanned(outcome.version()) == write.banned()) {
            return;
        }
        boolean hasHeld = isBanned(outcome.priorAcknowledgedVersion()) == write.banned()
                || statesByVersion
                        .subMap(outcome.priorAcknowledgedVersion(), outcome.version())
                        .containsValue(write.banned());
        boolean isContended = writes.stream()
                .anyMatch(other -> other.banned() != write.banned()
                        && other.outcome().startNanos() <= outcome.endNanos()
                        && other.outcome().endNanos() >= outcome.startNanos());
        checkThat(hasHeld && isContended, "acknowledged %s is not in effect: %s", write, this);
    }

    private boolean isBanned(long version) {
        Map.Entry<Long, Boolean> entry = statesByVersion.floorEntry(version);
        return entry != null && entry.getValue();
    }

    @Override
    public String toString() {
        var text = new StringBuilder("key=" + key + " changes=" + statesByVersion);
        writes.forEach(write -> text.append("\n  banned=" + write.banned() + " " + write.outcome()));
        return text.toString();
    }

    private record Cause(BanWrite write, long lastVersion) {
        boolean canCause(long version, boolean banned) {
            return write.banned() == banned
                    && version > write.outcome().priorObservedVersion()
                    && version <= lastVersion;
        }
    }
}
