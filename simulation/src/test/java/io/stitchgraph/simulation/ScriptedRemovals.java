package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A {@link ScriptedCluster} with the calls that tests of removals need. */
final class ScriptedRemovals {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** The size of the root's window decides how large a removal the local planner takes. */
    enum Planner {
        LOCAL(1 << 14),
        /** Before the finalization of an upgrade, a local plan takes a pause instead of a fence. */
        LOCAL_PAUSED(1 << 14),
        FULL(4);

        final int windowEntryCount;

        Planner(int windowEntryCount) {
            this.windowEntryCount = windowEntryCount;
        }
    }

    final ScriptedCluster script;
    final RecordingClient client;
    private final OperationCaller caller;
    private int operationCount;
    private int droppedCount;

    ScriptedRemovals(long seed, int serverCount, int shardCount, int windowEntryCount) {
        this(seed, new ScriptedCluster(seed, serverCount, shardCount, 25, windowEntryCount));
    }

    ScriptedRemovals(long seed, ScriptedCluster script) {
        this.script = script;
        client = script.client;
        caller = new OperationCaller(script.cluster, client, new SplittableRandom(seed));
    }

    static ScriptedRemovals createForPlanner(Planner planner, int serverCount, int shardCount) {
        var settings = new ClusterSettings(
                1, shardCount, GraphCluster.createAddresses(serverCount), planner.windowEntryCount, 8, 4096, 25, 0);
        Knobs knobs = (name, minValue, defaultValue) ->
                planner == Planner.LOCAL_PAUSED && name.equals(ClusterVersionRange.FIRST_VERSION_KNOB)
                        ? minValue
                        : defaultValue;
        return new ScriptedRemovals(1, new ScriptedCluster(settings, 0, knobs));
    }

    /** Returns true for the call from which writes wait: all of them, or those that name fenced keys. */
    static boolean holdsWrites(GroupRequest call) {
        return call instanceof StageRequest.SetFence
                || (call instanceof StageRequest.Pause pause && pause.timeoutMillis() > 0);
    }

    static TextEdge createEdge(String source, String target) {
        return new TextEdge(source, target, "link");
    }

    static List<TextEdge> createStar(String hub, int leafCount) {
        return IntStream.range(0, leafCount)
                .mapToObj(leaf -> createEdge(hub + leaf, hub))
                .toList();
    }

    long writeEdges(List<TextEdge> edges) {
        return client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS))
                .stamp()
                .version();
    }

    void writeBan(String key, boolean banned) {
        client.retryCall(() -> client.writeBans(0, List.of(key), banned, DEFAULT_TIMEOUT_MILLIS));
    }

    BulkLoader loadEdges(List<TextEdge> edges) {
        var loader = new BulkLoader(script.cluster, client, caller, "load" + operationCount++, edges, 1, 500);
        loader.startLoad(false);
        script.cluster.waitUntil("the load has ended", TIMEOUT, loader::isEnded);
        return loader;
    }

    Remover startRemoval(Selection selection) {
        return startRemoval(selection, /* removesIsolatedNodes= */ false);
    }

    /** Returns once the removal is accepted. */
    Remover startRemoval(Selection selection, boolean removesIsolatedNodes) {
        var remover = new Remover(
                script.cluster,
                client,
                caller,
                "removal" + operationCount++,
                selection,
                removesIsolatedNodes,
                /* isDryRun= */ false);
        script.cluster.waitUntil(() -> remover + " is accepted", TIMEOUT, remover::isAccepted);
        return remover;
    }

    OperationRecord waitForEnd(Remover remover) {
        script.cluster.waitUntil(() -> remover + " has ended", TIMEOUT, remover::isEnded);
        return remover.getRecord();
    }

    OperationResult waitForResult(Remover remover) {
        return requireNonNull(waitForEnd(remover).result(), remover::toString);
    }

    /** Returns the counts of an audit of version, which must find no mismatch. */
    Map<String, Long> runAudit(long version) {
        return waitForAudit(startAudit(version));
    }

    /** Returns a list that receives each polled state of the audit. */
    List<OperationRecord> startAudit(long version) {
        String requestId = "audit" + operationCount++;
        OperationStatus started = this.<OperationStatus>callOperations((operations, callback) -> operations.startAudit(
                        requestId, new ReadMode.Pinned(version), DEFAULT_TIMEOUT_MILLIS, callback))
                .getResult();
        List<OperationRecord> records = new ArrayList<>(List.of(started.record()));
        caller.pollOperation(started.record().formatPublicId(), status -> records.add(status.record()));
        return records;
    }

    Map<String, Long> waitForAudit(List<OperationRecord> records) {
        script.cluster.waitUntil(
                "the audit has ended", TIMEOUT, () -> records.getLast().isEnded());
        Map<String, Long> counts = requireNonNull(records.getLast().result()).counts();
        assertThat(counts).as(records.getLast().toString()).containsEntry(OperationResult.MISMATCH_COUNT, 0L);
        return counts;
    }

    <T> Call<T> callOperations(BiConsumer<OperationService, Callback<T>> request) {
        return client.waitForCall(client.sendUncheckedCall(
                "operation",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> request.accept(service.getOperations(), callback)));
    }

    /** Drops each frame that has such a message. */
    void dropMessages(Predicate<Message> isDropped) {
        droppedCount = 0;
        script.cluster.getNetwork().setFilter((_, _, frame) -> {
            boolean isDroppedFrame = containsMessage(frame, isDropped);
            droppedCount += isDroppedFrame ? 1 : 0;
            return !isDroppedFrame;
        });
    }

    static boolean containsMessage(byte[] frame, Predicate<Message> condition) {
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        while (reader.hasRemaining()) {
            if (condition.test(MessageCodec.decode(reader, Message.class))) {
                return true;
            }
        }
        return false;
    }

    void dropCalls(Predicate<GroupRequest> isDropped) {
        dropMessages(message -> message instanceof CallRequest call && isDropped.test(call.groupRequest()));
    }

    void waitForDrop() {
        script.cluster.waitUntil("a message is dropped", TIMEOUT, () -> droppedCount > 0);
    }

    void stopDropping() {
        dropMessages(_ -> false);
    }
}
