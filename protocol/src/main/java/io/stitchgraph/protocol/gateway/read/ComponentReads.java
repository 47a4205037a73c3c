package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.call.SlicedRequest;
import java.util.List;
import java.util.stream.Stream;

/** Creates the reads of the components of some keys. */
public final class ComponentReads {
    private ComponentReads() {}

    public static Request<Components> createRead(
            Services services, List<byte[]> keys, ReadMode mode, Callback<Components> callback) {
        var body = new PointRead<>(
                services, keys, NodeReader.Purpose.COUNTS, (nodes, stamp) -> new Components(nodes.listStates(), stamp));
        var read = new Read<>(services, mode, body, callback);
        return keys.isEmpty() ? read.allowDuringRestore() : read;
    }

    /**
     * The first slice selects the version, and the others are pinned to it. A stale read of several slices is served as
     * a fresh one, because its lag would grow while they wait.
     */
    public static Request<Components> createSlicedRead(
            Services services, List<byte[]> keys, ReadMode mode, Callback<Components> callback) {
        return new SlicedRequest<byte[], Components>(
                services.context(),
                services.bulkReads(),
                keys,
                index -> keys.get(index).length,
                (slice, _, isLast, earlier, onResult) -> {
                    ReadMode firstMode = mode instanceof ReadMode.Stale && !isLast ? ReadMode.FRESH : mode;
                    return createRead(
                            services,
                            slice,
                            earlier == null
                                    ? firstMode
                                    : new ReadMode.Pinned(earlier.stamp().version()),
                            earlier == null || mode instanceof ReadMode.Pinned
                                    ? onResult
                                    : Callback.create(
                                            onResult::handleSuccess,
                                            (code, message) -> onResult.handleFailure(
                                                    code == ErrorCode.VERSION_EXPIRED ? ErrorCode.UNAVAILABLE : code,
                                                    message)));
                },
                (earlier, later) -> new Components(
                        Stream.concat(earlier.nodes().stream(), later.nodes().stream())
                                .toList(),
                        earlier.stamp()),
                callback);
    }
}
