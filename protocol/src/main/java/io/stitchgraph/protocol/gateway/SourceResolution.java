package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.NodeFacts;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes another gateway's append on the server of the shard's leader, where a source's label is a local lookup. In a
 * large cluster that saves two frames for each source. Endpoint 2i is the source of edge i, and 2i + 1 is its target.
 */
final class SourceResolution extends Request<WriteBatch> implements Lookups.Listener {
    private final Services services;
    private final WriteBatchBuilder builder = new WriteBatchBuilder();
    private final List<Operation.UnresolvedEdge> edges;
    private final NodeFacts[] nodes;
    private int pendingCount;

    SourceResolution(Services services, Operation.Append append, Callback<WriteBatch> callback) {
        super(callback);
        this.services = services;
        builder.addBatch(append.batch());
        edges = append.unresolvedEdges();
        nodes = new NodeFacts[2 * edges.size()];
    }

    @Override
    void start() {
        pendingCount = edges.size();
        for (int index = 0; index < edges.size(); index++) {
            Edge edge = edges.get(index).edge();
            long sourceHash = services.context().partitioner().hashKey(edge.source());
            nodes[2 * index] = new NodeFacts(sourceHash);
            var target = new NodeFacts(services.context().partitioner().hashKey(edge.target()));
            target.label = edges.get(index).targetLabel();
            target.version = edges.get(index).targetVersion();
            nodes[2 * index + 1] = target;
            services.lookups().findNode(edge.source(), sourceHash, Lookups.At.ANY_VERSION, this, 2 * index);
        }
    }

    @Override
    public Request<?> getRequest() {
        return this;
    }

    @Override
    public void handleNode(int endpoint, long label, boolean banned, long readVersion) {
        nodes[endpoint].label = label;
        nodes[endpoint].version = readVersion;
        if (!WriteBatchBuilder.isRedundant(nodes[endpoint], nodes[endpoint + 1])) {
            findSummary(endpoint);
            findSummary(endpoint + 1);
        }
        finishLookup();
    }

    @Override
    public void handleSummary(int endpoint, @Nullable Summary summary, long readVersion) {
        nodes[endpoint].addSummary(summary, readVersion);
        finishLookup();
    }

    private void findSummary(int endpoint) {
        if (services.heavyCache().needsSummary(nodes[endpoint].label)) {
            pendingCount++;
            services.lookups().findSummary(nodes[endpoint].label, Lookups.At.ANY_VERSION, this, endpoint);
        }
    }

    private void finishLookup() {
        if (--pendingCount == 0) {
            for (int index = 0; index < edges.size(); index++) {
                builder.addEdge(edges.get(index).edge(), nodes[2 * index], nodes[2 * index + 1]);
            }
            complete(builder.buildBatch(services.context()));
        }
    }
}
