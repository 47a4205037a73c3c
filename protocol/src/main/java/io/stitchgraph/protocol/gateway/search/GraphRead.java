package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request whose body reads what it needs at one committed version, and passes a result. Owned by the event loop. */
final class GraphRead<T> extends Request<T> implements GraphReader {
    /** Receives the result of one read, in one of its consumers. */
    private final class Listener implements Lookups.Listener, NeighborhoodReads.Listener {
        Consumer<NodeState> onNode = _ -> {};
        Consumer<Summary> onSummary = _ -> {};
        Consumer<Neighborhood> onNeighborhood = _ -> {};

        @Override
        public Request<?> getRequest() {
            return GraphRead.this;
        }

        @Override
        public void handleNode(int index, long label, boolean banned, long replicaVersion) {
            onNode.accept(new NodeState(label, banned));
        }

        @Override
        public void handleSummary(int index, @Nullable Summary summary, long replicaVersion) {
            if (summary == null) {
                fail(ErrorCode.UNAVAILABLE, "a label has no summary at version=" + at.version());
            } else {
                onSummary.accept(summary);
            }
        }

        @Override
        public void handleNeighborhood(int index, Neighborhood neighborhood) {
            onNeighborhood.accept(neighborhood);
        }
    }

    private final SearchServices services;
    private final Lookups.At at;
    private final BiConsumer<GraphReader, Consumer<T>> body;

    GraphRead(SearchServices services, long version, BiConsumer<GraphReader, Consumer<T>> body, Callback<T> callback) {
        super(callback);
        this.services = services;
        this.body = body;
        at = new Lookups.At(version, false);
    }

    @Override
    public void start() {
        body.accept(this, this::complete);
    }

    @Override
    public void readNeighborhood(byte[] key, int pageBytes, byte[] position, Consumer<Neighborhood> next) {
        var listener = new Listener();
        listener.onNeighborhood = next;
        Neighborhood.writeRequest(
                key,
                Neighborhood.NO_MAX_DEGREE,
                pageBytes,
                position,
                services.neighborhoods()
                        .startItem(
                                services.gateway().context().partitioner().hashKey(key),
                                at.version(),
                                ReadPriority.NORMAL,
                                listener,
                                0));
    }

    @Override
    public void findNode(byte[] key, Consumer<NodeState> next) {
        var listener = new Listener();
        listener.onNode = next;
        services.gateway().lookups().findNodes(List.of(key), at, listener);
    }

    @Override
    public void findSummary(long label, Consumer<Summary> next) {
        Summary cached = services.gateway().heavyCache().findSummary(label, at.version());
        if (cached != null) {
            services.gateway().context().platform().loop().execute(() -> {
                if (!isDone()) {
                    next.accept(cached);
                }
            });
            return;
        }
        var listener = new Listener();
        listener.onSummary = next;
        services.gateway().lookups().findSummary(label, at, listener, 0);
    }
}
