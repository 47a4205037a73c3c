package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.ComponentReads;
import io.stitchgraph.protocol.gateway.read.Services;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Continues a write of edges that names a node which this server knows as blocked, without the edges that do. */
final class BlockedEdgeWrite {
    /** Creates the write of the remaining edges. */
    interface Factory {
        Request<Components> createWrite(List<Edge> edges, Callback<Components> callback);
    }

    private BlockedEdgeWrite() {}

    /** Ends request. Edges that it has stored already are written again, which adds nothing. */
    static void continueWrite(
            Services services, Request<Components> request, List<Edge> edges, List<byte[]> checkKeys, Factory factory) {
        services.blocks().runWhenCurrent(request, version -> {
            var skipped = new BitSet();
            for (int index = 0; index < edges.size(); index++) {
                skipped.set(index, services.blocks().namesBlockedNode(edges.get(index)));
            }
            int[] keptIndexes = IntStream.range(0, edges.size())
                    .filter(index -> !skipped.get(index))
                    .toArray();
            Callback<Components> callback = Callback.create(
                    result -> {
                        result.skippedEdges().forEach(index -> skipped.set(keptIndexes[index]));
                        request.complete(new Components(
                                result.nodes(),
                                result.stamp(),
                                skipped.stream().boxed().toList()));
                    },
                    request::fail);
            if (keptIndexes.length > 0) {
                request.startChild(factory.createWrite(
                        IntStream.of(keptIndexes).mapToObj(edges::get).toList(), callback));
            } else {
                request.startChild(ComponentReads.createRead(services, checkKeys, ReadMode.FRESH, callback));
            }
        });
    }
}
