package io.stitchgraph.protocol.monitor;

import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.MonitorMessage.Probe;
import io.stitchgraph.protocol.message.SpeedVerdict;
import io.stitchgraph.protocol.message.SpeedVerdict.Cause;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this server's {@link Latencies}, and presents the root's verdicts to the operator. Owned by the event loop. */
public final class SpeedMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpeedMonitor.class);

    /** A dedicated server is avoided for a far smaller delay, which is no fault. */
    private static final long MIN_FAULT_MICROS = 10_000;

    private final ServerContext context;
    private final RoundTripProber roundTripProber;
    private final ZoneProber zoneProber;
    private final SyncMeter syncMeter;
    private Set<String> distantZones = Set.of();
    private Latencies latencies = Latencies.NONE;
    private List<SpeedVerdict> verdicts = List.of();

    SpeedMonitor(ServerContext context) {
        this.context = context;
        roundTripProber = new RoundTripProber(context);
        zoneProber = new ZoneProber(context);
        syncMeter = new SyncMeter(context.platform().stepDurations().getHistogram(TimedStep.SYNC));
    }

    /** Sets the zones whose distance is no fault. Their servers are avoided all the same. */
    public void setDistantZones(Set<String> distantZones) {
        this.distantZones = distantZones;
    }

    /** Returns, by server id, what would slow down the writes of a group that needs that server for its majority. */
    public Map<Integer, Cause> getSlowServers() {
        Map<Integer, Cause> causes = new TreeMap<>();
        verdicts.stream()
                .filter(this::isFault)
                .forEach(verdict -> causes.putIfAbsent(verdict.serverId(), verdict.cause()));
        return causes;
    }

    void handleProbe(int senderId, Probe probe) {
        roundTripProber.handleProbe(senderId, probe);
        if (probe.isReply()) {
            zoneProber.handleReply(senderId, probe);
        }
    }

    /** Called for each report. The probes run until the next call if isProbing. */
    Latencies measureLatencies(boolean isProbing) {
        roundTripProber.setEnabled(isProbing);
        zoneProber.setEnabled(isProbing);
        latencies = new Latencies(
                roundTripProber.computeRoundTripMicros(),
                zoneProber.computeRoundTripMicros(),
                syncMeter.measureSyncMicros(context.getNanoTime()));
        // Among that many servers a held message rarely meets another, so pacing would only delay reads.
        boolean hasSparseLinks = context.view().hasDedicatedRelays();
        context.messenger().setRoundTripNanos(hasSparseLinks ? 0 : 1000 * latencies.roundTripMicros());
        return latencies;
    }

    void setVerdicts(List<SpeedVerdict> newVerdicts) {
        List<Cause> previousCauses = listOwnCauses();
        verdicts = newVerdicts;
        List<Cause> causes = listOwnCauses();
        if (!causes.equals(previousCauses)) {
            LOGGER.info(
                    "This server is {}, with {}",
                    causes.isEmpty() ? "no longer avoided as slow" : "avoided as slow for the causes " + causes,
                    latencies);
        }
    }

    void addGauges(Map<String, Long> gauges) {
        gauges.put("slow", listOwnCauses().isEmpty() ? 0L : 1L);
        gauges.put("zone_slow", countOwnFaults(Cause.ZONE));
        gauges.put("disk_slow", countOwnFaults(Cause.DISK));
        gauges.put("peer_round_trip_microseconds", latencies.roundTripMicros());
        gauges.put("zone_round_trip_microseconds", latencies.zoneRoundTripMicros());
        gauges.put("sync_microseconds", latencies.syncMicros());
    }

    private List<Cause> listOwnCauses() {
        return verdicts.stream()
                .filter(verdict ->
                        verdict.serverId() == context.serverId() && verdict.state() == SpeedVerdict.State.SLOW)
                .map(SpeedVerdict::cause)
                .toList();
    }

    private long countOwnFaults(Cause cause) {
        return verdicts.stream()
                .filter(verdict ->
                        verdict.serverId() == context.serverId() && verdict.cause() == cause && isFault(verdict))
                .count();
    }

    /** A server that the policy's limits keep in service counts too, and one that is only held back does not. */
    private boolean isFault(SpeedVerdict verdict) {
        return verdict.isElevated()
                && verdict.latencyMicros() >= MIN_FAULT_MICROS
                && (verdict.state() == SpeedVerdict.State.SLOW
                        || (verdict.state() == SpeedVerdict.State.SUSPECTED
                                && verdict.ageMillis() >= SpeedPolicy.SUSPICION_MILLIS))
                && (verdict.cause() == Cause.DISK || !isDistant(verdict.serverId()));
    }

    private boolean isDistant(int serverId) {
        return context.view().getPlacement().servers().stream()
                .filter(server -> server.id() == serverId)
                .map(ServerAddress::zone)
                .anyMatch(distantZones::contains);
    }
}
