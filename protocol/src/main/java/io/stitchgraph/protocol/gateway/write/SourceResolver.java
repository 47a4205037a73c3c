package io.stitchgraph.protocol.gateway.write;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.HedgePolicy;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GatewayRequest.UnresolvedAppend;
import io.stitchgraph.protocol.message.GatewayRequest.UnresolvedEdge;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.WriteBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes the appends of other gateways on the server of the shard's leader, where a source's label is a local lookup.
 * That saves two frames for each source. After any failure the caller resolves the edges itself, so that its error names
 * the shard that is unavailable. Owned by the event loop.
 */
public final class SourceResolver {
    /** Shorter than the caller's wait before it resends the append. */
    private static final long TIMEOUT_NANOS = HedgePolicy.SLOW_OPERATION_NANOS / 2;

    private static final int MAX_COST = 65_536;

    private final Services services;
    private final Admission admission;

    public SourceResolver(Services services) {
        this.services = services;
        admission = new Admission(services.context(), "appends");
    }

    /** Either passes the resolved append to onResolved, or answers caller. */
    public void resolveAppend(Caller caller, UnresolvedAppend append, Consumer<GroupRequest> onResolved) {
        var callback = new Callback<WriteBatch>() {
            @Override
            public void handleSuccess(WriteBatch batch) {
                onResolved.accept(new GroupRequest.Append(batch, append.needsLeaderAnswer()));
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                caller.sendStatus(CallResponse.Status.RESOLVE_AGAIN, 0);
            }
        };
        admission.startRequest(
                new BatchRequest(append.edges(), callback),
                Admission.REQUEST_COST + append.edges().size(),
                MAX_COST,
                services.context().getTimeouts().extendTimeout(TIMEOUT_NANOS) / MILLISECOND);
    }

    private final class BatchRequest extends Request<WriteBatch> {
        private final List<UnresolvedEdge> unresolvedEdges;
        private final List<Edge> edges;
        private final WriteKeys keys;
        private @Nullable Resolution resolution;

        BatchRequest(List<UnresolvedEdge> unresolvedEdges, Callback<WriteBatch> callback) {
            super(callback);
            this.unresolvedEdges = unresolvedEdges;
            edges = unresolvedEdges.stream().map(UnresolvedEdge::edge).toList();
            keys = new WriteKeys(services.context().partitioner(), edges, List.of());
        }

        @Override
        public void start() {
            var indexes = new IntArrayList(edges.size());
            resolution = new Resolution(
                    services, this, keys, indexes, Lookups.At.ANY_VERSION, /* isPayment= */ false, this::buildBatch);
            for (UnresolvedEdge edge : unresolvedEdges) {
                resolution.addKnownFacts(indexes.size(), edge);
                indexes.add(indexes.size());
            }
            resolution.start(/* checkKeyCount= */ 0, /* defersSources= */ false);
        }

        private void buildBatch() {
            Resolution facts = Objects.requireNonNull(resolution);
            var builder = new WriteBatchBuilder();
            for (int edge = 0; edge < edges.size(); edge++) {
                builder.addEdge(
                        edges.get(edge),
                        facts.getPairFacts(keys.getSource(edge)),
                        facts.getPairFacts(keys.getTarget(edge)));
            }
            complete(builder.buildBatch(services.context()));
        }
    }
}
