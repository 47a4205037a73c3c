package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.ReadCallback;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one scan of a component's edges on one shard, from one group of members after another. A position is that of
 * a group, and then that among its edges. Owned by the event loop.
 */
final class ComponentEdgeReader {
    /** The members whose edges are read together. It is part of the cursor format. */
    private static final int MEMBERS_PER_GROUP = 256;
    /** Bounds the work of a scan among members that are the source of few edges. */
    private static final int MAX_GROUP_COUNT = 16;

    private static final byte[] START = new byte[0];

    private final EventLoop loop;
    private final DeltaFollower follower;
    private final EdgeStore store;
    private final GroupRequest.Scan scan;
    private final ReadCallback<Slice<VersionedEdge>> callback;
    private final List<VersionedEdge> edges = new ArrayList<>();
    private int groupCount;

    /** callback receives null if the replica can no longer answer. */
    ComponentEdgeReader(
            EventLoop loop,
            DeltaFollower follower,
            EdgeStore store,
            GroupRequest.Scan scan,
            ReadCallback<Slice<VersionedEdge>> callback) {
        this.loop = loop;
        this.follower = follower;
        this.store = store;
        this.scan = scan;
        this.callback = callback;
    }

    /** @throws io.stitchgraph.platform.CorruptDataException if the scan's position is not valid */
    void readEdges() {
        var position = new ByteReader(scan.position());
        byte[] memberPosition = position.hasRemaining() ? position.readBytes() : START;
        readGroup(memberPosition, position.hasRemaining() ? position.readBytes() : START);
    }

    private void readGroup(byte[] memberPosition, byte[] edgePosition) {
        groupCount++;
        collectMembers(
                new ArrayList<>(),
                memberPosition,
                members -> store.readEdges(
                        members.items(),
                        scan.version(),
                        edgePosition,
                        scan.limit() - edges.size(),
                        new ReadCallback<>(
                                callback.isAbandoned(),
                                slice -> handleGroup(memberPosition, members.nextPosition(), slice))));
    }

    /** A slice of members may end early at former ones, which retention drops. A group must be the same on every replica. */
    private void collectMembers(List<byte[]> members, byte[] position, Consumer<Slice<byte[]>> onCollected) {
        if (callback.isAbandoned().getAsBoolean()
                || !follower.hasApplied(scan.version())
                || scan.version() < follower.getLabels().getBase().version()) {
            callback.accept(null);
            return;
        }
        Slice<byte[]> slice = follower.getLabels()
                .getIndex(scan.version())
                .listMembers(scan.label(), scan.version(), false, position, MEMBERS_PER_GROUP - members.size());
        members.addAll(slice.items());
        byte[] nextPosition = slice.nextPosition();
        if (nextPosition == null || members.size() == MEMBERS_PER_GROUP) {
            onCollected.accept(new Slice<>(members, nextPosition));
        } else {
            loop.schedule(0, () -> collectMembers(members, nextPosition, onCollected));
        }
    }

    private void handleGroup(
            byte[] memberPosition, byte @Nullable [] nextMemberPosition, @Nullable Slice<VersionedEdge> slice) {
        if (slice == null) {
            callback.accept(null);
            return;
        }
        edges.addAll(slice.items());
        byte[] nextEdgePosition = slice.nextPosition();
        if (nextEdgePosition != null) {
            sendSlice(new ByteWriter().writeBytes(memberPosition).writeBytes(nextEdgePosition));
        } else if (nextMemberPosition == null) {
            callback.accept(new Slice<>(edges, null));
        } else if (edges.size() < scan.limit() && groupCount < MAX_GROUP_COUNT && follower.hasApplied(scan.version())) {
            readGroup(nextMemberPosition, START);
        } else {
            sendSlice(new ByteWriter().writeBytes(nextMemberPosition));
        }
    }

    private void sendSlice(ByteWriter nextPosition) {
        callback.accept(new Slice<>(edges, nextPosition.toByteArray()));
    }
}
