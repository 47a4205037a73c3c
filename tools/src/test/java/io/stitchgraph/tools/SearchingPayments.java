package io.stitchgraph.tools;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The payments of {@link SpikeBenchmark} with nearestBan. It loads this class by name, because the client of 0.5.0 has no searches. */
public final class SearchingPayments implements SpikeBenchmark.PaymentSender {
    private static final SearchOptions OPTIONS = SearchOptions.DEFAULT.withMaxDegree(100);
    private static final ReadMode EDGE_MODE = ReadMode.stale(1000);

    /** A payment whose search has failed counts as failed. */
    @Override
    public CompletableFuture<Long> sendPayment(AsyncStitchgraph view, List<Edge> edges, String card) {
        return view.writeEdges(edges, List.of(card), OPTIONS, EDGE_MODE).thenApply(result -> {
            if (result.nearestBans().getFirst() instanceof NearestBan.Failure failure) {
                throw new StitchgraphException(failure.code(), failure.message());
            }
            return result.components().getFirst().size();
        });
    }
}
