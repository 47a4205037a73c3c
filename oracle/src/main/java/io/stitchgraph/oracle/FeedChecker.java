package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares what a consumer of the change feed has received with a replay of the history. */
final class FeedChecker {
    private static final String UNREAD_ID = "<unread>";

    private final StoredHistory history;
    private final ReferenceGraph graph;
    private final Findings findings;
    private final Set<Long> loadVersions = new HashSet<>();

    FeedChecker(StoredHistory history, ReferenceGraph graph, Findings findings) {
        this.history = history;
        this.graph = graph;
        this.findings = findings;
    }

    void addLoad(BulkLoad load) {
        if (load.state() == BulkLoad.State.DONE) {
            loadVersions.add(load.version());
        }
    }

    /**
     * Returns the expected events that event can match, the exact one first. Retention has deleted the versions before
     * oldestVersion, so their components can have ids that no answer has named.
     */
    private static Stream<FeedEvent> listMatches(FeedEvent event, long oldestVersion) {
        if (!(event instanceof FeedEvent.Flagged flagged) || event.version() > oldestVersion) {
            return Stream.of(event);
        }
        return Stream.of(flagged.previousComponentId(), UNREAD_ID)
                .flatMap(previousId -> Stream.of(flagged.componentId(), UNREAD_ID)
                        .map(id -> new FeedEvent.Flagged(event.version(), previousId, flagged.previousSize(), id)));
    }

    void checkFeed(
            long afterVersion, long resolvedVersion, long oldestVersion, List<FeedEvent> events, Object evidence) {
        for (int index = 1; index < events.size(); index++) {
            if (events.get(index).version() < events.get(index - 1).version()) {
                findings.addViolation(
                        Rule.EXACTNESS,
                        "the feed has %s after %s".formatted(events.get(index), events.get(index - 1)),
                        evidence);
            }
        }
        Map<FeedEvent, Long> missingCounts = Stream.concat(
                        replayHistory()
                                .filter(event -> !(event instanceof FeedEvent.Flagged))
                                .distinct(),
                        replayHistory().filter(FeedEvent.Flagged.class::isInstance))
                .filter(event -> event.version() > afterVersion)
                .collect(Collectors.groupingBy(event -> event, LinkedHashMap::new, Collectors.counting()));
        for (FeedEvent event : events) {
            findings.addCount("events of the feed", 1);
            FeedEvent match = listMatches(event, oldestVersion)
                    .filter(expected -> missingCounts.getOrDefault(expected, 0L) > 0)
                    .findFirst()
                    .orElse(event);
            if (missingCounts.merge(match, -1L, Long::sum) < 0) {
                findings.addViolation(
                        Rule.EXACTNESS, "the feed has the repeated or unexpected event " + event, evidence);
            }
        }
        missingCounts.keySet().stream()
                .filter(event -> event.version() <= resolvedVersion && missingCounts.getOrDefault(event, 0L) > 0)
                .forEach(event -> findings.addViolation(
                        Rule.EXACTNESS,
                        "the feed lacks %s, but has resolvedVersion=%d".formatted(event, resolvedVersion),
                        evidence));
    }

    private Stream<FeedEvent> replayHistory() {
        List<FeedEvent> events = new ArrayList<>();
        loadVersions.forEach(version -> events.add(new FeedEvent.Loaded(version)));
        for (StoredHistory.Segment segment : history.getSegments()) {
            if (!segment.removals().isEmpty()) {
                events.add(new FeedEvent.Removed(segment.startVersion()));
            }
            segment.export()
                    .banChanges
                    .forEach((key, changes) -> changes.tailMap(segment.startVersion())
                            .forEach((version, isBanned) -> events.add(new FeedEvent.Ban(version, key, isBanned))));
        }
        for (ReferenceGraph.Flag flag : graph.getFlags()) {
            if (!loadVersions.contains(flag.version())) {
                events.add(new FeedEvent.Flagged(
                        flag.version(),
                        Objects.toString(flag.part().period().observedId, UNREAD_ID),
                        flag.part().size(),
                        Objects.toString(flag.period().observedId, UNREAD_ID)));
            }
        }
        return events.stream();
    }
}
