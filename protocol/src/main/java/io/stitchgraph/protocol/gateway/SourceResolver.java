package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs and bounds this server's {@link SourceResolution}s. One that is refused or slow goes back to its gateway, which
 * then resolves both endpoints itself and can name an unavailable shard. Owned by the event loop.
 */
final class SourceResolver {
    private static final int MAX_EDGES_IN_FLIGHT = 16_384;
    private static final long TIMEOUT_MILLIS = 80;

    private final Services services;
    private final Admission admission;

    SourceResolver(Services services) {
        this.services = services;
        admission = new Admission(services.context(), "resolutions");
    }

    void resolveSources(Caller caller, Operation.Append append, Consumer<Operation.Append> onResolved) {
        var resolution = new SourceResolution(services, append, new Callback<>() {
            @Override
            public void handleSuccess(WriteBatch batch) {
                onResolved.accept(new Operation.Append(batch, List.of(), append.needsLeaderAnswer()));
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                caller.sendStatus(CallResponse.Status.RESOLVE_AGAIN, 0);
            }
        });
        admission.startRequest(
                resolution,
                append.unresolvedEdges().size(),
                MAX_EDGES_IN_FLIGHT,
                TIMEOUT_MILLIS + services.context().getSlackNanos() / MILLISECOND);
    }
}
