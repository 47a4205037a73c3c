package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.message.WriteBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write of edges with its check. Its edges go through the label lookups, the summary lookups and the append together,
 * so that each step sends one message to each shard. Endpoint 2i is the source of edge i, and 2i + 1 is its target.
 */
final class EdgeWrite extends Request<Components> implements Lookups.Listener, Appends.Listener {
    private static final Lookups.At ANY_VERSION = new Lookups.At(0, true);

    private final Services services;
    private final List<Edge> edges;
    private final List<byte[]> checkKeys;
    private final long[] labels;
    private final @Nullable Summary[] summaries;
    private final long[] resolvedVersions;
    /** The edges whose labels are being read. An expired edge starts here again. */
    private final IntArrayList unlabeledIndexes = new IntArrayList();
    /** The edges that have their labels and have not been appended. */
    private final IntArrayList labeledIndexes = new IntArrayList();

    private int pendingLookupCount;
    private Lookups.At at = ANY_VERSION;
    private int unstoredCount;
    private long version;

    EdgeWrite(Services services, List<Edge> edges, List<byte[]> checkKeys, Callback<Components> callback) {
        super(callback);
        this.services = services;
        this.edges = edges;
        this.checkKeys = checkKeys;
        labels = new long[2 * edges.size()];
        summaries = new Summary[2 * edges.size()];
        resolvedVersions = new long[edges.size()];
        unstoredCount = edges.size();
    }

    @Override
    void start() {
        for (int index = 0; index < edges.size(); index++) {
            resolveEdge(index);
        }
    }

    @Override
    public Request<?> getRequest() {
        return this;
    }

    @Override
    public void handleNode(int endpoint, long label, boolean banned, long readVersion) {
        labels[endpoint] = label;
        summaries[endpoint] = null;
        finishLookup(endpoint / 2, readVersion);
    }

    @Override
    public void handleSummary(int endpoint, @Nullable Summary summary, long readVersion) {
        summaries[endpoint] = summary;
        finishLookup(endpoint / 2, readVersion);
    }

    @Override
    public void handleStored(long storedVersion) {
        version = Math.max(version, storedVersion);
        if (--unstoredCount > 0) {
            return;
        }
        services.context().view().observeVersion(version);
        services.context().addCount(Counter.EDGES_WRITTEN, edges.size());
        var stamp = new ReadStamp(version, ReadStamp.NO_LAG);
        NodeReader.readNodes(
                services,
                this,
                checkKeys,
                version,
                NodeReader.Purpose.COUNTS,
                nodes -> complete(new Components(nodes.listStates(), stamp)));
    }

    @Override
    public void handleExpired(int index, long minVersion) {
        at = new Lookups.At(Math.max(at.version(), minVersion), true);
        resolveEdge(index);
    }

    private void resolveEdge(int index) {
        resolvedVersions[index] = WriteBatch.NO_FACTS;
        unlabeledIndexes.add(index);
        pendingLookupCount += 2;
        services.lookups().findNode(edges.get(index).source(), at, this, 2 * index);
        services.lookups().findNode(edges.get(index).target(), at, this, 2 * index + 1);
    }

    private void finishLookup(int index, long readVersion) {
        resolvedVersions[index] = Math.min(resolvedVersions[index], readVersion);
        if (--pendingLookupCount > 0) {
            return;
        }
        unlabeledIndexes.forEach(this::findSummaries);
        labeledIndexes.addAll(unlabeledIndexes);
        unlabeledIndexes.clear();
        if (pendingLookupCount == 0) {
            labeledIndexes.forEach(this::appendEdge);
            labeledIndexes.clear();
        }
    }

    /** Edges are only added, so nodes that shared a label at any version are still connected. */
    private boolean isRedundant(int index) {
        return labels[2 * index] != Labels.NONE && labels[2 * index] == labels[2 * index + 1];
    }

    private void findSummaries(int index) {
        for (int side = 2 * index; side < 2 * index + 2 && !isRedundant(index); side++) {
            if (labels[side] != Labels.NONE && !services.heavyCache().isHeavy(labels[side])) {
                pendingLookupCount++;
                services.lookups().findSummary(labels[side], at, this, side);
            }
        }
    }

    private void appendEdge(int index) {
        Edge edge = edges.get(index);
        if (isRedundant(index)) {
            services.appends().appendRedundantEdge(edge, this, index);
            return;
        }
        var source = new Endpoint(edge.source(), labels[2 * index], summaries[2 * index]);
        var target = new Endpoint(edge.target(), labels[2 * index + 1], summaries[2 * index + 1]);
        services.appends().appendMergingEdge(edge, source, target, resolvedVersions[index], this, index);
    }
}
