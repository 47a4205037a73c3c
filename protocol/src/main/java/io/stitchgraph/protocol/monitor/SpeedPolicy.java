package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.message.MonitorMessage.UNKNOWN_ROUND_TRIP;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.SpeedVerdict;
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
 * Decides which servers are slow, from the round trips that they report. All state is in the verdicts, which travel
 * with the summary, so a new leader of the root continues from them. journal/slow-servers.md has the measurements.
 *
 * <p>A server above its threshold is SUSPECTED, and SLOW once it has stayed above half of the threshold's margin for a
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

    /** At a limit, a server takes the place of one that is SLOW only if it is this many times slower. */
    private static final int DISPLACEMENT_FACTOR = 2;

    private final Placement placement;
    private final List<Integer> relayIds;
    private final Map<Integer, Long> roundTripMicros;
    private final Map<String, Long> zoneMicros = new HashMap<>();
    /** In a cluster with relays, those of them and of the root's replicas that host no shard. */
    private final Set<Integer> dedicatedIds = new HashSet<>();

    private final long clusterMicros;
    private final long relayMicros;

    /** roundTripMicros has the known round trips by server id, and relayIds the default relays. */
    SpeedPolicy(Placement placement, List<Integer> relayIds, Map<Integer, Long> roundTripMicros) {
        this.placement = placement;
        this.relayIds = relayIds;
        this.roundTripMicros = roundTripMicros;
        if (!relayIds.isEmpty()) {
            dedicatedIds.addAll(relayIds);
            dedicatedIds.addAll(placement.root().hosts());
            placement.shards().forEach(shard -> shard.hosts().forEach(dedicatedIds::remove));
        }
        clusterMicros = computeMedian(roundTripMicros.keySet());
        relayMicros = computeMedian(relayIds);
        placement.servers().stream()
                .collect(Collectors.groupingBy(
                        ServerAddress::zone, Collectors.mapping(ServerAddress::id, Collectors.toList())))
                .forEach((zone, serverIds) -> zoneMicros.put(zone, computeMedian(serverIds)));
    }

    /** Returns the verdicts that follow previous after elapsedMillis, in id order. */
    List<SpeedVerdict> updateVerdicts(List<SpeedVerdict> previous, long elapsedMillis) {
        Map<Integer, SpeedVerdict> agedById = new HashMap<>();
        previous.forEach(verdict -> agedById.put(verdict.serverId(), verdict.addAge(elapsedMillis)));
        List<SpeedVerdict> verdicts = new ArrayList<>();
        List<SpeedVerdict> candidates = new ArrayList<>();
        for (ServerAddress server : placement.servers()) {
            SpeedVerdict verdict = advanceVerdict(server, agedById.get(server.id()));
            if (verdict != null) {
                boolean isCandidate = verdict.state() == State.SLOW
                        || (verdict.state() == State.SUSPECTED
                                && verdict.ageMillis() >= computeSuspicionMillis(server, verdict));
                (isCandidate ? candidates : verdicts).add(verdict);
            }
        }
        candidates.sort(Comparator.comparingLong(
                verdict -> -verdict.roundTripMicros() * (verdict.state() == State.SLOW ? DISPLACEMENT_FACTOR : 1)));
        List<Integer> slowIds = new ArrayList<>();
        for (SpeedVerdict candidate : candidates) {
            if (isWithinLimits(candidate.serverId(), slowIds)) {
                slowIds.add(candidate.serverId());
                verdicts.add(candidate.state() == State.SLOW ? candidate : candidate.enterState(State.SLOW));
            } else {
                verdicts.add(candidate.state() == State.SLOW ? candidate.enterState(State.RECOVERED) : candidate);
            }
        }
        verdicts.sort(Comparator.comparingInt(SpeedVerdict::serverId));
        return verdicts;
    }

    /** Makes every transition but the one to SLOW, which depends on the other servers. */
    private @Nullable SpeedVerdict advanceVerdict(ServerAddress server, @Nullable SpeedVerdict verdict) {
        long micros = roundTripMicros.getOrDefault(server.id(), UNKNOWN_ROUND_TRIP);
        long referenceMicros = computeReferenceMicros(server);
        long excessMicros = referenceMicros == UNKNOWN_ROUND_TRIP ? 0 : micros - referenceMicros;
        long marginMicros = dedicatedIds.contains(server.id())
                ? Math.max(referenceMicros / 3, MIN_DEDICATED_MARGIN_MICROS)
                : computeMarginMicros(referenceMicros);
        if (verdict != null && verdict.state() == State.SLOW) {
            long holdMillis = MIN_HOLD_MILLIS << Math.clamp(verdict.slowCount() - 1, 0, MAX_HOLD_DOUBLINGS);
            if (excessMicros > marginMicros) {
                return verdict.withRoundTrip(micros);
            }
            return excessMicros > marginMicros / 2 || verdict.ageMillis() < holdMillis
                    ? verdict
                    : verdict.enterState(State.RECOVERED);
        }
        if (excessMicros > marginMicros) {
            return verdict != null && verdict.state() == State.SUSPECTED
                    ? verdict.withRoundTrip(micros)
                    : new SpeedVerdict(
                            server.id(), State.SUSPECTED, 0, verdict == null ? 0 : verdict.slowCount(), micros);
        }
        if (verdict != null && verdict.state() == State.SUSPECTED && excessMicros > marginMicros / 2) {
            return verdict;
        }
        if (verdict == null || verdict.slowCount() == 0) {
            return null;
        }
        if (verdict.state() == State.SUSPECTED) {
            return verdict.enterState(State.RECOVERED);
        }
        return verdict.ageMillis() < PROBATION_MILLIS ? verdict : null;
    }

    private static long computeMarginMicros(long referenceMicros) {
        return referenceMicros / 2 + MIN_MARGIN_MICROS;
    }

    private long computeSuspicionMillis(ServerAddress server, SpeedVerdict verdict) {
        long referenceMicros = computeReferenceMicros(server);
        return verdict.roundTripMicros() - referenceMicros > computeMarginMicros(referenceMicros)
                ? SUSPICION_MILLIS
                : LONG_SUSPICION_MILLIS;
    }

    /** A distant zone is compared with itself, and so are the relays and the root's replicas, which get more frames. */
    private long computeReferenceMicros(ServerAddress server) {
        boolean isBusy =
                relayIds.contains(server.id()) || placement.root().hosts().contains(server.id());
        long referenceMicros = Math.max(clusterMicros, Objects.requireNonNull(zoneMicros.get(server.zone())));
        return isBusy ? Math.max(referenceMicros, relayMicros) : referenceMicros;
    }

    /** The remaining servers of each kind must be able to take over the work. */
    private boolean isWithinLimits(int serverId, List<Integer> slowIds) {
        return slowIds.size() < placement.servers().size() / 3
                && isWithinLimit(serverId, slowIds, relayIds)
                && isWithinLimit(serverId, slowIds, placement.root().hosts());
    }

    private static boolean isWithinLimit(int serverId, List<Integer> slowIds, List<Integer> kindIds) {
        return !kindIds.contains(serverId)
                || slowIds.stream().filter(kindIds::contains).count() < Math.ceilDiv(kindIds.size(), 3);
    }

    /** Returns the lower median of the known round trips of serverIds. It is unknown unless there are two. */
    private long computeMedian(Collection<Integer> serverIds) {
        List<Long> micros = serverIds.stream()
                .map(roundTripMicros::get)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        return micros.size() < 2 ? UNKNOWN_ROUND_TRIP : micros.get((micros.size() - 1) / 2);
    }
}
