package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.message.Latencies.UNKNOWN;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.SpeedVerdict;
import io.stitchgraph.protocol.message.SpeedVerdict.Cause;
import io.stitchgraph.protocol.message.SpeedVerdict.State;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which servers are slow, from the latencies that they report. All state is in the verdicts, which travel
 * with the summary, so a new leader of the root continues from them. journal/slow-servers.md has the measurements.
 *
 * <p>Each latency is compared with a median of the others, so nothing moves when all are equally slow. A server above its
 * threshold is SUSPECTED, and SLOW once it has stayed above half of the threshold's margin for a
 * while, so one low estimate does not clear it. It is RECOVERED when it is below that half and its hold time has passed.
 * The hold time doubles with each relapse, so the work does not keep returning to a server that is slow only while it
 * has that work.
 *
 * <p>A dedicated server has a lower threshold, so the slowest third of the relays and root replicas can become spares.
 */
final class SpeedPolicy {
    static final long SUSPICION_MILLIS = 1000;
    /** For a dedicated server that exceeds only its lower threshold. */
    static final long LONG_SUSPICION_MILLIS = 5000;

    static final long MIN_HOLD_MILLIS = 10_000;
    private static final int MAX_HOLD_DOUBLINGS = 5;

    /** A relapse within this time counts as one. */
    private static final long PROBATION_MILLIS = 60_000;

    /** Under load, smaller differences arise between equal servers, and avoiding those overloads the others. */
    private static final long MIN_MARGIN_MICROS = 5000;

    /** Every write passes a relay and the root's leader, and a dedicated server has no other work that would move. */
    private static final long MIN_DEDICATED_MARGIN_MICROS = 1000;

    /** Zones of one region differ by a few milliseconds, and so do disks of one kind. */
    private static final long MIN_ZONE_OR_DISK_MARGIN_MICROS = 10_000;

    /** At a limit, a server displaces one that is SLOW only if it is this many times slower. */
    private static final int DISPLACEMENT_FACTOR = 2;

    private record VerdictKey(int serverId, Cause cause) {}

    /** latencyMicros is above the threshold if it exceeds referenceMicros by more than marginMicros. */
    private record Comparison(long latencyMicros, long referenceMicros, long marginMicros) {
        boolean exceedsMargin(int divisor) {
            return referenceMicros != UNKNOWN && latencyMicros - referenceMicros > marginMicros / divisor;
        }
    }

    private final Placement placement;
    private final List<Integer> relayIds;
    private final Map<Integer, Latencies> latencies;

    /** For each zone, the medians over its servers. */
    private final Map<String, Latencies> zoneMedians = new HashMap<>();

    /** In a cluster with relays, those of them and of the root's replicas that host no shard. */
    private final Set<Integer> dedicatedIds = new HashSet<>();

    /** The servers of a zone with half of the cluster or more, whose work the others could not take over. */
    private final Set<Integer> largeZoneIds = new HashSet<>();

    private final Latencies clusterMedians;
    private final long relayMicros;

    /** latencies has those of the ready servers by id, and relayIds the default relays. */
    SpeedPolicy(Placement placement, List<Integer> relayIds, Map<Integer, Latencies> latencies) {
        this.placement = placement;
        this.relayIds = relayIds;
        this.latencies = latencies;
        if (!relayIds.isEmpty()) {
            dedicatedIds.addAll(relayIds);
            dedicatedIds.addAll(placement.root().hosts());
            placement.shards().forEach(shard -> shard.hosts().forEach(dedicatedIds::remove));
        }
        relayMicros = computeMedian(Cause.SERVER, relayIds, 2);
        placement.servers().stream()
                .collect(Collectors.groupingBy(
                        ServerAddress::zone, Collectors.mapping(ServerAddress::id, Collectors.toList())))
                .forEach((zone, ids) -> {
                    zoneMedians.put(
                            zone,
                            new Latencies(
                                    computeMedian(Cause.SERVER, ids, 2), computeMedian(Cause.ZONE, ids, 1), UNKNOWN));
                    if (2 * ids.size() >= placement.servers().size()) {
                        largeZoneIds.addAll(ids);
                    }
                });
        clusterMedians = new Latencies(
                computeMedian(Cause.SERVER, latencies.keySet(), 2),
                Medians.computeLowerMedian(
                        zoneMedians.values().stream()
                                .map(Latencies::zoneRoundTripMicros)
                                .toList(),
                        2),
                computeMedian(Cause.DISK, latencies.keySet(), 2));
    }

    /** Returns the verdicts that follow previous after elapsedMillis, ordered by server id and cause. */
    List<SpeedVerdict> updateVerdicts(List<SpeedVerdict> previous, long elapsedMillis) {
        Map<VerdictKey, SpeedVerdict> agedVerdicts = new HashMap<>();
        previous.forEach(verdict ->
                agedVerdicts.put(new VerdictKey(verdict.serverId(), verdict.cause()), verdict.addAge(elapsedMillis)));
        List<SpeedVerdict> verdicts = new ArrayList<>();
        List<SpeedVerdict> candidates = new ArrayList<>();
        for (Cause cause : Cause.values()) {
            for (ServerAddress server : placement.servers()) {
                var key = new VerdictKey(server.id(), cause);
                Comparison comparison = compareLatency(server, cause);
                SpeedVerdict verdict = advanceVerdict(key, comparison, agedVerdicts.get(key));
                if (verdict != null) {
                    boolean isCandidate = verdict.state() == State.SLOW
                            || (verdict.state() == State.SUSPECTED
                                    && verdict.ageMillis() >= computeSuspicionMillis(verdict, comparison));
                    (isCandidate ? candidates : verdicts).add(verdict);
                }
            }
        }
        candidates.sort(Comparator.comparing(SpeedVerdict::cause)
                .thenComparingLong(verdict ->
                        -verdict.latencyMicros() * (verdict.state() == State.SLOW ? DISPLACEMENT_FACTOR : 1)));
        Set<Integer> slowIds = new HashSet<>();
        for (SpeedVerdict candidate : candidates) {
            if (isWithinLimits(candidate, slowIds)) {
                slowIds.add(candidate.serverId());
                verdicts.add(candidate.state() == State.SLOW ? candidate : candidate.enterState(State.SLOW));
            } else {
                verdicts.add(candidate.state() == State.SLOW ? candidate.enterState(State.RECOVERED) : candidate);
            }
        }
        verdicts.sort(Comparator.comparingInt(SpeedVerdict::serverId).thenComparing(SpeedVerdict::cause));
        return verdicts;
    }

