package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.call.StepTimer;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.metadata.RestoreState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write of edges with its check, in three steps:
 *
 * <ol>
 *   <li>A {@link Resolution} reads the labels and summaries of their keys.
 *   <li>{@link Appends} sends them to the leader of one shard, whatever their keys. Edges that expire return to step 1.
 *   <li>The check starts from the results of step 1 while the edges commit, and ends at their version.
 * </ol>
 */
final class EdgeWrite extends Request<Components> {
    /**
     * A write of up to this many edges is one {@link Part}, and so is atomic. A larger one is a batch, for whose edges
     * reading ahead would cost more than it saves.
     */
    private static final int MAX_PAYMENT_EDGES = 16;

    private final class Part implements Appends.Part {
        private final int[] edgeIndexes;
        private final Resolution lookups;
        private final int defaultShardId;

        Part(int[] edgeIndexes, Resolution lookups, int defaultShardId) {
            this.edgeIndexes = edgeIndexes;
            this.lookups = lookups;
            this.defaultShardId = defaultShardId;
        }

        @Override
        public Request<?> getRequest() {
            return EdgeWrite.this;
        }

        @Override
        public int getDefaultShardId() {
            return defaultShardId;
        }

        @Override
        public boolean hasKeyOf(int shardId) {
            return IntStream.of(edgeIndexes)
                    .flatMap(edge -> IntStream.of(keys.getSource(edge), keys.getTarget(edge)))
                    .anyMatch(key -> services.context().partitioner().getShard(keys.getHash(key)) == shardId);
        }

        @Override
        public void addEdges(WriteBatchBuilder builder) {
            for (int edge : edgeIndexes) {
                builder.addEdge(
                        edges.get(edge),
                        lookups.getPairFacts(keys.getSource(edge)),
                        lookups.getPairFacts(keys.getTarget(edge)));
            }
        }

        @Override
        public void handleStored(long storedVersion) {
            version = Math.max(version, storedVersion);
            finishPart();
        }

        @Override
        public void handleExpired(long minVersion) {
            services.blocks().requireVersion(minVersion);
            at = new Lookups.At(Math.max(at.version(), minVersion), true);
            roundEdges.addElements(roundEdges.size(), edgeIndexes);
            finishPart();
        }
    }

    private final Services services;
    private final Appends appends;
    private final StepTimer<Components> timer;
    private final List<Edge> edges;
    private final List<byte[]> checkKeys;
    private final @Nullable WriteObserver observer;
    private final WriteKeys keys;
    private final NodeReader check;
    /** The edges of this round. Once they are appended, it collects those that expire. */
    private final IntArrayList roundEdges;

    private Lookups.At at = Lookups.At.ANY_VERSION;
    private @Nullable Resolution resolution;
    private boolean hasStartedCheck;
    private int pendingPartCount;
    private long version;

    EdgeWrite(
            Services services,
            Appends appends,
            List<Edge> edges,
            List<byte[]> checkKeys,
            Callback<Components> callback) {
        var stepTimer = new StepTimer<>(services.context().platform(), callback);
        super(stepTimer);
        timer = stepTimer;
        this.services = services;
        this.appends = appends;
        this.edges = edges;
        this.checkKeys = checkKeys;
        observer = callback instanceof WriteObserver writeObserver ? writeObserver : null;
        keys = new WriteKeys(services.context().partitioner(), edges, checkKeys);
        roundEdges = new IntArrayList(edges.size());
        check = new NodeReader(services, this, checkKeys, NodeReader.Purpose.COUNTS);
    }

    @Override
    public void start() {
        for (int edge = 0; edge < edges.size(); edge++) {
            roundEdges.add(edge);
        }
        resolveEdges();
    }

    private void resolveEdges() {
        if (services.blocks().namesBlockedNode(edges)) {
            BlockedEdgeWrite.continueWrite(
                    services,
                    this,
                    edges,
                    checkKeys,
                    (rest, onResult) -> new EdgeWrite(services, appends, rest, checkKeys, onResult));
            return;
        }
        timer.startStep(TimedStep.LOOKUP);
        boolean isPayment = edges.size() <= MAX_PAYMENT_EDGES && !checkKeys.isEmpty();
        resolution = new Resolution(services, this, keys, roundEdges, at, isPayment, this::appendEdges);
        resolution.start(hasStartedCheck ? 0 : checkKeys.size());
    }

    private void appendEdges() {
        timer.startStep(TimedStep.COMMIT);
        Resolution facts = Objects.requireNonNull(resolution);
        int defaultShardId = appends.getSelector().findDefaultShard(keys);
        int shardId = appends.getSelector().selectShard(defaultShardId);
        for (int start = 0; start < roundEdges.size(); start += MAX_PAYMENT_EDGES) {
            int[] edgeIndexes = Arrays.copyOfRange(
                    roundEdges.elements(), start, Math.min(start + MAX_PAYMENT_EDGES, roundEdges.size()));
            pendingPartCount++;
            appends.addPart(shardId, new Part(edgeIndexes, facts, defaultShardId));
        }
        roundEdges.clear();
        facts.runWhenComplete(this::startCheck);
    }

    private void startCheck() {
        if (hasStartedCheck) {
            return;
        }
        hasStartedCheck = true;
        if (observer != null && Objects.requireNonNull(resolution).mayReachBan()) {
            observer.handlePossibleBan();
        }
        for (int position = 0; position < checkKeys.size(); position++) {
            int key = keys.getCheckKey(position);
            LookupResult facts = Objects.requireNonNull(resolution).copyCheckFacts(key);
            facts.willExist = keys.isEndpoint(key);
            check.startFromFacts(position, facts);
        }
    }

    private void finishPart() {
        if (--pendingPartCount > 0) {
            return;
        }
        startCheck();
        if (roundEdges.isEmpty()) {
            services.context().view().observeVersion(version);
            timer.startStep(TimedStep.CHECK);
            check.readAt(version, this::completeCheck);
        } else {
            resolveEdges();
        }
    }

    private void completeCheck(NodeReader reader) {
        version = reader.getVersion();
        services.context().addCount(Counter.EDGES_WRITTEN, edges.size());
        services.metadataBarrier().runWhenKnown(this, version, () -> sendResult(reader));
    }

    /** During a restore the edges are stored, and only the check is refused. */
    private void sendResult(NodeReader reader) {
        RestoreState restore = services.context().view().getMetadata().content().restore();
        if (!checkKeys.isEmpty() && restore != null) {
            fail(ErrorCode.UNAVAILABLE, restore.createStatus().description());
        } else if (!checkKeys.isEmpty() && services.metadataBarrier().isSkipped(version)) {
            fail(ErrorCode.UNAVAILABLE, "a restore ended during this check; send it again");
        } else {
            complete(new Components(reader.listStates(), new ReadStamp(version, ReadStamp.NO_LAG)));
        }
    }
}
