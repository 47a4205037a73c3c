package io.stitchgraph.protocol.upgrade;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.UpgradeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One request to finalize an upgrade. It keeps nothing on disk, and each step may be repeated. Owned by the event loop.
 *
 * <ol>
 *   <li>Every server reports its range. Nothing changes unless all support the highest version that any supports.
 *   <li>Every server durably stops accepting lower versions. The earlier release then can neither start on its directory nor connect to it.
 *   <li>The root commits the version, and only then do the servers write its formats.
 * </ol>
 *
 * A server that is added meanwhile needs no step of its own: with the earlier release it is refused by the others, or stops when it hears of the version.
 */
final class Finalization {
    private static final long POLL_NANOS = 50 * MILLISECOND;

    private final ServerContext context;
    private final RootLink rootLink;
    private final long requestId;
    private final long deadlineNanos;
    private final Callback<Integer> callback;
    private final Runnable onEnd;
    private final CoalescingTask pollTask;
    private final Map<Integer, ClusterVersionRange> rangesByServer = new HashMap<>();
    private boolean hasRaisedRanges;

    Finalization(
            ServerContext context,
            RootLink rootLink,
            long requestId,
            long timeoutMillis,
            Callback<Integer> callback,
            Runnable onEnd) {
        this.context = context;
        this.rootLink = rootLink;
        this.requestId = requestId;
        this.callback = callback;
        this.onEnd = onEnd;
        // The failure names the silent servers, so it must precede the caller's own timeout.
        deadlineNanos = context.getNanoTime() + timeoutMillis * MILLISECOND * 4 / 5;
        pollTask = new CoalescingTask(context, this::pollServers);
    }

    void handleRange(int serverId, ClusterVersionRange range) {
        rangesByServer.put(serverId, range);
    }

    void pollServers() {
        Set<Integer> serverIds = new TreeSet<>(context.view().getPlacement().getServerIds());
        List<Integer> silentIds =
                serverIds.stream().filter(id -> !rangesByServer.containsKey(id)).toList();
        // A server that has not heard from the root may have an old placement.
        if (context.view().getClusterVersion() == 0) {
            retryLater("this server has not heard from the root");
            return;
        }
        if (!silentIds.isEmpty()) {
            sendRequests(silentIds, 0);
            return;
        }
        int version =
                serverIds.stream().mapToInt(id -> getRange(id).max()).max().orElseThrow();
        List<Integer> olderIds = listServers(serverIds, range -> range.max() < version);
        List<Integer> unraisedIds = listServers(serverIds, range -> range.min() < version);
        if (!olderIds.isEmpty()) {
            failRequest(
                    ErrorCode.INVALID_ARGUMENT,
                    "servers %s do not support cluster version %d; upgrade them first".formatted(olderIds, version));
        } else if (!unraisedIds.isEmpty()) {
            hasRaisedRanges = true;
            sendRequests(unraisedIds, version);
        } else if (context.view().getClusterVersion() < version) {
            rootLink.sendCommand(new RootCommand.RaiseClusterVersion(version));
            retryLater("the root has not committed cluster version " + version + "; repeat the request");
        } else {
            onEnd.run();
            callback.handleSuccess(version);
        }
    }

    private void sendRequests(List<Integer> serverIds, int minVersion) {
        serverIds.forEach(id -> context.send(id, new UpgradeMessage.Request(requestId, minVersion)));
        retryLater("servers %s do not answer; start or remove them, and repeat the request".formatted(serverIds));
    }

    private void retryLater(String reason) {
        if (context.getNanoTime() - deadlineNanos < 0) {
            pollTask.runWithin(POLL_NANOS);
        } else {
            failRequest(ErrorCode.UNAVAILABLE, reason);
        }
    }

    private void failRequest(ErrorCode code, String reason) {
        onEnd.run();
        int clusterVersion = context.view().getClusterVersion();
        // An earlier request may have raised the ranges.
        boolean isPartial = hasRaisedRanges
                || (clusterVersion > 0
                        && rangesByServer.values().stream().anyMatch(range -> range.min() > clusterVersion));
        callback.handleFailure(
                code,
                isPartial
                        ? "the upgrade is partly finalized, and can no longer be rolled back: " + reason
                        : "the upgrade is not finalized: " + reason);
    }

    private List<Integer> listServers(Set<Integer> serverIds, Predicate<ClusterVersionRange> condition) {
        return serverIds.stream().filter(id -> condition.test(getRange(id))).toList();
    }

    private ClusterVersionRange getRange(int serverId) {
        return Objects.requireNonNull(rangesByServer.get(serverId));
    }
}
