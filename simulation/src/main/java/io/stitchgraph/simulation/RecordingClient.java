package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Keys.decodeKey;
import static io.stitchgraph.simulation.Keys.encodeKey;
import static io.stitchgraph.simulation.Keys.encodeKeys;
import static io.stitchgraph.simulation.ViolationError.checkThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stitchgraph.oracle.BanWrite;
import io.stitchgraph.oracle.BulkLoad;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests and records them with their answers. Versions, timeouts and refusals are checked at once, and the
 * content of answers afterwards, by {@link HistoryChecker}.
 */
final class RecordingClient {
    static final long DEFAULT_TIMEOUT_MILLIS = 5_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordingClient.class);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private final GraphCluster cluster;
    private final MajorityMonitor majorityMonitor;
    private final VersionTracker versions = new VersionTracker();
    private final List<Call<?>> calls = new ArrayList<>();
    /** Each adds a record whose outcome was not known when its request was sent. */
    private final List<Consumer<History>> recorders = new ArrayList<>();

    private final List<Consumer<History>> operationRecorders = new ArrayList<>();

    RecordingClient(GraphCluster cluster) {
        this.cluster = cluster;
        majorityMonitor = new MajorityMonitor(cluster);
    }

    /** A write of edges or a read of nodes, with itemCount edges and keys. */
    record NodeRequest<T>(int itemCount, BiConsumer<GraphService, Callback<T>> request)
            implements BiConsumer<GraphService, Callback<T>> {
        @Override
        public void accept(GraphService service, Callback<T> callback) {
            request.accept(service, callback);
        }
    }

    MajorityMonitor getMajorityMonitor() {
        return majorityMonitor;
    }

    VersionTracker getVersions() {
        return versions;
    }

    /** Returns the highest version that any answer has named. */
    long getObservedVersion() {
        return versions.getObservedVersion(Long.MAX_VALUE);
    }

    Call<Components> writeEdges(int serverId, List<TextEdge> edges, List<String> checkKeys, long timeoutMillis) {
        Call<Components> call = sendCall(
                "writeEdges",
                serverId,
                timeoutMillis,
                new NodeRequest<>(
                        edges.size() + checkKeys.size(),
                        (service, callback) -> service.writeEdges(
                                edges.stream().map(TextEdge::toEdge).toList(),
                                encodeKeys(checkKeys),
                                timeoutMillis,
                                callback)));
        return recordEdgeWrite(call, edges, checkKeys, result -> result);
    }

    <T> Call<T> recordEdgeWrite(
            Call<T> call, List<TextEdge> edges, List<String> checkKeys, Function<T, Components> getComponents) {
        call.addSuccessHandler(result -> versions.recordEdgeWrite(
                call.getStartNanos(), getComponents.apply(result).stamp().version()));
        recordWrite(
                call,
                edges,
                result -> selectEdges(edges, getComponents.apply(result), /* isSkipped= */ false).stream()
                        .map(TextEdge::source)
                        .toList(),
                result -> getComponents.apply(result).stamp().version(),
                (history, outcome) -> {
                    Components result = call.isSuccessful() ? getComponents.apply(call.getResult()) : null;
                    if (result == null || result.skippedEdges().isEmpty()) {
                        history.edgeWrites().add(new History.EdgeWrite(edges, outcome));
                        return;
                    }
                    history.skips().add(new History.Skip(selectEdges(edges, result, /* isSkipped= */ true), outcome));
                    history.edgeWrites()
                            .add(new History.EdgeWrite(selectEdges(edges, result, /* isSkipped= */ false), outcome));
                });
        return call.addSuccessHandler(result -> recordComponents(call, checkKeys, getComponents.apply(result)));
    }

    static List<TextEdge> selectEdges(List<TextEdge> edges, Components result, boolean isSkipped) {
        return IntStream.range(0, edges.size())
                .filter(index -> result.skippedEdges().contains(index) == isSkipped)
                .mapToObj(edges::get)
                .toList();
    }

    /** Sends a ban without a version, or an unban that is based on the highest version that any answer has named. */
    Call<BanResult> writeBans(int serverId, List<String> keys, boolean banned, long timeoutMillis) {
        return writeBans(
                serverId,
                keys,
                banned,
                banned ? OptionalLong.empty() : OptionalLong.of(getObservedVersion()),
                timeoutMillis);
    }

    Call<BanResult> writeBans(
            int serverId, List<String> keys, boolean banned, OptionalLong basedOnVersion, long timeoutMillis) {
        return writeBans(serverId, keys, banned, basedOnVersion, "", timeoutMillis);
    }

    Call<BanResult> writeBans(
            int serverId,
            List<String> keys,
            boolean banned,
            OptionalLong basedOnVersion,
            String idempotencyKey,
            long timeoutMillis) {
        String name = banned ? "ban" : "unban";
        BiConsumer<GraphService, Callback<BanResult>> request = (service, callback) -> service.writeBans(
                new BanRequest(encodeKeys(keys), banned, basedOnVersion, idempotencyKey), timeoutMillis, callback);
        Call<BanResult> call = basedOnVersion.isPresent()
                ? sendRead(name, serverId, new ReadMode.Pinned(basedOnVersion.getAsLong()), timeoutMillis, request)
                : sendCall(name, serverId, timeoutMillis, request);
        recordWrite(call, keys, result -> omitBlockedKeys(keys, result), BanResult::version, (history, outcome) -> {
            BanResult result = call.isSuccessful() ? call.getResult() : new BanResult(0, List.of());
            List<String> skippedKeys = omitBlockedKeys(
                    result.skippedKeys().stream().map(Keys::decodeKey).toList(), result);
            history.banWrites()
                    .add(new BanWrite(
                            omitBlockedKeys(keys, result),
                            banned,
                            basedOnVersion,
                            skippedKeys,
                            outcome,
                            idempotencyKey,
                            !result.blockedKeys().isEmpty()));
            result.blockedKeys().stream()
                    .map(Keys::decodeKey)
                    .forEach(key ->
                            history.skips().add(new History.Skip(List.of(new TextEdge(key, key, "ban")), outcome)));
        });
        return call;
    }

    private static List<String> omitBlockedKeys(List<String> keys, BanResult result) {
        List<String> blockedKeys =
                result.blockedKeys().stream().map(Keys::decodeKey).toList();
        return keys.stream().filter(key -> !blockedKeys.contains(key)).toList();
    }

    Call<Connected> readConnected(int serverId, String first, String second, ReadMode mode, long timeoutMillis) {
        Call<Connected> call = sendRead(
                "readConnected",
                serverId,
                mode,
                timeoutMillis,
                new NodeRequest<>(
                        2,
                        (service, callback) -> service.readConnected(
                                encodeKey(first), encodeKey(second), mode, timeoutMillis, callback)));
        return call.addSuccessHandler(result -> {
            checkRead(call, mode, result.stamp(), List.of(first, second));
            addAnswer(() -> new History.ConnectedAnswer(
                    call.toString(), result.stamp().version(), first, second, result.connected()));
        });
    }

    Call<Components> readComponents(int serverId, List<String> keys, ReadMode mode, long timeoutMillis) {
        Call<Components> call = sendRead(
                "readComponents",
                serverId,
                mode,
                timeoutMillis,
                new NodeRequest<>(
                        keys.size(),
                        (service, callback) ->
                                service.readComponents(encodeKeys(keys), mode, timeoutMillis, callback)));
        return call.addSuccessHandler(result -> {
            checkRead(call, mode, result.stamp(), keys);
            recordComponents(call, keys, result);
        });
    }

    Call<Long> changePlacement(int serverId, PlacementChange change) {
        return sendCall(
                change.toString(),
                serverId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.changePlacement(change, DEFAULT_TIMEOUT_MILLIS, callback));
    }

    /** Sends a request that is valid, so that INVALID_ARGUMENT is a violation. */
    <T> Call<T> sendCall(String name, int serverId, long timeoutMillis, BiConsumer<GraphService, Callback<T>> request) {
        return sendUncheckedCall(name, serverId, timeoutMillis, request).addCompletionHandler(this::checkAccepted);
    }

    /** Like {@link #sendCall}, except that a version which no answer has named yet may be invalid. */
    <T> Call<T> sendRead(
            String name,
            int serverId,
            ReadMode mode,
            long timeoutMillis,
            BiConsumer<GraphService, Callback<T>> request) {
        Call<T> call = mode instanceof ReadMode.Pinned(long version) && !versions.isReadable(version)
                ? sendUncheckedCall(name + " " + mode, serverId, timeoutMillis, request)
                : sendCall(name + " " + mode, serverId, timeoutMillis, request);
        return call.addCompletionHandler(_ -> checkThat(
                call.getErrorCode() != ErrorCode.VERSION_EXPIRED
                        || (mode instanceof ReadMode.Pinned(long version)
                                && version < versions.getRequestedOldestVersion()),
                "%s reads no deleted version but got %s",
                call,
                call.describeFailure()));
    }

    /** Checks the version of a read that has just succeeded, and that the groups which it needs had a majority. */
    void checkRead(Call<?> call, ReadMode mode, ReadStamp stamp, List<String> keys) {
        versions.recordRead(call.toString(), call.getStartNanos(), call.getEndNanos(), mode, stamp);
        checkShardMajorities(call, keys);
        if (mode instanceof ReadMode.Fresh) {
            majorityMonitor.checkSuccess(call, ServerStatus.ROOT_GROUP_ID);
        }
    }

    /** Adds an answer that is evaluated by {@link #createHistory}, so that it may still grow until then. */
    void addAnswer(Supplier<History.Answer> answer) {
        recorders.add(history -> history.answers().add(answer.get()));
    }

    /** Adds a load whose outcome is evaluated by {@link #createHistory}. */
    void addLoad(Supplier<BulkLoad> load) {
        recorders.add(history -> history.loads().add(load.get()));
    }

    /** Adds a removal or an unblock that is done, or an export of a version that retention deletes. */
    void addOperation(Consumer<History> recorder) {
        operationRecorders.add(recorder);
    }

    /** Returns a client that knows only the removals and unblocks of this one. */
    RecordingClient createSuccessor() {
        var successor = new RecordingClient(cluster);
        successor.operationRecorders.addAll(operationRecorders);
        successor.versions.recordRetentionRequest(versions.getRequestedOldestVersion());
        return successor;
    }

    <T> Call<T> waitForCall(Call<T> call) {
        cluster.getScheduler().runUntil(call::isDone, RETRY_TIMEOUT);
        return call;
    }

    /** Also waits for the calls that are sent meanwhile, so every workload must have stopped. */
    void waitForAllCalls() {
        waitForCalls(calls);
    }

    /** Waits only for the calls that have been sent so far. */
    void waitForSentCalls() {
        waitForCalls(List.copyOf(calls));
    }

    private void waitForCalls(List<Call<?>> awaitedCalls) {
        cluster.waitUntil(
                () -> "these calls are done: "
                        + awaitedCalls.stream().filter(call -> !call.isDone()).toList(),
                RETRY_TIMEOUT,
                () -> awaitedCalls.reversed().stream().allMatch(Call::isDone));
    }

    /** Repeats a request until it succeeds. */
    <T> T retryCall(Supplier<Call<T>> sendRequest) {
        return retryCallUntil(sendRequest, Call::isSuccessful).getResult();
    }

    /** Repeats a request until isFinal accepts its call, and returns that call. */
    @CanIgnoreReturnValue
    <T> Call<T> retryCallUntil(Supplier<Call<T>> sendRequest, Predicate<Call<T>> isFinal) {
        long deadlineNanos = cluster.getScheduler().getNanoTime() + RETRY_TIMEOUT.toNanos();
        Call<T> call = waitForCall(sendRequest.get());
        while (!isFinal.test(call)) {
            if (cluster.getScheduler().getNanoTime() > deadlineNanos) {
                throw new ViolationError("no progress: retries failed for %s, last %s with %s%n%s"
                        .formatted(RETRY_TIMEOUT, call, call.describeFailure(), cluster.describeServers()));
            }
            cluster.getScheduler().runFor(RETRY_INTERVAL);
            call = waitForCall(sendRequest.get());
        }
        return call;
    }

    History createHistory() {
        var history = new History();
        recorders.forEach(recorder -> recorder.accept(history));
        operationRecorders.forEach(recorder -> recorder.accept(history));
        return history;
    }

    /** Returns the number of calls by their result. */
    Map<String, Long> countCalls() {
        Map<String, Long> counts = new TreeMap<>();
        for (Call<?> call : calls) {
            ErrorCode code = call.getErrorCode();
            counts.merge(call.isSuccessful() ? "OK" : code == null ? "NO_ANSWER" : code.name(), 1L, Long::sum);
        }
        return counts;
    }

    /** Sends a request that may be invalid. */
    <T> Call<T> sendUncheckedCall(
            String name, int serverId, long timeoutMillis, BiConsumer<GraphService, Callback<T>> request) {
        GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
        var call = new Call<T>(name + " on serverId=" + serverId, cluster.getScheduler(), incarnation);
        calls.add(call);
        incarnation.callService(
                request instanceof NodeRequest<T> nodes && GraphService.canUseAnyGateway(nodes.itemCount()),
                (loop, service) -> {
                    call.startTimer(loop, timeoutMillis);
                    request.accept(service, call);
                });
        return call;
    }

    private void checkAccepted(Call<?> call) {
        if (call.getErrorCode() == ErrorCode.INVALID_ARGUMENT) {
            throw new ViolationError(call + " is valid but got " + call.describeFailure());
        }
    }

    private <T> void recordWrite(
            Call<T> call,
            List<?> items,
            Function<T, List<String>> getOwningKeys,
            ToLongFunction<T> getVersion,
            BiConsumer<History, Outcome> recorder) {
        call.addSuccessHandler(result -> {
            long version = getVersion.applyAsLong(result);
            LOGGER.debug("{} was acknowledged at version={}: {}", call, version, items);
            versions.recordWrite(call.toString(), call.getStartNanos(), call.getEndNanos(), version);
            checkShardMajorities(call, getOwningKeys.apply(result));
        });
        recorders.add(history -> {
            if (call.isStarted()) {
                long startNanos = call.getStartNanos();
                recorder.accept(
                        history,
                        new Outcome(
                                startNanos,
                                call.getEndNanos(),
                                versions.getAcknowledgedVersion(startNanos),
                                versions.getObservedVersion(startNanos),
                                call.isSuccessful()
                                        ? getVersion.applyAsLong(call.getResult())
                                        : Outcome.UNACKNOWLEDGED));
            }
        });
    }

    private void checkShardMajorities(Call<?> call, List<String> keys) {
        keys.forEach(key -> majorityMonitor.checkSuccess(call, cluster.getShardId(key)));
    }

    private void recordComponents(Call<?> call, List<String> keys, Components result) {
        String origin = call.toString();
        List<String> answeredKeys =
                result.nodes().stream().map(node -> decodeKey(node.key())).toList();
        checkThat(answeredKeys.equals(keys), "%s asked for %s but got %s", origin, keys, answeredKeys);
        for (Components.NodeState node : result.nodes()) {
            addAnswer(() -> new History.NodeAnswer(
                    origin,
                    result.stamp().version(),
                    decodeKey(node.key()),
                    node.banned(),
                    node.componentId(),
                    node.size(),
                    node.bannedCount()));
        }
    }
}
