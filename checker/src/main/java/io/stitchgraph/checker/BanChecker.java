package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Report.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that each acknowledged ban write took effect, that each ban change has a request of its own, and that a node is
 * skipped exactly if an opposite request took effect after basedOnVersion.
 */
final class BanChecker {
    private static final long UNLIMITED = Long.MAX_VALUE;

    /**
     * @param basedOnVersion UNLIMITED if the request has none
     * @param maxVersion the last version at which the write may take effect
     */
    private record BanWrite(
            Exchange exchange, boolean isBanned, long basedOnVersion, long minVersion, long maxVersion) {
        BanWrite limitVersion(long limit) {
            return new BanWrite(exchange, isBanned, basedOnVersion, minVersion, Math.min(maxVersion, limit));
        }
    }

    /** Maps a bound to the lowest of the values that were added with a greater key. */
    private static final class SuffixMinimum {
        /** Values increase strictly with keys. */
        private final TreeMap<Long, Long> values = new TreeMap<>();

        void addValue(long key, long value) {
            if (value < getMinimumAfter(key - 1)) {
                values.put(key, value);
                var earlier = values.headMap(key, false);
                while (!earlier.isEmpty() && earlier.lastEntry().getValue() >= value) {
                    earlier.pollLastEntry();
                }
            }
        }

        long getMinimumAfter(long bound) {
            var entry = values.higherEntry(bound);
            return entry == null ? UNLIMITED : entry.getValue();
        }
    }

    private static final class MinimumsByState {
        private final SuffixMinimum bans = new SuffixMinimum();
        private final SuffixMinimum unbans = new SuffixMinimum();

        SuffixMinimum getForState(boolean isBanned) {
            return isBanned ? bans : unbans;
        }
    }

    private final FinalGraph graph;
    private final VersionTimeline acknowledgedVersions;
    private final VersionTimeline observedVersions;
    private final Report report;
    /** The writes that did not skip the key. */
    private final Map<String, List<BanWrite>> writesByKey = new HashMap<>();

    private final Map<String, List<BanWrite>> skippingWritesByKey = new HashMap<>();

    BanChecker(
            FinalGraph graph, VersionTimeline acknowledgedVersions, VersionTimeline observedVersions, Report report) {
        this.graph = graph;
        this.acknowledgedVersions = acknowledgedVersions;
        this.observedVersions = observedVersions;
        this.report = report;
    }

    void checkWrite(Exchange exchange) {
        JsonNode body = exchange.request().parseBody();
        boolean isBanned = body.required("banned").asBoolean();
        long maxVersion = exchange.succeeded() ? exchange.parseVersion() : UNLIMITED;
        var write = new BanWrite(
                exchange,
                isBanned,
                body.path("basedOnVersion").asLong(UNLIMITED),
                observedVersions.getVersionBefore(exchange.startMicros()) + 1,
                maxVersion);
        List<String> keys = exchange.request().listKeys();
        Set<String> skippedKeys = exchange.succeeded() && body.has("basedOnVersion")
                ? Set.copyOf(Json.getStrings(exchange.parseResponse().required("skippedNodes")))
                : Set.of();
        if (!keys.containsAll(skippedKeys)) {
            report.addViolation(Rule.BANS, "skippedNodes has a node that the request does not name", exchange);
        }
        long startVersion = Math.min(maxVersion, acknowledgedVersions.getVersionBefore(exchange.startMicros()));
        for (String key : keys) {
            if (skippedKeys.contains(key)) {
                skippingWritesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(write);
                continue;
            }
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

    void checkChanges() {
        writesByKey.replaceAll((key, writes) -> limitSupersededWrites(key, limitFailedWrites(writes)));
        skippingWritesByKey.forEach(this::checkSkips);
        graph.banChanges.forEach(this::matchChanges);
    }

    /** Matches changes in version order, each with the eligible write that expires first, which is optimal. */
    private void matchChanges(String key, Map<Long, Boolean> changes) {
        var unmatchedWrites = new ArrayList<>(writesByKey.getOrDefault(key, List.of()));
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
    }

    /** Each skip needs an opposite request that can have taken effect between basedOnVersion and the response. */
    private void checkSkips(String key, List<BanWrite> skippingWrites) {
        var minVersions = new MinimumsByState();
        for (BanWrite write : writesByKey.getOrDefault(key, List.of())) {
            minVersions.getForState(write.isBanned()).addValue(write.maxVersion(), write.minVersion());
        }
        for (BanWrite write : skippingWrites) {
            report.addCount("skipped nodes", 1);
            if (minVersions.getForState(!write.isBanned()).getMinimumAfter(write.basedOnVersion())
                    > write.maxVersion()) {
                report.addViolation(Rule.BANS, key + " is skipped without a newer opposite request", write.exchange());
            }
        }
    }

    /** A write takes effect before every opposite request that certainly took effect after its basedOnVersion. */
    private List<BanWrite> limitSupersededWrites(String key, List<BanWrite> writes) {
        var maxVersions = new MinimumsByState();
        graph.getBanChanges(key)
                .forEach(
                        (version, isBanned) -> maxVersions.getForState(isBanned).addValue(version, version));
        for (BanWrite write : writes) {
            if (write.exchange().succeeded()) {
                maxVersions.getForState(write.isBanned()).addValue(write.minVersion(), write.maxVersion());
            }
        }
        List<BanWrite> limitedWrites = new ArrayList<>();
        for (BanWrite write : writes) {
            long oppositeVersion = maxVersions.getForState(!write.isBanned()).getMinimumAfter(write.basedOnVersion());
            if (write.exchange().succeeded() && oppositeVersion <= write.minVersion()) {
                report.addViolation(
                        Rule.BANS,
                        "%s is not skipped after an opposite request by version=%d".formatted(key, oppositeVersion),
                        write.exchange());
            }
            limitedWrites.add(write.limitVersion(oppositeVersion - 1));
        }
        return limitedWrites;
    }

    /**
     * A write that a server answered with an error must not take effect after a later acknowledged write. A write without
     * any response has no such limit, because a paused server may read it from its socket at any later time.
     */
    private static List<BanWrite> limitFailedWrites(List<BanWrite> writes) {
        var limitsByStartMicros = new SuffixMinimum();
        writes.forEach(write -> limitsByStartMicros.addValue(write.exchange().startMicros(), write.maxVersion()));
        return writes.stream()
                .map(write -> write.exchange().succeeded() || write.exchange().status() == 0
                        ? write
                        : write.limitVersion(limitsByStartMicros.getMinimumAfter(
                                write.exchange().endMicros())))
                .toList();
    }
}
