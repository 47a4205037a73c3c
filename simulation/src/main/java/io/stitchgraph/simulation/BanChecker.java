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
 *   <li>A node is skipped exactly if an opposite request took effect after basedOnVersion, even one that changed
 *       nothing.
 * </ul>
 */
final class BanChecker {
    private final String key;
    private final List<BanWrite> writes = new ArrayList<>();
    /** The acknowledged requests that skipped the node, which writes does not have. */
    private final List<BanWrite> skippingWrites = new ArrayList<>();

    private final NavigableMap<Long, Boolean> statesByVersion = new TreeMap<>();

    private BanChecker(String key) {
        this.key = key;
    }

    static void checkBans(List<BanWrite> writes, List<StoredBan> changes) {
        Map<String, BanChecker> checkers = new TreeMap<>();
        for (BanWrite write : writes) {
            List<String> keys = write.keys().stream().distinct().toList();
            checkThat(
                    keys.stream().filter(write.skippedKeys()::contains).toList().equals(write.skippedKeys()),
                    "skippedKeys is not a subsequence of the distinct keys: %s",
                    write);
            for (String key : keys) {
                BanChecker checker = checkers.computeIfAbsent(key, BanChecker::new);
                (write.skippedKeys().contains(key) ? checker.skippingWrites : checker.writes).add(write);
            }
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
            checker.skippingWrites.forEach(checker::checkSkip);
            checker.writes.stream()
                    .filter(write -> write.outcome().isAcknowledged())
                    .forEach(checker::checkEffect);
        }
    }

    /** Matches changes to requests. Taking the request with the earliest last version finds a matching if one exists. */
    private void checkCauses() {
        List<Cause> causes = new ArrayList<>();
        writes.forEach(write -> causes.add(
                new Cause(write, Math.min(computeLastVersion(write.outcome()), findOppositeVersion(write) - 1))));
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

    /** Returns a version by which an opposite request has certainly taken effect after basedOnVersion, if any. */
    private long findOppositeVersion(BanWrite write) {
        long basedOnVersion = write.basedOnVersion().orElse(Long.MAX_VALUE);
        long changeVersion = statesByVersion.tailMap(basedOnVersion, false).entrySet().stream()
                .filter(change -> change.getValue() != write.banned())
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return writes.stream()
                .filter(other -> other.banned() != write.banned() && getFirstVersion(other) > basedOnVersion)
                .mapToLong(other -> other.outcome().version())
                .reduce(changeVersion, Math::min);
    }

    /** Returns the first version at which write can have taken effect. Only for one key is the acknowledged one exact. */
    private static long getFirstVersion(BanWrite write) {
        Outcome outcome = write.outcome();
        return outcome.isAcknowledged() && write.keys().size() == 1
                ? outcome.version()
                : outcome.priorObservedVersion() + 1;
    }

    private void checkSkip(BanWrite write) {
        long basedOnVersion = write.basedOnVersion().orElse(Long.MAX_VALUE);
        boolean hasOppositeRequest = writes.stream()
                .anyMatch(other -> other.banned() != write.banned()
                        && other.outcome().version() > basedOnVersion
                        && getFirstVersion(other) < write.outcome().version());
        checkThat(hasOppositeRequest, "%s skips the node without a newer opposite request: %s", write, this);
    }

    private void checkEffect(BanWrite write) {
        Outcome outcome = write.outcome();
        checkThat(
                findOppositeVersion(write) > getFirstVersion(write),
                "%s does not skip the node after a newer opposite request: %s",
                write,
                this);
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
        writes.forEach(write -> text.append(
                "\n  banned=" + write.banned() + " basedOnVersion=" + write.basedOnVersion() + " " + write.outcome()));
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