    /** All servers of a zone are judged by its median, so they are avoided together. */
    private Comparison compareLatency(ServerAddress server, Cause cause) {
        Latencies zone = Objects.requireNonNull(zoneMedians.get(server.zone()));
        long ownMicros = latencies.getOrDefault(server.id(), Latencies.NONE).getMicros(cause);
        long medianMicros = clusterMedians.getMicros(cause);
        return switch (cause) {
            case ZONE ->
                new Comparison(
                        zone.zoneRoundTripMicros(), medianMicros, medianMicros / 2 + MIN_ZONE_OR_DISK_MARGIN_MICROS);
            // A slow disk yields few samples, whose estimates vary by a factor of two between equal disks.
            case DISK -> new Comparison(ownMicros, medianMicros, 2 * medianMicros + MIN_ZONE_OR_DISK_MARGIN_MICROS);
            case SERVER -> {
                // A server is compared with its own zone too. The relays and the root's replicas get more frames.
                boolean isBusy = relayIds.contains(server.id())
                        || placement.root().hosts().contains(server.id());
                long referenceMicros =
                        Math.max(Math.max(medianMicros, zone.roundTripMicros()), isBusy ? relayMicros : UNKNOWN);
                yield new Comparison(
                        ownMicros,
                        referenceMicros,
                        dedicatedIds.contains(server.id())
                                ? Math.max(referenceMicros / 3, MIN_DEDICATED_MARGIN_MICROS)
                                : computeMarginMicros(referenceMicros));
            }
        };
    }

    /** Makes every transition but the one to SLOW, which depends on the other servers. */
    private static @Nullable SpeedVerdict advanceVerdict(
            VerdictKey key, Comparison comparison, @Nullable SpeedVerdict previous) {
        boolean isAboveThreshold = comparison.exceedsMargin(1);
        boolean isElevated = comparison.exceedsMargin(2);
        if (previous == null) {
            return isAboveThreshold
                    ? new SpeedVerdict(
                            key.serverId(), key.cause(), State.SUSPECTED, 0, 0, comparison.latencyMicros(), true)
                    : null;
        }
        SpeedVerdict verdict = previous.withLatency(
                isAboveThreshold ? comparison.latencyMicros() : previous.latencyMicros(), isElevated);
        return switch (verdict.state()) {
            case SUSPECTED -> {
                if (isElevated) {
                    yield verdict;
                }
                yield verdict.slowCount() == 0 ? null : verdict.enterState(State.RECOVERED);
            }
            case SLOW -> {
                long holdMillis = MIN_HOLD_MILLIS << Math.clamp(verdict.slowCount() - 1, 0, MAX_HOLD_DOUBLINGS);
                yield isElevated || verdict.ageMillis() < holdMillis ? verdict : verdict.enterState(State.RECOVERED);
            }
            case RECOVERED -> {
                if (isAboveThreshold) {
                    yield verdict.enterState(State.SUSPECTED);
                }
                yield verdict.ageMillis() < PROBATION_MILLIS ? verdict : null;
            }
        };
    }

    private static long computeMarginMicros(long referenceMicros) {
        return referenceMicros / 2 + MIN_MARGIN_MICROS;
    }

    private static long computeSuspicionMillis(SpeedVerdict verdict, Comparison comparison) {
        return verdict.latencyMicros() - comparison.referenceMicros()
                        > computeMarginMicros(comparison.referenceMicros())
                ? SUSPICION_MILLIS
                : LONG_SUSPICION_MILLIS;
    }

    /** The remaining servers of each kind must be able to take over the work, as they do after the loss of a zone. */
    private boolean isWithinLimits(SpeedVerdict candidate, Set<Integer> slowIds) {
        int serverId = candidate.serverId();
        if (candidate.cause() == Cause.ZONE) {
            return !largeZoneIds.contains(serverId);
        }
        return slowIds.contains(serverId)
                || (slowIds.size() < placement.servers().size() / 3
                        && isWithinLimit(serverId, slowIds, relayIds)
                        && isWithinLimit(serverId, slowIds, placement.root().hosts()));
    }

    private static boolean isWithinLimit(int serverId, Set<Integer> slowIds, List<Integer> kindIds) {
        return !kindIds.contains(serverId)
                || slowIds.stream().filter(kindIds::contains).count() < Math.ceilDiv(kindIds.size(), 3);
    }

    private long computeMedian(Cause cause, Collection<Integer> serverIds, int minCount) {
        return Medians.computeLowerMedian(
                serverIds.stream()
                        .map(id -> latencies.getOrDefault(id, Latencies.NONE).getMicros(cause))
                        .toList(),
                minCount);
    }
}
