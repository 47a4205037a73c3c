package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.BallRequest.NextPage;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadCallback;
import io.stitchgraph.storage.edge.ReadPriority;
import io.stitchgraph.storage.edge.RecentSources;
import io.stitchgraph.storage.edge.Removal;
import io.stitchgraph.storage.edge.RemovalRule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one {@link BallRequest} on a replica that has its version. Owned by the event loop. */
final class BallScan {
    private static final int MAX_CHANGE_COUNT = 32_768;
    private static final int FIRST_PAGE_BYTES = 16 << 10;
    private static final int NEXT_PAGE_BYTES = 64 << 10;
    private static final byte[] FIRST_POSITION = {};

    private final ServerContext context;
    private final int shardId;
    private final EdgeStore store;
    private final BooleanSupplier isAbandoned;
    private final Consumer<@Nullable Bytes> onResult;
    private final ByteWriter result = new ByteWriter();
    private final LongArrayList neighbors = new LongArrayList();

    /** onResult receives the payload, or null to refuse. */
    BallScan(
            ServerContext context,
            int shardId,
            EdgeStore store,
            BooleanSupplier isAbandoned,
            Consumer<@Nullable Bytes> onResult) {
        this.context = context;
        this.shardId = shardId;
        this.store = store;
        this.isAbandoned = isAbandoned;
        this.onResult = onResult;
    }

    void listBans(BallRequest.ListBans request, LabelIndex index) {
        Slice<BanChange> page = index.listBanChanges(
                request.afterVersion(),
                request.version(),
                request.position(),
                context.getKnob("ballBanPageLimit", 1, GroupRequest.Scan.MAX_LIMIT));
        IntList fingerprints = new IntArrayList();
        for (BanChange change : page.items()) {
            if (change.banned()
                    && (request.afterVersion() > 0
                            || index.findLastBanChanges(change.node(), request.version())
                                    .isBanned())) {
                addIfLocal(change.node(), fingerprints);
            }
        }
        new BallRequest.BannedNodes(fingerprints, Objects.requireNonNullElse(page.nextPosition(), FIRST_POSITION))
                .encode(result);
        onResult.accept(Bytes.wrap(result));
    }

    void listChanges(BallRequest.ListChanges request) {
        RecentSources sources = store.getRecentSources();
        // The files of earlier releases do not tell their last versions.
        long minAfterVersion =
                Math.max(sources.getMinAfterVersion(), context.view().getUpgradeVersion());
        if (minAfterVersion > request.afterVersion() && !request.acceptsGap()) {
            onResult.accept(null);
            return;
        }
        long endVersion = sources.limitRange(
                request.afterVersion(), request.version(), context.getKnob("ballChangeCount", 4, MAX_CHANGE_COUNT));
        boolean hasUnlistedRemoval = false;
        IntList reducedNodes = new IntArrayList();
        IntList removedNodes = new IntArrayList();
        for (Removal removal : store.listRemovals(request.afterVersion(), endVersion)) {
            for (RemovalRule rule : removal.rules()) {
                switch (rule) {
                    case RemovalRule.Edges(var edges) ->
                        edges.forEach(edge -> {
                            addIfLocal(edge.source(), reducedNodes);
                            addIfLocal(edge.target(), reducedNodes);
                        });
                    case RemovalRule.Nodes(var keys) -> keys.forEach(key -> addIfLocal(key, removedNodes));
                    default -> hasUnlistedRemoval = true;
                }
            }
        }
        new BallRequest.ChangedNodes(
                        minAfterVersion,
                        endVersion,
                        sources.listSources(request.afterVersion(), endVersion),
                        reducedNodes,
                        removedNodes,
                        hasUnlistedRemoval)
                .encode(result);
        onResult.accept(Bytes.wrap(result));
    }

