package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.OperationCaller.TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.Removal;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedServer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client of one removal. It runs in the background and records the removal in the history. */
final class Remover {
    /** What to remove, for the cluster and for the oracle. The latter may depend on the counts of the result. */
    record Selection(RemovalRequest.Selector selector, Function<Map<String, Long>, Removal.Selector> createExpected) {
        Selection(RemovalRequest.Selector selector, Removal.Selector expected) {
            this(selector, _ -> expected);
        }

        /** lastSeenNanos is a time of the scheduler. */
        static Selection selectLastSeenBefore(long lastSeenNanos) {
            return new Selection(
                    new RemovalRequest.LastSeenBefore(SimulatedServer.toEpochMillis(lastSeenNanos)),
                    counts -> new Removal.Expiry(
                            requireNonNull(counts.get(RemovalRequest.LAST_SEEN_BEFORE_VERSION)), lastSeenNanos));
        }

        static Selection selectEdges(List<TextEdge> edges) {
            return new Selection(
                    new RemovalRequest.Edges(
                            edges.stream().map(TextEdge::toEdge).toList()),
                    new Removal.Edges(
                            edges.stream().map(HistoryChecker::convertEdge).collect(Collectors.toSet())));
        }

        static Selection selectNodes(List<String> keys, boolean blocks) {
            return new Selection(
                    new RemovalRequest.Nodes(Keys.encodeKeys(keys), blocks),
                    new Removal.Nodes(Set.copyOf(keys), blocks));
        }

        static Selection selectVersions(long fromVersion, long toVersion) {
            return new Selection(
                    new RemovalRequest.Versions(fromVersion, toVersion),
                    new Removal.VersionRange(fromVersion, toVersion));
        }

        static Selection selectLoad(BulkLoader loader) {
            return new Selection(
                    new RemovalRequest.Load(loader.getId()),
                    new Removal.Load(
                            loader.getEdges().stream()
                                    .map(HistoryChecker::convertEdge)
                                    .collect(Collectors.toSet()),
                            loader.getVersion()));
        }
    }

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;
    private final String name;
    private final Selection selection;
    private final RemovalRequest request;
    private final long startNanos;
    private long acceptedNanos;
    private @Nullable OperationRecord record;
    private boolean isCancelled;
    private boolean isEnded;

    /** Sends the request. */
    Remover(
            GraphCluster cluster,
            RecordingClient client,
            OperationCaller caller,
            String name,
            Selection selection,
            boolean removesIsolatedNodes,
            boolean isDryRun) {
        this.cluster = cluster;
        this.client = client;
        this.caller = caller;
        this.name = name;
        this.selection = selection;
        request = new RemovalRequest(selection.selector(), removesIsolatedNodes, isDryRun);
        startNanos = cluster.getScheduler().getNanoTime();
        caller.<OperationStatus>retryCall(
                "startRemoval " + name,
                (service, callback) -> service.startRemoval(name, request, TIMEOUT_MILLIS, callback),
                () -> false,
                started -> {
                    acceptedNanos = cluster.getScheduler().getNanoTime();
                    record = started.record();
                    caller.pollOperation(started.record().formatPublicId(), this::handleStatus);
                });
    }

    /** Does nothing before the removal's id is known. */
    void cancelRemoval() {
        if (record != null && !isEnded) {
            isCancelled = true;
            String id = record.formatPublicId();
            caller.<Optional<OperationStatus>>retryCall(
                    "cancelOperation " + name,
                    (service, callback) -> service.cancelOperation(id, "cancelled", TIMEOUT_MILLIS, callback),
                    this::isEnded,
                    _ -> {});
        }
    }

    RemovalRequest getRequest() {
        return request;
    }

    /** Returns a version below the removal's own. */
    long getPriorVersion() {
        return client.getVersions().getObservedVersion(startNanos);
    }

    boolean isAccepted() {
        return record != null;
    }

    boolean isCancelled() {
        return isCancelled;
    }

    boolean isEnded() {
        return isEnded;
    }

    /** Returns the last record that a poll has seen. Requires an accepted request. */
    OperationRecord getRecord() {
        return requireNonNull(record);
    }

    @Override
    public String toString() {
        return name + " " + selection.selector().getClass().getSimpleName() + " " + record;
    }

    private void handleStatus(OperationStatus status) {
        record = status.record();
        isEnded = status.record().isEnded();
        if (status.record().state() != OperationRecord.State.DONE) {
            return;
        }
        OperationResult result = requireNonNull(status.record().result());
        long edgeCount = requireNonNull(result.counts().get(RemovalRequest.REMOVED_EDGE_COUNT));
        Removal.Selector expected = selection.createExpected().apply(result.counts());
        if (request.isDryRun()) {
            client.addAnswer(() -> new History.DryRunAnswer(name, result.version(), expected, edgeCount));
            return;
        }
        VersionTracker versions = client.getVersions();
        long endNanos = cluster.getScheduler().getNanoTime();
        versions.recordWrite(name, startNanos, endNanos, result.version());
        var outcome = new Outcome(
                startNanos,
                endNanos,
                versions.getAcknowledgedVersion(startNanos),
                versions.getObservedVersion(startNanos),
                result.version());
        var removal = new Removal(expected, request.removesIsolatedNodes(), outcome, acceptedNanos, edgeCount);
        client.addOperation(history -> history.removals().add(removal));
    }
}
