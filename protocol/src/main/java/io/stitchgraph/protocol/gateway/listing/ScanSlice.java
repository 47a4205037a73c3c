package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.call.ResponseWindow;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.function.Consumer;

/** One scan of a listing or an export, as a slice of the {@link BulkQueue}. expectedCount estimates its items. */
record ScanSlice(
        Services services,
        Request<?> request,
        int shardId,
        GroupRequest.Scan scan,
        int expectedCount,
        Consumer<CallResponse> onResponse)
        implements BulkQueue.Slice {
    private static final int MEMBERS_PER_COST = 16;
    private static final int OTHER_ITEMS_PER_COST = 4;

    /** Parallel scans go to different servers, so a larger cluster has more in flight (journal/real-size.md). */
    private static final int SERVERS_PER_SCAN = 8;

    @Override
    public long start(Runnable onEnd) {
        ResponseWindow.ItemSize itemSize = services.dispatcher().getItemSize(scan.kind());
        services.dispatcher()
                .getBulkWindow()
                .startCall(
                        shardId, scan, () -> itemSize.estimateBytes(scan.limit()), Call.createFor(request, response -> {
                            itemSize.addSample(response.payload().length(), scan.limit());
                            onEnd.run();
                            onResponse.accept(response);
                        }));
        int scanCount =
                Math.max(1, services.context().view().getPlacement().servers().size() / SERVERS_PER_SCAN);
        return 1L + expectedCount / (scan.listsMembers() ? MEMBERS_PER_COST : OTHER_ITEMS_PER_COST) / scanCount;
    }
}
