package io.stitchgraph.importer.increment;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the removals of one increment, as lists. The source may have needed a single rule for any number of edges, but each listed
 * key stays in the servers' heaps until a retention. So this class runs one whenever the cluster is at that limit. One thread may use it.
 */
final class RemovalWriter {
    /** The part of an error that names the limit for removals. */
    private static final String LIMIT_ERROR = "left for removals and blocks";

    /** The part of the error of a removal that a promotion has cancelled. */
    private static final String ENDED_ERROR = "has ended its increment";

    /** The root admits a removal by the servers' health reports, which they send twice a second. */
    private static final Duration REPORT_DELAY = Duration.ofMillis(1500);

    private final StitchgraphClient client;
    private final IncrementRecord.Start start;
    private final LongConsumer versionListener;
    private final Consumer<String> noteListener;
    private final List<String> nodes = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private boolean hasAwaitedEarlierRemovals;
    private boolean hasRunRetention;

    /** False while no removal has followed the last retention. */
    private boolean mayHaveRules = true;

    /** client must name an import that has begun before the first removal runs. */
    RemovalWriter(
            StitchgraphClient client,
            IncrementRecord.Start start,
            LongConsumer versionListener,
            Consumer<String> noteListener) {
        this.client = client;
        this.start = start;
        this.versionListener = versionListener;
        this.noteListener = noteListener;
    }

    void removeNode(String node) {
        nodes.add(node);
        flushIfFull(nodes.size());
    }

    void removeEdge(Edge edge) {
        edges.add(edge);
        flushIfFull(edges.size());
    }

    /** Returns once all removals have taken effect. If the history has ended anyway, it also frees the heaps for later removals. */
    void finishRemovals() {
        flushRemovals();
        if (hasRunRetention) {
            purgeRules();
        }
    }

    /** Runs addBlocks, whose blocks share the limit for removals. */
    void runWithinLimit(Runnable addBlocks) {
        try {
            addBlocks.run();
        } catch (StitchgraphException failure) {
            if (!isAtLimit(failure.getMessage()) || !purgeRules()) {
                throw failure;
            }
            addBlocks.run();
        }
    }

    private void flushIfFull(int itemCount) {
        if (itemCount == Removal.MAX_ITEM_COUNT) {
            flushRemovals();
        }
    }

    private void flushRemovals() {
        removeItems(nodes, batch -> Removal.ofNodes(batch, /* blocks= */ false), List::of);
        nodes.clear();
        dropEdgesOfAbsentNodes();
        removeItems(edges, Removal::ofEdges, edge -> List.of(edge.source(), edge.target(), edge.type()));
        edges.clear();
    }

    /** An increment also lists the edges of the nodes that it removes. Reading their nodes costs far less than a rule. */
    private void dropEdgesOfAbsentNodes() {
        if (edges.isEmpty()) {
            return;
        }
        awaitEarlierRemovals();
        ReadMode mode = ReadMode.pinned(client.readVersion());
        Set<String> absentNodes = edges.stream()
                .flatMap(edge -> Stream.of(edge.source(), edge.target()))
                .distinct()
                .gather(Gatherers.windowFixed(Removal.MAX_ITEM_COUNT))
                .flatMap(keys -> client.readComponents(keys, mode).components().stream())
                .filter(component -> !component.exists())
                .map(Component::node)
                .collect(Collectors.toSet());
        edges.removeIf(edge -> absentNodes.contains(edge.source()) || absentNodes.contains(edge.target()));
    }

    /** A list that exceeds the limit even after a retention, as on a server with many replicas, is removed in halves. */
    private <T> void removeItems(
            List<T> items, Function<List<T>, Removal> createRemoval, Function<T, List<String>> listFields) {
        if (items.isEmpty()) {
            return;
        }
        awaitEarlierRemovals();
        Removal removal = createRemoval.apply(items);
        String name = createName(items, listFields);
        OperationStatus ended = runRemoval(removal, name);
        if (isAtLimit(ended.error()) && purgeRules()) {
            ended = runRemoval(removal, name);
        }
        if (ended.state() == OperationStatus.State.DONE) {
            mayHaveRules = true;
            versionListener.accept(client.readVersion());
        } else if (isAtLimit(ended.error()) && items.size() > 1) {
            removeItems(items.subList(0, items.size() / 2), createRemoval, listFields);
            removeItems(items.subList(items.size() / 2, items.size()), createRemoval, listFields);
        } else {
            String message = "the removal %s has failed: %s".formatted(ended.operationId(), ended.error());
            // A promotion cancels the removals before it changes the state, so only a further attempt can see it.
            throw message.contains(ENDED_ERROR)
                    ? new StitchgraphException(ErrorCode.UNAVAILABLE, message)
                    : new IllegalStateException(message);
        }
    }

    /**
     * An earlier attempt can start no removal since this one has begun. One that it has started must end now, or it could remove
     * what this attempt adds.
     */
    private void awaitEarlierRemovals() {
        if (!hasAwaitedEarlierRemovals) {
            client.listOperations().stream()
                    .filter(operation ->
                            operation.kind().equals("removal") && operation.state() == OperationStatus.State.RUNNING)
                    .forEach(operation -> client.awaitOperation(operation.operationId(), _ -> {}));
            hasAwaitedEarlierRemovals = true;
        }
    }

    /** Every attempt at this increment derives the same name from the same items, so it skips the removals that are done. */
    private <T> String createName(List<T> items, Function<T, List<String>> listFields) {
        HashStream128 hash = Hashing.murmur3_128().hashStream();
        items.forEach(item -> hash.putOrderedIterable(listFields.apply(item), (field, sink) -> sink.putString(field)));
        HashValue128 digest = hash.get();
        return "increment-%s-%d-%d-%016x%016x-"
                .formatted(
                        start.clusterId(),
                        start.afterVersion(),
                        start.version(),
                        digest.getMostSignificantBits(),
                        digest.getLeastSignificantBits());
    }

    /** An operation that had failed before this call, such as by a cancellation, gets a successor. */
    private OperationStatus runRemoval(Removal removal, String name) {
        for (int attempt = 0; ; attempt++) {
            OperationStatus started = client.startRemoval(removal.withRequestId(name + attempt));
            if (started.state() != OperationStatus.State.FAILED) {
                return client.awaitOperation(started.operationId(), _ -> {});
            }
        }
    }

    /** Ends the cluster's history, which drops the rules of all removals. Returns false if there is none to drop. */
    private boolean purgeRules() {
        if (!mayHaveRules) {
            return false;
        }
        String operationId = client.startRetention(client.readVersion()).operationId();
        noteListener.accept("the removals need more memory than the limit, so the retention " + operationId
                + " ends the history of this copy; it needs every server");
        OperationStatus ended = client.awaitOperation(operationId, _ -> {});
        if (ended.state() != OperationStatus.State.DONE) {
            throw new IllegalStateException("the retention %s has failed: %s".formatted(operationId, ended.error()));
        }
        mayHaveRules = false;
        hasRunRetention = true;
        try {
            Thread.sleep(REPORT_DELAY);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new StitchgraphException(ErrorCode.CANCELLED, "the thread was interrupted");
        }
        return true;
    }

    private static boolean isAtLimit(@Nullable String error) {
        return error != null && error.contains(LIMIT_ERROR);
    }
}
