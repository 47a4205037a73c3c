package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.MonitorMessage.Probe;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures this server's speed as its round trip to a few peers. A probe waits for the same network, processor and
 * event loop as a request, and its rate does not depend on the work that this server is given. Owned by the event loop.
 */
final class RoundTripProber {
    private static final long PROBE_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long WINDOW_NANOS = 2000 * MILLISECOND;
    private static final int PEER_COUNT = 4;
    private static final int MIN_PEER_SAMPLE_COUNT = 5;

    /** A pause delays one probe, so up to two pauses a second leave the estimate unchanged. */
    private static final int IGNORED_DELAY_COUNT = 4;

    private record Sample(int peerId, long sentNanos, long roundTripNanos) {}

    /** How long after it was due a probe was sent. */
    private record SendDelay(long sentNanos, long delayNanos) {}

    private final ServerContext context;
    private final CoalescingTask task;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final ArrayDeque<SendDelay> sendDelays = new ArrayDeque<>();
    private List<Integer> peerIds = List.of();
    private int peerIndex;
    /** When the next probe is due, or null if none is scheduled. */
    private @Nullable Long dueNanos;

    RoundTripProber(ServerContext context) {
        this.context = context;
        task = new CoalescingTask(context, this::sendProbe);
    }

    /** Starts or stops the probes, and chooses their receivers from the current placement and avoided servers. */
    void setEnabled(boolean isEnabled) {
        peerIds = isEnabled ? choosePeers() : List.of();
        if (!peerIds.isEmpty() && dueNanos == null) {
            scheduleProbe();
        }
    }

    void handleProbe(int senderId, Probe probe) {
        if (!probe.isReply()) {
            context.send(senderId, new Probe(true, probe.sentNanos()));
            return;
        }
        long roundTripNanos = context.getNanoTime() - probe.sentNanos();
        // The probes of ZoneProber, of FetchLimiter and of an earlier process of this server are no samples.
        if (roundTripNanos < WINDOW_NANOS
                && sendDelays.stream().anyMatch(delay -> delay.sentNanos() == probe.sentNanos())) {
            samples.addLast(new Sample(senderId, probe.sentNanos(), roundTripNanos));
        }
    }

    /**
     * Returns the mean round trip to the faster half of the peers, because a slow peer says nothing about this server.
     * It adds the mean send delay twice: a reply follows its probe too closely to meet a stall of this server, but the
     * responses that a request waits for do. The longest delays and each peer's longest sample are left out, so that
     * occasional pauses of this server do not count.
     */
    long computeRoundTripMicros() {
        long nowNanos = context.getNanoTime();
        samples.removeIf(sample -> nowNanos - sample.sentNanos() > WINDOW_NANOS);
        sendDelays.removeIf(delay -> nowNanos - delay.sentNanos() > WINDOW_NANOS);
        long[] meanNanos = samples.stream()
                .collect(Collectors.groupingBy(Sample::peerId, Collectors.summarizingLong(Sample::roundTripNanos)))
                .values()
                .stream()
                .filter(statistics -> statistics.getCount() >= MIN_PEER_SAMPLE_COUNT)
                .mapToLong(RoundTripProber::computeTrimmedMean)
                .sorted()
                .toArray();
        if (meanNanos.length < 2) {
            return Latencies.UNKNOWN;
        }
        int fasterCount = Math.ceilDiv(meanNanos.length, 2);
        long delayNanos = (long) sendDelays.stream()
                .mapToLong(SendDelay::delayNanos)
                .sorted()
                .limit(Math.max(0, sendDelays.size() - IGNORED_DELAY_COUNT))
                .average()
                .orElse(0);
        return Math.max(
                1, (2 * delayNanos + Arrays.stream(meanNanos, 0, fasterCount).sum() / fasterCount) / 1000);
    }

    private static long computeTrimmedMean(LongSummaryStatistics statistics) {
        return (statistics.getSum() - statistics.getMax()) / (statistics.getCount() - 1);
    }

    /** The send delay counts from when the probe was due, or a server would never sample the time in which it stalls. */
    private void sendProbe() {
        long nowNanos = context.getNanoTime();
        long delayNanos = nowNanos - Objects.requireNonNull(dueNanos);
        dueNanos = null;
        if (!peerIds.isEmpty()) {
            peerIndex = (peerIndex + 1) % peerIds.size();
            context.send(peerIds.get(peerIndex), new Probe(false, nowNanos));
            sendDelays.addLast(new SendDelay(nowNanos, delayNanos));
            scheduleProbe();
        }
    }

    /** The interval is random, so that probes do not lock onto a scheduler's period. */
    private void scheduleProbe() {
        long delayNanos = PROBE_INTERVAL_NANOS / 2 + context.platform().random().nextLong(PROBE_INTERVAL_NANOS);
        dueNanos = context.getNanoTime() + delayNanos;
        task.runWithin(delayNanos);
    }

    /** Returns the next servers in id order: if possible those of this zone, and of these those that are not avoided. */
    private List<Integer> choosePeers() {
        List<ServerAddress> servers = context.view().getPlacement().servers();
        int ownIndex = servers.stream().map(ServerAddress::id).toList().indexOf(context.serverId());
        if (ownIndex < 0) {
            return List.of();
        }
        Set<Integer> downIds = context.view().getDownServerIds();
        List<ServerAddress> peers = IntStream.range(1, servers.size())
                .mapToObj(offset -> servers.get((ownIndex + offset) % servers.size()))
                .filter(server -> !downIds.contains(server.id()))
                .toList();
        String zone = servers.get(ownIndex).zone();
        peers = preferSubset(
                peers.stream().filter(server -> server.zone().equals(zone)).toList(), peers);
        Set<Integer> avoidedIds = context.view().getAvoidedIds();
        peers = preferSubset(
                peers.stream()
                        .filter(server -> !avoidedIds.contains(server.id()))
                        .toList(),
                peers);
        return peers.stream().limit(PEER_COUNT).map(ServerAddress::id).toList();
    }

    private static List<ServerAddress> preferSubset(List<ServerAddress> subset, List<ServerAddress> all) {
        return subset.size() >= 2 ? subset : all;
    }
}
