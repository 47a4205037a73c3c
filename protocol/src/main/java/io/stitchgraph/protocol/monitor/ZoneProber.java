package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MonitorMessage.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures the round trip from this server to one server in each of a few other zones. Owned by the event loop. */
final class ZoneProber {
    private static final long PROBE_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long WINDOW_NANOS = 2000 * MILLISECOND;
    private static final int MAX_ZONE_COUNT = 4;

    /** The median of this many servers judges a zone, so its further servers send no probes. */
    private static final int MAX_PROBER_COUNT = 5;

    /** The median of this many samples follows a change within 0.3 s among three zones, and ignores two outliers. */
    private static final int SAMPLE_COUNT = 5;

    private record Sample(String zone, long sentNanos, long roundTripMicros) {}

    private record SentProbe(ServerAddress peer, long sentNanos) {}

    private final ServerContext context;
    private final CoalescingTask task;
    private final ArrayDeque<SentProbe> sentProbes = new ArrayDeque<>();
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private List<ServerAddress> peers = List.of();
    private int peerIndex;

    ZoneProber(ServerContext context) {
        this.context = context;
        task = new CoalescingTask(context, this::sendProbe);
    }

    /** Starts or stops the probes, and chooses their receivers from the current placement. */
    void setEnabled(boolean isEnabled) {
        peers = isEnabled ? choosePeers() : List.of();
        if (!peers.isEmpty()) {
            task.runWithin(PROBE_INTERVAL_NANOS);
        }
    }

    void handleReply(int senderId, Probe reply) {
        for (SentProbe probe : sentProbes) {
            if (probe.sentNanos() == reply.sentNanos() && probe.peer().id() == senderId) {
                long roundTripMicros = Math.max(1, (context.getNanoTime() - reply.sentNanos()) / 1000);
                samples.addFirst(new Sample(probe.peer().zone(), reply.sentNanos(), roundTripMicros));
            }
        }
    }

    /**
     * Returns the round trip within which this zone and the answering ones are a majority. So a slow zone sees its own
     * delay, and the other zones do not. It needs two other zones, because one link does not show which end is slow.
     */
    long computeRoundTripMicros() {
        long nowNanos = context.getNanoTime();
        samples.removeIf(sample -> nowNanos - sample.sentNanos() > WINDOW_NANOS);
        sentProbes.removeIf(probe -> nowNanos - probe.sentNanos() > WINDOW_NANOS);
        List<Long> zoneMicros = samples.stream()
                .collect(Collectors.groupingBy(
                        Sample::zone, Collectors.mapping(Sample::roundTripMicros, Collectors.toList())))
                .values()
                .stream()
                .filter(micros -> micros.size() >= SAMPLE_COUNT)
                .map(micros -> Medians.computeLowerMedian(micros.subList(0, SAMPLE_COUNT), SAMPLE_COUNT))
                .toList();
        return Medians.computeLowerMedian(zoneMicros, 2);
    }

    private void sendProbe() {
        if (!peers.isEmpty()) {
            peerIndex = (peerIndex + 1) % peers.size();
            var probe = new SentProbe(peers.get(peerIndex), context.getNanoTime());
            sentProbes.addLast(probe);
            context.send(probe.peer().id(), new Probe(false, probe.sentNanos()));
            task.runWithin(PROBE_INTERVAL_NANOS);
        }
    }

    /** In each of the next zones, takes the server of this one's rank, so that one slow server misleads few others. */
    private List<ServerAddress> choosePeers() {
        Map<String, List<ServerAddress>> serversByZone = context.view().getPlacement().servers().stream()
                .filter(server -> server.id() == context.serverId()
                        || !context.view().getUnreadyIds().contains(server.id()))
                .collect(Collectors.groupingBy(ServerAddress::zone, TreeMap::new, Collectors.toList()));
        List<List<ServerAddress>> zones = new ArrayList<>(serversByZone.values());
        for (int zoneIndex = 0; zones.size() > 2 && zoneIndex < zones.size(); zoneIndex++) {
            int rank = zones.get(zoneIndex).stream()
                    .map(ServerAddress::id)
                    .toList()
                    .indexOf(context.serverId());
            if (rank >= 0 && rank < MAX_PROBER_COUNT) {
                Collections.rotate(zones, -zoneIndex);
                return zones.stream()
                        .skip(1)
                        .limit(MAX_ZONE_COUNT)
                        .map(servers -> servers.get(rank % servers.size()))
                        .toList();
            }
        }
        return List.of();
    }
}
