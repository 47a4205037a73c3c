package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the stored ban changes of each node against the requests that named it.
 *
 * <ul>
 *   <li>Each change is caused by a different request, after that request began.
 *   <li>A request has no effect after its acknowledged version. A failed one has no effect after the version of any
 *       request that began later, so a ban that timed out cannot undo an acknowledged unban.
 *   <li>An acknowledged state holds at the acknowledged version, unless a concurrent request replaced it.
 *   <li>A node is skipped exactly if an opposite request took effect after basedOnVersion, even one that changed
 *       nothing.
 *   <li>The copies of a request are one request, which has taken effect by the first version that acknowledges one.
 * </ul>
 */
final class BanChecker {
    /**
     * @param lastVersion the last version at which the write may take effect on one node
     * @param hasCopies true if several writes were merged into write
     */
    private record Request(BanWrite write, long lastVersion, boolean hasCopies, Object evidence) {
        Request limitVersion(long limit) {
            return new Request(write, Math.min(lastVersion, limit), hasCopies, evidence);
        }

        Request mergeWithCopy(Request copy) {
            Outcome first = getOutcome();
            Outcome second = copy.getOutcome();
            Outcome earliest = first.version() <= second.version() ? first : second;
            var outcome = new Outcome(
                    Math.min(first.startTime(), second.startTime()),
                    earliest.isAcknowledged() ? earliest.endTime() : Math.max(first.endTime(), second.endTime()),
                    Math.min(first.priorAcknowledgedVersion(), second.priorAcknowledgedVersion()),
                    Math.min(first.priorObservedVersion(), second.priorObservedVersion()),
                    earliest.version());
            return new Request(
                    new BanWrite(write.keys(), write.banned(), write.basedOnVersion(), List.of(), outcome),
                    outcome.version(),
                    true,
                    evidence);
        }

        Outcome getOutcome() {
            return write.outcome();
        }

        long getBasedOnVersion() {
            return write.basedOnVersion().orElse(Long.MAX_VALUE);
        }

        /** Returns the first version at which it can have taken effect. Only for one key is the acknowledged one exact. */
        long getFirstVersion() {
            Outcome outcome = write.outcome();
            long exactVersion =
                    outcome.isAcknowledged() && write.keys().size() == 1 && !write.hasBlockedKeys() && !hasCopies
                            ? outcome.version()
                            : 0;
            return Math.max(exactVersion, outcome.priorObservedVersion() + 1);
        }
    }

    private static final class MinimumsByState {
        private final SuffixMinimum bans = new SuffixMinimum();
        private final SuffixMinimum unbans = new SuffixMinimum();

        SuffixMinimum getForState(boolean isBanned) {
            return isBanned ? bans : unbans;
        }

        long getOppositeMinimumAfter(Request request, long bound) {
            return getForState(!request.write().banned()).getMinimumAfter(bound);
        }
    }

    private final StoredHistory history;
    private final Findings findings;

    /** The requests that did not skip the key. */
    private final Map<String, List<Request>> requestsByKey = new TreeMap<>();

    private final Map<String, List<Request>> skippingRequestsByKey = new TreeMap<>();

