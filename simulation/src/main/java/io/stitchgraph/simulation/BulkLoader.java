package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.OperationCaller.TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.oracle.BulkLoad;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.PartEnd;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The loaders of one bulk load, one for each part. They run in the background and record the load in the history. */
final class BulkLoader {
    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;
    private final String name;
    private final List<TextEdge> edges;
    private final int partCount;
    private final int batchSize;
    private final long startVersion;
    private @Nullable OperationStatus status;
    private int finishingPartCount;
    private long lastFinishNanos = Long.MAX_VALUE;
    private boolean isCancelled;

    BulkLoader(
            GraphCluster cluster,
            RecordingClient client,
            OperationCaller caller,
            String name,
            List<TextEdge> edges,
            int partCount,
            int batchSize) {
        this.cluster = cluster;
        this.client = client;
        this.caller = caller;
        this.name = name;
        this.edges = edges;
        this.partCount = partCount;
        this.batchSize = batchSize;
        startVersion = client.getObservedVersion();
        client.addLoad(this::createRecord);
    }

    /** @param isAbandoned makes the loader of the last part stop after its last batch */
    void startLoad(boolean isAbandoned) {
        IntStream.rangeClosed(1, partCount)
                .forEach(partNumber -> startPart(partNumber, isAbandoned && partNumber == partCount));
    }

    /** Does nothing before the load's id is known. */
    void cancelLoad() {
        if (status != null && !isEnded()) {
            isCancelled = true;
            caller.<Optional<OperationStatus>>retryCall(
                    "cancelOperation " + name,
                    (service, callback) -> service.cancelOperation(getId(), "cancelled", TIMEOUT_MILLIS, callback),
                    this::isEnded,
                    _ -> {});
        }
    }

    boolean isCancelled() {
        return isCancelled;
    }

    boolean isEnded() {
        return status != null && status.record().isEnded();
    }

    /** Returns the last status that a poll has seen. */
    Optional<OperationStatus> findStatus() {
        return Optional.ofNullable(status);
    }

    /** Requires a load that is done. */
    long getVersion() {
        OperationRecord record = requireNonNull(status).record();
        return requireNonNull(record.result(), record::toString).version();
    }

    List<TextEdge> getEdges() {
        return edges;
    }

    boolean isDone() {
        return status != null && status.record().state() == OperationRecord.State.DONE;
    }

    String getId() {
        return requireNonNull(status).record().formatPublicId();
    }

    private void startPart(int partNumber, boolean isAbandoned) {
        List<List<TextEdge>> batches =
                edges
                        .subList(edges.size() * (partNumber - 1) / partCount, edges.size() * partNumber / partCount)
                        .stream()
                        .gather(Gatherers.windowFixed(batchSize))
                        .toList();
        var part = LoadPart.createUnfinished(partNumber, partNumber, 0, 0);
        caller.<OperationStatus>retryCall(
                "startLoad " + name,
                (service, callback) -> service.startLoad(name, partCount, part, TIMEOUT_MILLIS, callback),
                this::isEnded,
                started -> {
                    if (status == null) {
                        status = started;
                        caller.pollOperation(getId(), this::handleStatus);
                    }
                    sendBatches(batches, LoadReceipts.EMPTY, receipts -> {
                        if (!isAbandoned) {
                            finishPart(
                                    partNumber,
                                    batches.stream().mapToInt(List::size).sum(),
                                    receipts);
                        }
                    });
                });
    }

    private void sendBatches(List<List<TextEdge>> batches, LoadReceipts receipts, Consumer<LoadReceipts> next) {
        if (batches.isEmpty()) {
            next.accept(receipts);
            return;
        }
        caller.<LoadReceipts>retryCall(
                "stageEdges " + name,
                (service, callback) -> service.stageEdges(
                        getId(),
                        LoadBatch.createFromEdges(
                                service.getPartitioner(),
                                batches.getFirst().stream()
                                        .map(TextEdge::toEdge)
                                        .toList()),
                        TIMEOUT_MILLIS,
                        callback),
                () -> isCancelled || isEnded(),
                added -> sendBatches(batches.subList(1, batches.size()), receipts.mergeWith(added), next));
    }

    private void finishPart(int partNumber, long edgeCount, LoadReceipts receipts) {
        if (++finishingPartCount == partCount) {
            lastFinishNanos = cluster.getScheduler().getNanoTime();
        }
        caller.<Optional<OperationStatus>>retryCall(
                "finishPart " + name,
                (service, callback) -> service.finishPart(
                        getId(), new PartEnd(partNumber, edgeCount, receipts), TIMEOUT_MILLIS, callback),
                this::isEnded,
                _ -> {});
    }

    /** The state DONE acknowledges the load like a write that began with the last request to finish a part. */
    private void handleStatus(OperationStatus newStatus) {
        status = newStatus;
        if (newStatus.record().state() == OperationRecord.State.DONE) {
            ViolationError.checkThat(finishingPartCount == partCount, "load %s is done before its upload", name);
            client.getVersions()
                    .recordWrite(
                            "load " + name,
                            lastFinishNanos,
                            cluster.getScheduler().getNanoTime(),
                            getVersion());
        }
    }

    private BulkLoad createRecord() {
        boolean isDone = isDone();
        BulkLoad.State state = isDone
                ? BulkLoad.State.DONE
                : isEnded() || finishingPartCount < partCount ? BulkLoad.State.FAILED : BulkLoad.State.UNKNOWN;
        return new BulkLoad(
                edges.stream().map(HistoryChecker::convertEdge).toList(),
                state,
                client.getVersions().getObservedVersion(lastFinishNanos),
                isDone ? getVersion() : 0,
                startVersion);
    }
}
