package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import io.stitchgraph.storage.edge.RemovalRule;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes from which one small removal may have taken an edge: the ends of its edges, and its nodes with their former
 * neighbors. It needs cluster version 7. Owned by the event loop.
 */
final class ReducedNodeRead {
    /** Every gateway with a {@link HubCache} in use makes a call for each listed node. */
    private static final int MAX_LISTED_COUNT = 64;

    private static final int PAGE_BYTES = 16 << 10;

    private final ServerContext context;
    private final GroupCaller caller;
    private final long removalVersion;
    private final Consumer<@Nullable LongList> onEnd;
    private final LongList keyHashes = new LongArrayList();
    private int callCount;
    private boolean isDone;

    /** onEnd receives the hashes of the keys, or null if they are too many or a call has failed. */
    ReducedNodeRead(
            ServerContext context, GroupCaller caller, long removalVersion, Consumer<@Nullable LongList> onEnd) {
        this.context = context;
        this.caller = caller;
        this.removalVersion = removalVersion;
        this.onEnd = onEnd;
    }

    /** The result also covers any other removal after afterVersion, or is null. */
    void start(long afterVersion) {
        callShard(
                context.serverId() % context.settings().shardCount(),
                new GroupRequest.Scan(
                        GroupRequest.Scan.Kind.REMOVAL_LISTS,
                        afterVersion,
                        removalVersion,
                        new byte[0],
                        MAX_LISTED_COUNT),
                payload -> {
                    List<RemovalRule> rules = GroupRequest.Scan.decodeSlice(payload, RemovalRule::decode)
                            .items();
                    if (rules.isEmpty()) {
                        finish(null);
                    }
                    rules.forEach(this::addRule);
                });
    }

    /** onEnd does not run afterwards. */
    void cancel() {
        isDone = true;
    }

    private void addRule(RemovalRule rule) {
        switch (rule) {
            case RemovalRule.Edges(List<Edge> edges) ->
                edges.forEach(edge -> {
                    keyHashes.add(context.partitioner().hashKey(edge.source()));
                    keyHashes.add(context.partitioner().hashKey(edge.target()));
                });
            case RemovalRule.Nodes(List<byte[]> keys) -> keys.forEach(this::addNode);
            default -> finish(null);
        }
    }

    private void addNode(byte[] key) {
        keyHashes.add(context.partitioner().hashKey(key));
        var requests = new ByteWriter();
        Neighborhood.writeRequest(key, Neighborhood.NO_MAX_DEGREE, PAGE_BYTES, new byte[0], requests);
        callShard(
                context.partitioner().getShard(key),
                new NeighborhoodRequest(
                        removalVersion - 1, ReadPriority.NORMAL, /* isShipped= */ false, Bytes.wrap(requests)),
                payload -> addNeighbors(Neighborhood.decode(payload.openReader())));
    }

    private void addNeighbors(Neighborhood page) {
        var entry = new NeighborEntry();
        for (ByteReader entries = page.entries(); entries.hasRemaining(); ) {
            entry.readEntry(entries);
            keyHashes.add(context.partitioner().hashKey(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength()));
        }
        if (page.nextPosition().length > 0) {
            finish(null);
        }
    }

    private void callShard(int shardId, GroupRequest request, Consumer<Bytes> onPayload) {
        callCount++;
        caller.callGroup(shardId, request, () -> isDone, response -> {
            if (response == null || response.value() != 0) {
                finish(null);
            } else if (!isDone) {
                onPayload.accept(response.payload());
                if (--callCount == 0) {
                    finish(keyHashes);
                }
            }
        });
    }

    private void finish(@Nullable LongList result) {
        if (!isDone) {
            isDone = true;
            onEnd.accept(result);
        }
    }
}
