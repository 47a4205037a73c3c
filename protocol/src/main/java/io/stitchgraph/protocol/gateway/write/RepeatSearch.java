package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GatewayRequest;
import io.stitchgraph.protocol.placement.Placement;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds out which edges of one payment are stored already. It searches this server's replicas first. If they have all of
 * their edges, the payment is probably a repeat as a whole. Only then does it ask the shards of the other sources, and
 * meanwhile it confirms a read version. Owned by the event loop.
 */
final class RepeatSearch implements ReadVersions.Waiter {
    /** Unless its request ends, it receives exactly one of the last two calls. */
    interface Listener extends ItemBatch.Owner {
        /** The payment will probably be a read. */
        void handleProbableRepeat();

        /** version contains every edge, and every write that was acknowledged before the search began. */
        void handleRepeat(long version);

        /** storedVersions has 0 for each edge that must be written, which is at least one. */
        void handleNewEdges(long[] storedVersions);
    }

    private static final long UNCONFIRMED = -1;

    private final Services services;
    private final RepeatFinder finder;
    private final List<Edge> edges;
    private final WriteKeys keys;
    private final Listener listener;
    private long[] storedVersions = {};
    private int pendingCallCount;
    private long confirmedVersion = UNCONFIRMED;
    private boolean isFinished;

    RepeatSearch(Services services, RepeatFinder finder, List<Edge> edges, WriteKeys keys, Listener listener) {
        this.services = services;
        this.finder = finder;
        this.edges = edges;
        this.keys = keys;
        this.listener = listener;
    }

    void start() {
        if (!finder.findRepeats(edges, keys, this::handleLocalResult)) {
            listener.handleNewEdges(new long[edges.size()]);
        }
    }

    @Override
    public void handleConfirmation(ReadVersions.Confirmation confirmation) {
        confirmedVersion = confirmation.version();
        finishIfDecided();
    }

    @Override
    public void handleUnavailable() {
        if (!isFinished) {
            listener.getRequest()
                    .fail(ErrorCode.UNAVAILABLE, services.dispatcher().describeUnavailable(Placement.ROOT));
        }
    }

    private void handleLocalResult(long[] versions) {
        storedVersions = versions;
        var edgesByRemoteShard = new Int2ObjectArrayMap<IntList>();
        for (int edge = 0; edge < edges.size(); edge++) {
            if (versions[edge] != 0) {
                continue;
            }
            long sourceHash = keys.getHash(keys.getSource(edge));
            if (services.hostsKey(sourceHash)) {
                finishIfDecided();
                return;
            }
            edgesByRemoteShard
                    .computeIfAbsent(services.context().partitioner().getShard(sourceHash), _ -> new IntArrayList())
                    .add(edge);
        }
        if (!listener.getRequest().isDone()) {
            edgesByRemoteShard.forEach(this::searchRemoteShard);
            services.readVersions().confirmVersion(this);
            listener.handleProbableRepeat();
        }
    }

    private void searchRemoteShard(int shardId, IntList indexes) {
        pendingCallCount++;
        services.dispatcher()
                .startCall(
                        shardId,
                        new GatewayRequest.FindRepeats(
                                indexes.intStream().mapToObj(edges::get).toList()),
                        Call.createFor(listener.getRequest(), response -> handleRemoteResult(indexes, response)));
    }

    private void handleRemoteResult(IntList indexes, CallResponse response) {
        ByteReader reader = response.payload().openReader();
        indexes.intStream().forEach(edge -> storedVersions[edge] = reader.readVarint());
        pendingCallCount--;
        finishIfDecided();
    }

    private void finishIfDecided() {
        if (isFinished || pendingCallCount > 0 || listener.getRequest().isDone()) {
            return;
        }
        if (confirmedVersion != UNCONFIRMED) {
            // The round ran beside the remote searches, so they may have found an edge that is newer than its version.
            Arrays.setAll(storedVersions, edge -> storedVersions[edge] > confirmedVersion ? 0 : storedVersions[edge]);
        }
        if (Arrays.stream(storedVersions).anyMatch(version -> version == 0)) {
            isFinished = true;
            listener.handleNewEdges(storedVersions);
        } else if (confirmedVersion != UNCONFIRMED) {
            isFinished = true;
            listener.handleRepeat(confirmedVersion);
        }
    }
}