    BanChecker(StoredHistory history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    void addWrite(BanWrite write, Object evidence) {
        List<String> keys = write.keys().stream().distinct().toList();
        Set<String> skippedKeys = Set.copyOf(write.skippedKeys());
        if (!keys.stream().filter(skippedKeys::contains).toList().equals(write.skippedKeys())) {
            findings.addViolation(
                    Rule.BANS, "the skipped nodes are not a subsequence of the request's distinct nodes", evidence);
        }
        var request = new Request(write, write.outcome().version(), false, evidence);
        for (String key : keys) {
            (skippedKeys.contains(key) ? skippingRequestsByKey : requestsByKey)
                    .computeIfAbsent(key, _ -> new ArrayList<>())
                    .add(request);
        }
    }

    void checkNodes() {
        requestsByKey.replaceAll(
                (key, requests) -> limitSupersededRequests(key, limitEndedRequests(mergeCopies(requests))));
        history.getBanChanges().forEach(this::matchChanges);
        skippingRequestsByKey.forEach(this::checkSkips);
        requestsByKey.forEach(this::checkEffects);
    }

    private static List<Request> mergeCopies(List<Request> requests) {
        List<Request> merged = new ArrayList<>();
        Map<String, Request> byIdempotencyKey = new TreeMap<>();
        for (Request request : requests) {
            if (request.write().idempotencyKey().isEmpty()) {
                merged.add(request);
            } else {
                byIdempotencyKey.merge(request.write().idempotencyKey(), request, Request::mergeWithCopy);
            }
        }
        merged.addAll(byIdempotencyKey.values());
        return merged;
    }

    /** A request must not take effect after an acknowledged one that began after its end. */
    private static List<Request> limitEndedRequests(List<Request> requests) {
        var versionsByStartTime = new SuffixMinimum();
        requests.forEach(
                request -> versionsByStartTime.addValue(request.getOutcome().startTime(), request.lastVersion()));
        return requests.stream()
                .map(request -> request.limitVersion(
                        versionsByStartTime.getMinimumAfter(request.getOutcome().endTime())))
                .toList();
    }

    /** A request takes effect before every opposite request that certainly took effect after its basedOnVersion. */
    private List<Request> limitSupersededRequests(String key, List<Request> requests) {
        var lastVersions = new MinimumsByState();
        history.getBanChanges(key)
                .forEach((version, isBanned) ->
                        lastVersions.getForState(isBanned).addValue(version, version));
        for (Request request : requests) {
            lastVersions
                    .getForState(request.write().banned())
                    .addValue(request.getFirstVersion(), request.getOutcome().version());
        }
        List<Request> limitedRequests = new ArrayList<>();
        for (Request request : requests) {
            long oppositeVersion = lastVersions.getOppositeMinimumAfter(request, request.getBasedOnVersion());
            if (request.getOutcome().isAcknowledged() && oppositeVersion <= request.getFirstVersion()) {
                findings.addViolation(
                        Rule.BANS,
                        "the request does not skip the node %s after an opposite request by version=%d"
                                .formatted(key, oppositeVersion),
                        request.evidence());
            }
            limitedRequests.add(request.limitVersion(oppositeVersion - 1));
        }
        return limitedRequests;
    }

    /** Matches changes in version order, each with the eligible request that expires first, which is optimal. */
    private void matchChanges(String key, Map<Long, Boolean> changes) {
        var unmatchedRequests = new ArrayList<>(requestsByKey.getOrDefault(key, List.of()));
        unmatchedRequests.sort(Comparator.comparingLong(Request::lastVersion));
        changes.forEach((version, isBanned) -> {
            findings.addCount("ban changes", 1);
            if (isBanned == history.isBanned(key, version - 1)) {
                findings.addViolation(Rule.BANS, "the ban change at version=" + version + " changes nothing", key);
            }
            unmatchedRequests.removeIf(request -> request.lastVersion() < version);
            unmatchedRequests.stream()
                    .filter(request -> request.write().banned() == isBanned
                            && request.getOutcome().priorObservedVersion() < version)
                    .findFirst()
                    .ifPresentOrElse(
                            unmatchedRequests::remove,
                            () -> findings.addViolation(
                                    Rule.BANS,
                                    "no request explains the ban change at version=%d to banned=%b"
                                            .formatted(version, isBanned),
                                    key));
        });
    }

    /** Each skip needs an opposite request that can have taken effect between basedOnVersion and the response. */
    private void checkSkips(String key, List<Request> skippingRequests) {
        var firstVersions = new MinimumsByState();
        for (Request request : requestsByKey.getOrDefault(key, List.of())) {
            firstVersions
                    .getForState(request.write().banned())
                    .addValue(request.lastVersion(), request.getFirstVersion());
        }
        for (Request request : skippingRequests) {
            findings.addCount("skipped nodes", 1);
            if (firstVersions.getOppositeMinimumAfter(request, request.getBasedOnVersion()) >= request.lastVersion()) {
                findings.addViolation(
                        Rule.BANS, key + " is skipped without a newer opposite request", request.evidence());
            }
        }
    }

    private void checkEffects(String key, List<Request> requests) {
        var startTimesByEndTime = new MinimumsByState();
        for (Request request : requests) {
            startTimesByEndTime
                    .getForState(request.write().banned())
                    .addValue(
                            request.getOutcome().endTime(), request.getOutcome().startTime());
        }
        for (Request request : requests) {
            Outcome outcome = request.getOutcome();
            boolean isBanned = request.write().banned();
            if (!outcome.isAcknowledged() || history.isBanned(key, outcome.version()) == isBanned) {
                continue;
            }
            long startVersion = Math.min(outcome.priorAcknowledgedVersion(), outcome.version());
            boolean hasHeld = history.isBanned(key, startVersion) == isBanned
                    || history.getBanChanges(key)
                            .subMap(startVersion, outcome.version())
                            .containsValue(isBanned);
            boolean isContended =
                    startTimesByEndTime.getOppositeMinimumAfter(request, outcome.startTime() - 1) <= outcome.endTime();
            if (!hasHeld || !isContended) {
                findings.addViolation(
                        Rule.DURABILITY,
                        "the acknowledged banned=%b is not in effect for %s at version=%d"
                                .formatted(isBanned, key, outcome.version()),
                        request.evidence());
            }
        }
    }
}
