package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Report.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that each acknowledged ban write took effect, and that each ban change has a request of its own. */
final class BanChecker {
    /** @param maxVersion the last version at which the write may take effect */
    private record BanWrite(Exchange exchange, boolean isBanned, long minVersion, long maxVersion) {}

    private final FinalGraph graph;
    private final VersionTimeline acknowledgedVersions;
    private final VersionTimeline observedVersions;
    private final Report report;
    private final Map<String, List<BanWrite>> writesByKey = new HashMap<>();

    BanChecker(
            FinalGraph graph, VersionTimeline acknowledgedVersions, VersionTimeline observedVersions, Report report) {
        this.graph = graph;
        this.acknowledgedVersions = acknowledgedVersions;
        this.observedVersions = observedVersions;
        this.report = report;
    }

    void checkWrite(Exchange exchange) {
        boolean isBanned = exchange.request().parseBody().required("banned").asBoolean();
        long maxVersion = exchange.succeeded() ? exchange.parseVersion() : Long.MAX_VALUE;
        var write = new BanWrite(
                exchange, isBanned, observedVersions.getVersionBefore(exchange.startMicros()) + 1, maxVersion);
        long startVersion = Math.min(maxVersion, acknowledgedVersions.getVersionBefore(exchange.startMicros()));
        for (String key : exchange.request().listKeys()) {
            writesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(write);
            if (exchange.succeeded()
                    && graph.isBanned(key, startVersion) != isBanned
                    && !graph.getBanChanges(key)
                            .subMap(startVersion, false, maxVersion, true)
                            .containsValue(isBanned)) {
                report.addViolation(
                        Rule.DURABILITY,
                        "%s never has banned=%b in versions %d to %d"
                                .formatted(key, isBanned, startVersion, maxVersion),
                        exchange);
            }
        }
    }

    /** Matches changes in version order, each with the eligible write that expires first, which is optimal. */
    void checkChanges() {
        graph.banChanges.forEach((key, changes) -> {
            var unmatchedWrites = new ArrayList<>(limitFailedWrites(writesByKey.getOrDefault(key, List.of())));
            unmatchedWrites.sort(Comparator.comparingLong(BanWrite::maxVersion));
            changes.forEach((version, isBanned) -> {
                report.addCount("ban changes", 1);
                if (isBanned == graph.isBanned(key, version - 1)) {
                    report.addViolation(
                            Rule.BANS, "the export has a ban change that changes nothing at version=" + version, key);
                }
                unmatchedWrites.removeIf(write -> write.maxVersion() < version);
                unmatchedWrites.stream()
                        .filter(write -> write.isBanned() == isBanned && write.minVersion() <= version)
                        .findFirst()
                        .ifPresentOrElse(
                                unmatchedWrites::remove,
                                () -> report.addViolation(
                                        Rule.BANS,
                                        "no request accounts for banned=%b at version=%d".formatted(isBanned, version),
                                        key));
            });
        });
    }

    /**
     * A write that a server answered with an error must not take effect after a later acknowledged write. A write without
     * any response has no such limit, because a paused server may read it from its socket at any later time.
     */
    private static List<BanWrite> limitFailedWrites(List<BanWrite> writes) {
        // For each start time, the lowest maxVersion of the writes that began then or later.
        var limitsByStartMicros = new TreeMap<Long, Long>();
        writes.forEach(
                write -> limitsByStartMicros.merge(write.exchange().startMicros(), write.maxVersion(), Math::min));
        long limit = Long.MAX_VALUE;
        for (var entry : limitsByStartMicros.descendingMap().entrySet()) {
            limit = Math.min(limit, entry.getValue());
            entry.setValue(limit);
        }
        return writes.stream()
                .map(write -> {
                    if (write.exchange().succeeded() || write.exchange().status() == 0) {
                        return write;
                    }
                    var later = limitsByStartMicros.higherEntry(write.exchange().endMicros());
                    long maxVersion = later == null ? Long.MAX_VALUE : later.getValue();
                    return new BanWrite(write.exchange(), write.isBanned(), write.minVersion(), maxVersion);
                })
                .toList();
    }
}
