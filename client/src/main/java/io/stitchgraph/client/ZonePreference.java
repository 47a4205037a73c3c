package io.stitchgraph.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the client's own zone from its round trips, and marks the servers of the others as distant. It compares the medians of
 * zones, so differences between machines move no load. Owned by the monitor's thread.
 */
final class ZonePreference {
    /** A zone is distant if its round trip exceeds 1.5 times that of the nearest by this much. */
    private static final long MIN_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    /** After a refusal for overload, all zones share the calls for this long. */
    private static final long SPREAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long spreadEndNanos;

    ZonePreference(long nowNanos) {
        spreadEndNanos = nowNanos;
    }

    void markDistantEndpoints(List<Endpoint> endpoints, long nowNanos) {
        if (endpoints.stream()
                .anyMatch(endpoint ->
                        endpoint.writeWindow.isLimited(nowNanos) || endpoint.readWindow.isLimited(nowNanos))) {
            spreadEndNanos = nowNanos + SPREAD_NANOS;
        }
        Map<String, Long> roundTripsByZone = new HashMap<>();
        long nearestNanos = Long.MAX_VALUE;
        for (var zone : endpoints.stream()
                .collect(Collectors.groupingBy(endpoint -> endpoint.zone))
                .entrySet()) {
            long roundTripNanos = computeMedianNanos(zone.getValue());
            roundTripsByZone.put(zone.getKey(), roundTripNanos);
            if (roundTripNanos > 0 && hasUsableMajority(zone.getValue())) {
                nearestNanos = Math.min(nearestNanos, roundTripNanos);
            }
        }
        boolean prefersZone = nearestNanos != Long.MAX_VALUE && nowNanos - spreadEndNanos >= 0;
        for (Endpoint endpoint : endpoints) {
            endpoint.isDistant = prefersZone
                    && roundTripsByZone.getOrDefault(endpoint.zone, 0L) > nearestNanos * 3 / 2 + MIN_GAP_NANOS;
        }
    }

    /** Returns 0 until half of the endpoints are measured. */
    static long computeMedianNanos(List<Endpoint> endpoints) {
        long[] roundTripNanos = endpoints.stream()
                .mapToLong(endpoint -> endpoint.roundTripNanos)
                .toArray();
        Arrays.sort(roundTripNanos);
        return roundTripNanos[roundTripNanos.length / 2];
    }

    private static boolean hasUsableMajority(List<Endpoint> endpoints) {
        long usableCount = endpoints.stream().filter(Endpoint::isUsable).count();
        return 2 * usableCount > endpoints.size();
    }
}
