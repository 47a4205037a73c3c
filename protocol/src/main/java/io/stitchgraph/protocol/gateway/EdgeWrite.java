package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.NodeFacts;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.message.RestoreState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write of edges with its check. A round looks up the label of each distinct key, then the summaries that the merging
 * edges need, and then appends, so that each step sends one message to each shard. Edges that expire start another round.
 * The check reuses the first round's labels, and reads the summaries of components that do not merge while the edges commit.
 *
 * <p>In a cluster with relays, each lookup of a small write is a frame of its own. Its first round therefore skips the
 * keys that are only sources, and leaves them to their shards' leaders ({@link SourceResolution}).
 */
final class EdgeWrite extends Request<Components> implements Lookups.Listener, Appends.Listener {
    private static final int MAX_SMALL_WRITE_EDGES = 16;

    private final Services services;
    private final List<Edge> edges;
    private final List<byte[]> checkKeys;
    private final KeySet keys;
    /** The key index of each edge's source and target, and then of each check key. */
    private final int[] keyIndexes;
    /** The keys below this index are endpoints. */
    private final int endpointKeyCount;
    /** By key index. A summary may be from another version than its label, and version is then the older one. */
    private final NodeFacts[] nodes;

    private final boolean[] hasRequestedSummary;
    /** By key index: true if this round does not look the key up. */
    private final boolean[] isLeftToLeader;

    private final NodeReader check;

    /** The edges of this round. Once they are appended, it collects those that expire. */
    private final IntArrayList roundEdges;

    private Lookups.At at = Lookups.At.ANY_VERSION;
    private boolean isFirstRound = true;
    /** The lookups or edges that the current step waits for. */
    private int pendingCount;

    private long version;

    EdgeWrite(Services services, List<Edge> edges, List<byte[]> checkKeys, Callback<Components> callback) {
        super(callback);
        this.services = services;
        this.edges = edges;
        this.checkKeys = checkKeys;
        keyIndexes = new int[2 * edges.size() + checkKeys.size()];
        keys = new KeySet(services.context().partitioner(), keyIndexes.length);
        roundEdges = new IntArrayList(edges.size());
        for (int edge = 0; edge < edges.size(); edge++) {
            keyIndexes[2 * edge] = keys.addKey(edges.get(edge).source());
            keyIndexes[2 * edge + 1] = keys.addKey(edges.get(edge).target());
            roundEdges.add(edge);
        }
        endpointKeyCount = keys.getCount();
        for (int index = 0; index < checkKeys.size(); index++) {
            keyIndexes[2 * edges.size() + index] = keys.addKey(checkKeys.get(index));
        }
        nodes = new NodeFacts[keys.getCount()];
        hasRequestedSummary = new boolean[keys.getCount()];
        isLeftToLeader = new boolean[keys.getCount()];
        if (edges.size() <= MAX_SMALL_WRITE_EDGES && services.context().view().hasRelays()) {
            Arrays.fill(isLeftToLeader, true);
            for (int index = 0; index < keyIndexes.length; index++) {
                isLeftToLeader[keyIndexes[index]] &= index % 2 == 0 && index < 2 * edges.size();
            }
        }
        check = new NodeReader(services, this, checkKeys, NodeReader.Purpose.COUNTS);
    }

    @Override
    void start() {
        for (int key = 0; key < keys.getCount(); key++) {
            nodes[key] = new NodeFacts(keys.getHash(key));
            hasRequestedSummary[key] = false;
            if (!isLeftToLeader[key]) {
                pendingCount++;
                services.lookups().findNode(keys.getKey(key), keys.getHash(key), at, this, key);
            }
        }
    }

    @Override
    public Request<?> getRequest() {
        return this;
    }

    @Override
    public void handleNode(int key, long label, boolean banned, long readVersion) {
        nodes[key].label = label;
        nodes[key].banned = banned;
        nodes[key].version = readVersion;
        if (--pendingCount > 0) {
            return;
        }
        for (int index = 0; index < roundEdges.size(); index++) {
            int edge = roundEdges.getInt(index);
            if (!isLeftToLeader[keyIndexes[2 * edge]]
                    && !WriteBatchBuilder.isRedundant(nodes[keyIndexes[2 * edge]], nodes[keyIndexes[2 * edge + 1]])) {
                findSummary(keyIndexes[2 * edge]);
                findSummary(keyIndexes[2 * edge + 1]);
            }
        }
        if (isFirstRound) {
            isFirstRound = false;
            startCheck();
        }
        if (pendingCount == 0) {
            appendEdges();
        }
    }

    @Override
    public void handleSummary(int key, @Nullable Summary summary, long readVersion) {
        nodes[key].addSummary(summary, readVersion);
        if (--pendingCount == 0) {
            appendEdges();
        }
    }

    @Override
    public void handleStored(long storedVersion) {
        version = Math.max(version, storedVersion);
        finishEdge();
    }

    @Override
    public void handleExpired(int edge, long minVersion) {
        at = new Lookups.At(Math.max(at.version(), minVersion), true);
        roundEdges.add(edge);
        finishEdge();
    }

    private void startCheck() {
        for (int index = 0; index < checkKeys.size(); index++) {
            int key = keyIndexes[2 * edges.size() + index];
            check.startFromFacts(index, nodes[key], key < endpointKeyCount, hasRequestedSummary[key]);
        }
    }

    private void findSummary(int key) {
        long label = nodes[key].label;
        if (!hasRequestedSummary[key] && services.heavyCache().needsSummary(label)) {
            hasRequestedSummary[key] = true;
            pendingCount++;
            services.lookups().findSummary(label, at, this, key);
        }
    }

    private void appendEdges() {
        pendingCount = roundEdges.size();
        for (int index = 0; index < roundEdges.size(); index++) {
            appendEdge(roundEdges.getInt(index));
        }
        roundEdges.clear();
    }

    private void appendEdge(int index) {
        Edge edge = edges.get(index);
        int shardId = services.context().partitioner().getShard(keys.getHash(keyIndexes[2 * index]));
        NodeFacts target = nodes[keyIndexes[2 * index + 1]];
        if (isLeftToLeader[keyIndexes[2 * index]]) {
            services.appends().appendUnresolvedEdge(shardId, edge, target, this, index);
        } else {
            services.appends().appendEdge(shardId, edge, nodes[keyIndexes[2 * index]], target, this, index);
        }
    }

    private void finishEdge() {
        if (--pendingCount > 0) {
            return;
        }
        if (!roundEdges.isEmpty()) {
            Arrays.fill(isLeftToLeader, false);
            start();
            return;
        }
        services.context().view().observeVersion(version);
        services.context().addCount(Counter.EDGES_WRITTEN, edges.size());
        check.readAt(version, this::completeCheck);
    }

    private void completeCheck(NodeReader reader) {
        services.ledgerGate().runWhenKnown(this, version, () -> sendResult(reader));
    }

    /** During a restore the edges are stored, and only the check is refused. */
    private void sendResult(NodeReader reader) {
        RestoreState restore = services.context().view().getLedger().content().restore();
        if (!checkKeys.isEmpty() && restore != null) {
            fail(ErrorCode.UNAVAILABLE, restore.createStatus().description());
        } else if (!checkKeys.isEmpty() && services.ledgerGate().isSkipped(version)) {
            fail(ErrorCode.UNAVAILABLE, "a restore ended during this check; send it again");
        } else {
            complete(new Components(reader.listStates(), new ReadStamp(version, ReadStamp.NO_LAG)));
        }
    }
}
