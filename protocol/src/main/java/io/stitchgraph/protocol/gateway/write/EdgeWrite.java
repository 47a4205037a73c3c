package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.EdgeList;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.call.StepTimer;
import io.stitchgraph.protocol.gateway.lookup.FencedKeys;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.WriteFence;
import io.stitchgraph.protocol.metadata.RestoreState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
final class EdgeWrite extends Request<Components> implements Resolution.Owner, Appends.Write, Consumer<NodeReader> {
    /**
     * A write of up to this many edges is one part of an append, and so is atomic. A larger one is a batch, for whose edges
     * reading ahead would cost more than it saves.
     */
    private static final int MAX_PAYMENT_EDGES = 16;

    /** With this many payments in flight on one gateway, CPU time matters more than a round within the server. */
    private static final int SATURATED_REQUEST_COUNT = 192;

    private final Services services;
    private final Appends appends;
    private final StepTimer<Components> timer;
    private final EdgeList edges;
    private final List<byte[]> checkKeys;
    private final @Nullable WriteObserver observer;

    /** The lookups of the edges of this round. */
    private @Nullable Resolution resolution;

    /** The edges for the next round. */
    private EdgeList.@Nullable Builder expiredEdges;

    private Lookups.At at = Lookups.At.ANY_VERSION;

    /** For each key of the check, its index in the {@link WriteKeys} of the first round. */
    private final int[] checkIndexes;

    private @Nullable NodeReader check;
    private int defaultShardId;
    private int pendingPartCount;
    private long version;

    /** The lowest version of a stored part. */
    private long firstVersion = Long.MAX_VALUE;

    /** After an expiry, at least the version of each of this round's lookups, and so of each removal before its parts. */
    private long lookupVersion;

    EdgeWrite(
            Services services,
            Appends appends,
            List<Edge> edges,
            List<byte[]> checkKeys,
            Callback<Components> callback) {
        var stepTimer = new StepTimer<>(services.context().platform(), services.clock(), callback);
        super(stepTimer);
        timer = stepTimer;
        this.services = services;
        this.appends = appends;
        this.edges = EdgeList.copyOf(edges);
        this.checkKeys = checkKeys;
        observer = callback instanceof WriteObserver writeObserver ? writeObserver : null;
        checkIndexes = new int[checkKeys.size()];
    }

    @Override
    protected boolean selectsVersion() {
        return true;
    }

    @Override
    public void start() {
        resolveEdges(edges);
    }

    @Override
    public Request<?> getRequest() {
        return this;
    }

    private void resolveEdges(EdgeList roundEdges) {

        timer.startStep(TimedStep.LOOKUP);
        var round = new Resolution(services, this, roundEdges, at);
        resolution = round;
        boolean isPayment = edges.size() <= MAX_PAYMENT_EDGES && !checkKeys.isEmpty();
        for (int position = 0; check == null && position < checkIndexes.length; position++) {
            byte[] key = checkKeys.get(position);
            checkIndexes[position] = round.getKeys()
                    .findKey(key, services.context().partitioner().hashKey(key));
            if (checkIndexes[position] != WriteKeys.NO_KEY) {
                round.markChecked(checkIndexes[position]);
            }
        }
        round.start(isPayment, countConcurrentRequests() >= SATURATED_REQUEST_COUNT);
    }

    @Override
    public boolean handleResolved() {
        Resolution round = getResolution();
        if (round.hasFencedKey()) {
            waitForFence(round.getEdges());
            return false;
        }
        if (round.createsBlockedNode()) {
            BlockedEdgeWrite.continueWrite(
                    services,
                    this,
                    edges,
                    checkKeys,
                    (rest, onResult) -> new EdgeWrite(services, appends, rest, checkKeys, onResult));
            return false;
        }
        timer.startStep(TimedStep.COMMIT);
        if (check == null) {
            releaseItems(edges.size(), round.getPairCount());
        } else {
            lookupVersion = services.context().view().getLatestVersion();
        }
        if (WriteFence.isOpen(services, this)) {
            appendParts();
        } else {
            WriteFence.runIfAdmitted(services, this, this::appendParts);
        }
        return true;
    }

