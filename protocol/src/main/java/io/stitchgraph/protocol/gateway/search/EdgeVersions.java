package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions.Confirmation;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.storage.edge.ReadPriority;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the version of a stale search: the newest confirmed one whose edges are shipped, so that no shard has to wait.
 * Its confirmation dates it. Owned by the event loop.
 */
final class EdgeVersions {
    /** While there are stale searches, the confirmations are at most this far apart. */
    private static final long CONFIRMATION_INTERVAL_NANOS = 20 * MILLISECOND;

    /** A replica can read a version once it has logged the cut that came with the root's minimum, which takes a commit. */
    private static final long LOGGING_NANOS = 20 * MILLISECOND;

    private static final int MAX_CONFIRMATIONS = 256;

    /** The rest of maxLagMillis is left for the search. */
    private static final int MAX_INITIAL_LAG_PERCENT = 80;

    /** From this lag, a version with at most REQUESTED_LAG_PERCENT is requested, so that it is shipped before searches need it. */
    private static final int REQUESTING_LAG_PERCENT = 65;

    private static final int REQUESTED_LAG_PERCENT = 40;

    private record Shipped(Confirmation confirmation, long shippedNanos) {}

    private final ServerContext context;
    private final Services gateway;
    // Both oldest first.
    private final ArrayDeque<Confirmation> unshipped = new ArrayDeque<>();
    private final ArrayDeque<Shipped> shipped = new ArrayDeque<>();
    private @Nullable Confirmation lastConfirmation;
    private long shippedVersion;
    private long maxVersion = Long.MAX_VALUE;
    /** The newest removal in any update, which may follow the version of a search. */
    private long lastRemovalVersion;

    /** lastRemovalVersion, with the date of the last confirmation up to it. */
    private @Nullable Confirmation removalConfirmation;

    private long requestNanos;
    private boolean isRequestingShipping;

    EdgeVersions(Services gateway) {
        this.gateway = gateway;
        context = gateway.context();
        requestNanos = context.getNanoTime() - CONFIRMATION_INTERVAL_NANOS;
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        shippedVersion = update.shipping().computeLowestVersion();
        updateConfirmations();
        long removalVersion = update.shipping().markers().lastRemovalVersion();
        if (removalVersion > lastRemovalVersion) {
            lastRemovalVersion = removalVersion;
            removalConfirmation = Stream.concat(shipped.stream().map(Shipped::confirmation), unshipped.stream())
                    .filter(confirmation -> confirmation.version() <= removalVersion)
                    .reduce((_, later) -> later)
                    .map(confirmation -> new Confirmation(removalVersion, confirmation.sentNanos()))
                    .orElse(null);
        }
    }

    /** From now on a confirmation counts as shipped only up to version. */
    void setMaxVersion(long version) {
        maxVersion = version;
        updateConfirmations();
    }

    boolean isShipped(long version) {
        return version <= shippedVersion;
    }

    /** Returns null if the search must be fresh, because no shipped version is recent enough. */
    @Nullable
    Confirmation selectVersion(ReadMode mode) {
        return selectVersion(mode, 0);
    }

    /**
     * The search of a check would have to be repeated if a removal lay between its version and the write's.
     * Until a later confirmation is shipped, this returns the removal's own version, which needs at most one round for all searches.
     */
    @Nullable
    Confirmation selectVersionSinceRemoval(ReadMode mode) {
        Confirmation confirmation = selectVersion(mode, lastRemovalVersion);
        return confirmation == null
                        && removalConfirmation != null
                        && isRecent(removalConfirmation, mode, MAX_INITIAL_LAG_PERCENT)
                ? removalConfirmation
                : confirmation;
    }

    private @Nullable Confirmation selectVersion(ReadMode mode, long minVersion) {
        if (!(mode instanceof ReadMode.Stale)) {
            return null;
        }
        long nowNanos = context.getNanoTime();
        if (nowNanos - requestNanos >= CONFIRMATION_INTERVAL_NANOS) {
            requestNanos = nowNanos;
            gateway.readVersions().confirmVersion(_ -> {});
        }
        updateConfirmations();
        for (Shipped candidate : shipped) {
            Confirmation confirmation = candidate.confirmation();
            if (confirmation.version() >= minVersion && isRecent(confirmation, mode, MAX_INITIAL_LAG_PERCENT)) {
                if (!isRequestingShipping
                        && !isRecent(shipped.getLast().confirmation(), mode, REQUESTING_LAG_PERCENT)) {
                    requestShipping(mode);
                }
                return confirmation;
            }
        }
        return null;
    }

    /** A read of no nodes makes a replica request its version. */
    private void requestShipping(ReadMode mode) {
        unshipped.stream()
                .filter(confirmation -> isRecent(confirmation, mode, REQUESTED_LAG_PERCENT))
                .findFirst()
                .ifPresent(confirmation -> {
                    isRequestingShipping = true;
                    gateway.dispatcher()
                            .callGroup(
                                    context.serverId() % context.settings().shardCount(),
                                    new NeighborhoodRequest(
                                            confirmation.version(), ReadPriority.URGENT, false, Bytes.EMPTY),
                                    () -> false,
                                    _ -> isRequestingShipping = false);
                });
    }

    /** Returns whether the age of confirmation is below lagPercent of the lag that mode allows. */
    private boolean isRecent(Confirmation confirmation, ReadMode mode, int lagPercent) {
        return mode instanceof ReadMode.Stale(long maxLagMillis)
                && context.getNanoTime() - confirmation.sentNanos() < maxLagMillis * MILLISECOND * lagPercent / 100;
    }

    /** Returns the stamp of a result at confirmation's version that is complete now, or null if it is too old for mode. */
    @Nullable
    ReadStamp createStamp(Confirmation confirmation, ReadMode mode) {
        long lagMillis = Math.max(1, Math.ceilDiv(context.getNanoTime() - confirmation.sentNanos(), MILLISECOND));
        return mode instanceof ReadMode.Stale(long maxLagMillis) && lagMillis <= maxLagMillis
                ? new ReadStamp(confirmation.version(), lagMillis)
                : null;
    }

    /** Returns true only if laterVersion has every edge of version. */
    boolean keepsEdges(long version, long laterVersion) {
        return version <= laterVersion
                && lastRemovalVersion <= version
                && laterVersion <= gateway.recentChanges().getLastVersion()
                && context.view().getMetadata().coversVersion(laterVersion)
                && !gateway.metadataBarrier().isSkipped(version);
    }

    private void updateConfirmations() {
        Confirmation confirmation = gateway.readVersions().getLastConfirmation();
        long nowNanos = context.getNanoTime();
        if (confirmation != null && !confirmation.equals(lastConfirmation) && unshipped.size() < MAX_CONFIRMATIONS) {
            unshipped.addLast(confirmation);
            lastConfirmation = confirmation;
        }
        Confirmation newest = null;
        while (!unshipped.isEmpty() && unshipped.getFirst().version() <= Math.min(shippedVersion, maxVersion)) {
            newest = unshipped.removeFirst();
        }
        if (newest != null) {
            shipped.addLast(new Shipped(newest, nowNanos));
        }
        while (shipped.size() > 1) {
            Shipped oldest = shipped.removeFirst();
            if (nowNanos - shipped.getFirst().shippedNanos() < LOGGING_NANOS) {
                shipped.addFirst(oldest);
                break;
            }
        }
    }
}
