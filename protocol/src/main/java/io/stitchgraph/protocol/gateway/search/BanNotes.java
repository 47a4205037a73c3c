package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Labels;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.function.Consumer;

/** Reads why the node at the end of a path is banned. */
final class BanNotes {
    private BanNotes() {}

    /** Passes path with the note that its last node has at version, or fails request. A path that was not found needs no call. */
    static void addNote(
            Services services, Request<?> request, GraphPath path, long version, Consumer<GraphPath> onNoted) {
        if (!path.isFound()) {
            onNoted.accept(path);
            return;
        }
        byte[] key = path.nodes().getLast();
        services.dispatcher()
                .startCall(
                        services.context().partitioner().getShard(key),
                        new GroupRequest.Scan(
                                GroupRequest.Scan.Kind.BAN_NOTE,
                                Labels.NONE,
                                version,
                                GroupRequest.Scan.encodeNeighborPosition(key, new byte[0]),
                                1),
                        Call.createFor(
                                request,
                                response -> onNoted.accept(path.withBanNote(
                                        GroupRequest.Scan.decodeSlice(response.payload(), BanNote::decode)
                                                .items()
                                                .getFirst()))));
    }
}