    /** The writes of a hot fenced key must not fill the admission, which would refuse all others. */
    private void waitForFence(EdgeList roundEdges) {
        if (isAdmissionHalfFull()) {
            fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "a removal is about to change a node of this write, and server %d has too many writes in flight to let it wait"
                            .formatted(services.context().serverId()));
        } else {
            FencedKeys.scheduleLookup(services.context(), this, () -> resolveEdges(roundEdges));
        }
    }

    private void appendParts() {
        Resolution round = getResolution();
        defaultShardId = appends.getSelector()
                .findDefaultShard(round.getKeys(), services.clock().getNanoTime());
        int shardId = appends.getSelector().selectShard(defaultShardId);
        pendingPartCount = Math.ceilDiv(round.getEdges().size(), MAX_PAYMENT_EDGES);
        for (int part = 0; part < pendingPartCount; part++) {
            appends.addPart(shardId, this, part);
        }
    }

    @Override
    public void handleLookupsDone() {
        startCheck();
    }

    @Override
    public long prefetchState() {
        return version + timer.prefetchState() + (check == null ? 0 : check.prefetchState());
    }

    @Override
    public int getDefaultShardId() {
        return defaultShardId;
    }

    @Override
    public boolean hasKeyOf(int part, int shardId) {
        WriteKeys keys = getResolution().getKeys();
        return IntStream.range(2 * getFirstEdge(part), 2 * getFirstEdge(part + 1))
                .anyMatch(endpoint ->
                        services.context().partitioner().getShard(keys.getHash(keys.getKey(endpoint))) == shardId);
    }

    @Override
    public void addEdges(int part, WriteBatchBuilder builder) {
        getResolution().addEdges(builder, getFirstEdge(part), getFirstEdge(part + 1));
    }

    @Override
    public void handleStored(long storedVersion) {
        markPossiblyStored();
        version = Math.max(version, storedVersion);
        firstVersion = Math.min(firstVersion, storedVersion);
        finishPart();
    }

    @Override
    public void handleExpired(int part, long minVersion) {
        services.blocks().requireVersion(minVersion);
        at = new Lookups.At(Math.max(at.version(), minVersion), true);
        if (expiredEdges == null) {
            expiredEdges = new EdgeList.Builder(0);
        }
        getResolution()
                .getEdges()
                .subList(getFirstEdge(part), getFirstEdge(part + 1))
                .forEach(expiredEdges::addEdge);
        finishPart();
    }

    private Resolution getResolution() {
        return Objects.requireNonNull(resolution);
    }

    private int getFirstEdge(int part) {
        return Math.min(part * MAX_PAYMENT_EDGES, getResolution().getEdges().size());
    }

    /** Starts the check in the first round, unless it has started. */
    private NodeReader startCheck() {
        if (check == null) {
            if (observer != null && getResolution().mayReachBan()) {
                observer.handlePossibleBan(
                        getResolution().listAbsentKeys(), getResolution().findHeavyLabel());
            }
            check = new NodeReader(services, this, checkKeys, NodeReader.Purpose.COUNTS);
            for (int position = 0; position < checkIndexes.length; position++) {
                if (checkIndexes[position] == WriteKeys.NO_KEY) {
                    check.startFromLookup(position);
                } else {
                    LookupResult facts = getResolution().copyFacts(checkIndexes[position]);
                    facts.willExist = true;
                    check.startFromFacts(position, facts);
                }
            }
        }
        return check;
    }

    private void finishPart() {
        if (--pendingPartCount > 0) {
            return;
        }
        NodeReader reader = startCheck();
        if (expiredEdges == null && services.recentChanges().mayHaveRemoval(firstVersion, lookupVersion)) {
            // The write's version must have the parts of the earlier rounds too.
            firstVersion = Long.MAX_VALUE;
            resolveEdges(edges);
        } else if (expiredEdges == null) {
            services.context().view().observeVersion(version);
            timer.startStep(TimedStep.CHECK);
            reader.readAt(version, this);
        } else {
            EdgeList roundEdges = expiredEdges.build();
            expiredEdges = null;
            resolveEdges(roundEdges);
        }
    }

    /** Completes the check. */
    @Override
    public void accept(NodeReader reader) {
        version = reader.getVersion();
        services.context().addCount(Counter.EDGES_WRITTEN, edges.size());
        services.metadataBarrier().runWhenKnown(this, version, () -> sendResult(reader));
    }

    /** During a restore the edges are stored, and only the check is refused. */
    private void sendResult(NodeReader reader) {
        RestoreState restore = services.context().view().getMetadata().content().restore();
        if (!checkKeys.isEmpty() && restore != null) {
            fail(ErrorCode.UNAVAILABLE, restore.createStatus().description());
        } else if (!checkKeys.isEmpty() && version < services.context().view().getOldestVersion()) {
            fail(ErrorCode.VERSION_EXPIRED, EXPIRED_MESSAGE);
        } else if (!checkKeys.isEmpty() && services.metadataBarrier().isSkipped(version)) {
            fail(ErrorCode.UNAVAILABLE, "a restore ended during this check; send it again");
        } else {
            complete(new Components(reader.listStates(), new ReadStamp(version, ReadStamp.NO_LAG)));
        }
    }
}