    void expandNodes(BallRequest.Expand request, LabelIndex index) {
        List<NextPage> nodes = new ArrayList<>();
        request.fingerprints()
                .forEach(fingerprint -> index.forEachKey(
                        fingerprint, key -> nodes.add(new NextPage(fingerprint, key, FIRST_POSITION))));
        boolean readsEdges = request.afterVersion() < request.version();
        if (request.maxDegree() == Neighborhood.NO_MAX_DEGREE && readsEdges) {
            readEdges(request, nodes);
            return;
        }
        // At one version, the read of the degree also has the edges.
        boolean sharesRead = readsEdges && request.degreeVersion() == request.version();
        List<NextPage> unread = new ArrayList<>();
        readNodes(
                nodes,
                request.degreeVersion(),
                request.maxDegree(),
                sharesRead,
                (node, page) -> {
                    if (page.degree() > request.maxDegree()) {
                        result.writeInt(node.fingerprint()).writeBoolean(true);
                    } else if (readsEdges && !sharesRead) {
                        unread.add(node);
                    } else {
                        writeNode(node, page, request.afterVersion());
                    }
                },
                () -> readEdges(request, unread));
    }

    private void addIfLocal(byte[] key, IntList fingerprints) {
        long keyHash = context.partitioner().hashKey(key);
        if (context.partitioner().getShard(keyHash) == shardId) {
            fingerprints.add(Partitioner.getFingerprint(keyHash));
        }
    }

    private void readEdges(BallRequest.Expand request, List<NextPage> nodes) {
        nodes.addAll(request.nextPages());
        readNodes(
                nodes,
                request.version(),
                Neighborhood.NO_MAX_DEGREE,
                /* readsEdges= */ true,
                (node, page) -> writeNode(node, page, request.afterVersion()),
                () -> onResult.accept(Bytes.wrap(result)));
    }

    private void readNodes(
            List<NextPage> nodes,
            long version,
            long maxDegree,
            boolean readsEdges,
            BiConsumer<NextPage, Neighborhood> onPage,
            Runnable onEnd) {
        if (nodes.isEmpty()) {
            onEnd.run();
            return;
        }
        var requests = new ByteWriter();
        for (NextPage node : nodes) {
            int pageBytes = context.getKnob("ballPageBytes", 16, NEXT_PAGE_BYTES);
            pageBytes = node.position().length == 0 ? Math.min(pageBytes, FIRST_PAGE_BYTES) : pageBytes;
            Neighborhood.writeRequest(node.key(), maxDegree, readsEdges ? pageBytes : 0, node.position(), requests);
        }
        store.readNeighborhoods(
                Bytes.wrap(requests).openReader(),
                version,
                ReadPriority.NORMAL,
                context.getKnob("neighborhoodBytes", 1024, NeighborhoodRequest.MAX_RESPONSE_BYTES),
                new ReadCallback<ByteWriter>(isAbandoned, pages -> {
                    if (pages == null) {
                        onResult.accept(null);
                        return;
                    }
                    int count = 0;
                    for (ByteReader reader = Bytes.wrap(pages).openReader(); reader.hasRemaining(); count++) {
                        onPage.accept(nodes.get(count), Neighborhood.decode(reader));
                    }
                    readNodes(nodes.subList(count, nodes.size()), version, maxDegree, readsEdges, onPage, onEnd);
                }));
    }

    /** Lists each neighbor once, because two nodes often have many edges of different types. */
    private void writeNode(NextPage node, Neighborhood page, long afterVersion) {
        Partitioner partitioner = context.partitioner();
        var entry = new NeighborEntry();
        neighbors.clear();
        for (ByteReader entries = page.entries(); entries.hasRemaining(); ) {
            if (entry.readEntry(entries).getVersion() > afterVersion) {
                neighbors.add(partitioner.hashKey(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength()));
            }
        }
        var distinctHashes = new LongOpenHashSet(neighbors);
        result.writeInt(node.fingerprint()).writeBoolean(false).writeVarint(distinctHashes.size());
        distinctHashes.forEach(keyHash ->
                result.writeVarint(partitioner.getShard(keyHash)).writeInt(Partitioner.getFingerprint(keyHash)));
        result.writeBoolean(page.nextPosition().length > 0);
        if (page.nextPosition().length > 0) {
            new NextPage(node.fingerprint(), node.key(), page.nextPosition()).encode(result);
        }
    }
}
