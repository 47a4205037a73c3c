package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.ReadStamp;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The body of a read of some nodes. In a fresh read, their lookups run while the root confirms the version. */
public final class PointRead<T> implements Read.Body<T> {
    private final Services services;
    private final List<byte[]> keys;
    private final NodeReader.Purpose purpose;
    private final BiFunction<NodeReader, ReadStamp, T> createResult;
    private @Nullable NodeReader earlyReader;

    public PointRead(
            Services services,
            List<byte[]> keys,
            NodeReader.Purpose purpose,
            BiFunction<NodeReader, ReadStamp, T> createResult) {
        this.services = services;
        this.keys = keys;
        this.purpose = purpose;
        this.createResult = createResult;
    }

    @Override
    public void startFresh(Read<T> read) {
        if (services.recentChanges().expectsDigests()) {
            earlyReader = new NodeReader(services, read, keys, purpose);
            earlyReader.startEarly();
        }
    }

    @Override
    public void readAt(Read<T> read, long version) {
        if (earlyReader == null) {
            new NodeReader(services, read, keys, purpose).readAt(version, nodes -> finish(read, nodes));
        } else {
            earlyReader.readAtLeast(version, nodes -> finish(read, nodes));
        }
    }

    private void finish(Read<T> read, NodeReader nodes) {
        read.finishAt(nodes.getVersion(), stamp -> createResult.apply(nodes, stamp));
    }
}
