package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The client of one retention. It runs in the background. The oracle needs an export of the version before each
 * removal, so it first reads those that the retention deletes.
 */
final class Retainer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;
    private final SplittableRandom random;
    private final String name;
    private final long oldestVersion;
    private @Nullable OperationStatus status;

    /** @param areRemovalsKnown whether the client has recorded every removal up to oldestVersion */
    Retainer(
            GraphCluster cluster,
            RecordingClient client,
            SplittableRandom random,
            String name,
            long oldestVersion,
            BooleanSupplier areRemovalsKnown) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        this.name = name;
        this.oldestVersion = oldestVersion;
        caller = new OperationCaller(cluster, client, random);
        runWhen(
                areRemovalsKnown,
                () -> exportVersions(client.createHistory().removals().stream()
                        .map(removal -> removal.getVersion() - 1)
                        .filter(version -> version < oldestVersion
                                && version >= client.getVersions().getRequestedOldestVersion())
                        .distinct()
                        .collect(Collectors.toCollection(ArrayDeque::new))));
    }

    boolean isDone() {
        return status != null && status.record().state() == OperationRecord.State.DONE;
    }

    /** Returns the last status that a poll has seen, or null before the request is accepted. */
    @Nullable
    OperationStatus findStatus() {
        return status;
    }

    @Override
    public String toString() {
        return name + " with oldestVersion=" + oldestVersion + " " + status;
    }

    private void runWhen(BooleanSupplier condition, Runnable task) {
        if (condition.getAsBoolean()) {
            task.run();
        } else {
            caller.runLater(POLL_INTERVAL, () -> runWhen(condition, task));
        }
    }

    private void exportVersions(ArrayDeque<Long> versions) {
        if (versions.isEmpty()) {
            sendRequest();
            return;
        }
        var export = new ChunkedExport(
                client,
                Draws.drawElement(random, cluster.getServerIds()),
                null,
                new ReadMode.Pinned(versions.getFirst()));
        runWhen(() -> export.isComplete() || export.hasFailed(), () -> {
            if (export.isComplete()) {
                versions.removeFirst();
                client.addOperation(history -> history.answers().add(export.getAnswer()));
            }
            caller.runLater(POLL_INTERVAL, () -> exportVersions(versions));
        });
    }

    private void sendRequest() {
        client.getVersions().recordRetentionRequest(oldestVersion);
        caller.<OperationStatus>retryCall(
                "startRetention " + name,
                (service, callback) ->
                        service.startRetention(name, oldestVersion, OperationCaller.TIMEOUT_MILLIS, callback),
                () -> false,
                started -> caller.pollOperation(started.record().formatPublicId(), this::handleStatus));
    }

    private void handleStatus(OperationStatus newStatus) {
        status = newStatus;
        checkThat(
                newStatus.record().state() != OperationRecord.State.FAILED,
                "a fault may only delay a retention: %s",
                this);
        if (isDone()) {
            client.getVersions().recordRetentionEnd(cluster.getScheduler().getNanoTime(), oldestVersion);
        }
    }
}
