package io.stitchgraph.protocol.gateway.listing;

import static io.stitchgraph.protocol.gateway.listing.ListingCursor.START;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ExportChunk.Section;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.SalvagedWrites;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the reads that page through a component or export the graph. */
public final class Listings {
    private final Services services;

    public Listings(Services services) {
        this.services = services;
    }

    /** Returns null if start has a cursor that is not one of kind, where MEMBERS includes BANNED_MEMBERS. */
    public <T> @Nullable Read<Page<T>> createPageRead(
            GroupRequest.Scan.Kind kind,
            ListingStart start,
            int limit,
            Function<ByteReader, T> decoder,
            Callback<Page<T>> callback) {
        boolean isMembers = kind == GroupRequest.Scan.Kind.MEMBERS;
        return switch (start) {
            case ListingStart.Node node -> {
                Read.Body<Page<T>> body = (read, version) -> readFirstPage(read, version, kind, node, limit, decoder);
                yield new Read<>(services, node.mode(), body, callback);
            }
            case ListingStart.ComponentId(String componentId, boolean bannedOnly, ReadMode mode) -> {
                Read.Body<Page<T>> body = (read, version) -> new MemberFinder(services, read, version, key -> {
                            if (key == null) {
                                sendEmptyPage(read);
                            } else {
                                var node = new ListingStart.Node(key, bannedOnly, mode);
                                readFirstPage(read, version, kind, node, limit, decoder);
                            }
                        })
                        .findMember(componentId);
                yield new Read<>(services, mode, body, callback);
            }
            case ListingStart.Cursor text -> {
                ListingCursor cursor =
                        ListingCursor.parse(text.cursor(), services.context().partitioner());
                if (cursor == null
                        || (cursor.kind() != kind
                                && !(isMembers && cursor.kind() == GroupRequest.Scan.Kind.BANNED_MEMBERS))) {
                    yield null;
                }
                Read.Body<Page<T>> body = (read, _) -> readLaterPage(read, cursor, limit, decoder);
                yield new Read<>(services, new ReadMode.Pinned(cursor.version()), body, callback);
            }
        };
    }

    /** Reads a page of one node's ban history, and then its times from the root. Returns null like {@link #createPageRead}. */
    public @Nullable Read<Page<BanEvent>> createBanHistoryRead(
            ListingStart start, int limit, Callback<Page<BanEvent>> callback) {
        var kind = GroupRequest.Scan.Kind.NODE_BAN_CHANGES;
        if (start instanceof ListingStart.Node node) {
            return createDatedRead(
                    node.mode(),
                    (read, version) -> readFirstPage(read, version, kind, node, limit, BanChange::decode),
                    callback);
        }
        ListingCursor cursor = start instanceof ListingStart.Cursor text
                ? ListingCursor.parse(text.cursor(), services.context().partitioner())
                : null;
        return cursor == null || cursor.kind() != kind
                ? null
                : createDatedRead(
                        new ReadMode.Pinned(cursor.version()),
                        (read, _) -> readLaterPage(read, cursor, limit, BanChange::decode),
                        callback);
    }

    private Read<Page<BanEvent>> createDatedRead(
            ReadMode mode, Read.Body<Page<BanChange>> pageBody, Callback<Page<BanEvent>> callback) {
        Read.Body<Page<BanEvent>> body = (read, version) -> read.startChild(new Read<>(
                services,
                new ReadMode.Pinned(version),
                pageBody,
                Callback.create(
                        page -> addTimes(read, page),
                        // With that message, a read that has selected its version fails as UNAVAILABLE.
                        (code, message) -> read.fail(
                                code, code == ErrorCode.VERSION_EXPIRED ? Request.EXPIRED_MESSAGE : message))));
        return new Read<>(services, mode, body, callback);
    }

    private void addTimes(Read<Page<BanEvent>> read, Page<BanChange> page) {
        List<BanChange> changes = List.copyOf(page.items());
        read.startChild(new BanTimes(
                services,
                changes,
                page.stamp().version(),
                Callback.create(
                        times -> {
                            List<BanEvent> events = IntStream.range(0, changes.size())
                                    .mapToObj(index -> new BanEvent(changes.get(index), times.get(index)))
                                    .toList();
                            read.finish(stamp ->
                                    new Page<>(page.componentId(), page.size(), events, page.nextCursor(), stamp));
                        },
                        read::fail)));
    }

    /** An export takes each shard in turn: its ban changes, edges and bare nodes, or its nodes. */
    public Read<ExportChunk> createExportRead(
            ReadMode mode, LongFunction<ExportChunk.Position> positionAt, Callback<ExportChunk> callback) {
        Read.Body<ExportChunk> body = (read, version) -> {
            ExportChunk.Position position = positionAt.apply(version);
            ImportState imports = services.context().view().getMetadata().imports();
            if (imports.isReadOnly() && imports.applied().version() == 0 && isPartOfCopy(position.section())) {
                read.fail(
                        ErrorCode.FAILED_PRECONDITION,
                        imports.describeReadOnly() + ", and has no export while its first copy is incomplete");
            } else if (position.getAfterVersion() == 0) {
                readExportChunk(read, position); // The empty graph needs no history.
            } else {
                services.metadataBarrier()
                        .runIfReadable(
                                read, position.getAfterVersion(), version, () -> readExportChunk(read, position));
            }
        };
        var read = new Read<>(services, mode, body, callback);
        return positionAt.apply(0).section() == Section.KEYS ? read.allowDuringRestore() : read;
    }

    /** Returns whether section belongs to an export that stands for the whole graph. */
    private static boolean isPartOfCopy(Section section) {
        return section != Section.KEYS && section != Section.SALVAGE && section != Section.UNSHIPPED_EDGES;
    }

    private <T> void readFirstPage(
            Read<Page<T>> read,
            long version,
            GroupRequest.Scan.Kind kind,
            ListingStart.Node node,
            int limit,
            Function<ByteReader, T> decoder) {
        GroupRequest.Scan.Kind scanKind = kind == GroupRequest.Scan.Kind.MEMBERS && node.bannedOnly()
                ? GroupRequest.Scan.Kind.BANNED_MEMBERS
                : kind;
        new NodeReader(services, read, List.of(node.key()), NodeReader.Purpose.LISTING).readAt(version, nodes -> {
            Summary summary = nodes.getSummary(0);
            if (summary == null) {
                sendEmptyPage(read);
            } else {
                ListingCursor cursor = createFirstCursor(scanKind, node.key(), nodes.getLabel(0), version);
                new PageReader<>(services, read, cursor, limit, decoder).readFirstPage(summary);
            }
        });
    }

    private static <T> void sendEmptyPage(Read<Page<T>> read) {
        read.finish(stamp -> new Page<>(null, 0, List.of(), null, stamp));
    }

    /** A node's own edges and ban changes are all on its shard. */
    private ListingCursor createFirstCursor(GroupRequest.Scan.Kind kind, byte[] key, long label, long version) {
        if (kind != GroupRequest.Scan.Kind.NEIGHBORS && kind != GroupRequest.Scan.Kind.NODE_BAN_CHANGES) {
            return new ListingCursor(kind, label, version, 0, List.of(), 0);
        }
        Partitioner partitioner = services.context().partitioner();
        byte[] position = GroupRequest.Scan.encodeNeighborPosition(key, ListingCursor.START);
        var shard = new ListingCursor.OpenShard(partitioner.getShard(key), position, 0);
        return new ListingCursor(kind, label, version, 0, List.of(shard), partitioner.getShardCount());
    }

    private <T> void readLaterPage(
            Read<Page<T>> read, ListingCursor cursor, int limit, Function<ByteReader, T> decoder) {
        var reader = new PageReader<>(services, read, cursor, limit, decoder);
        var listener = new Lookups.Listener() {
            @Override
            public Request<?> getRequest() {
                return read;
            }

            @Override
            public void handleNode(int index, long label, boolean banned, long version) {
                throw new IllegalStateException("a later page looks up no node");
            }

            @Override
            public void handleSummary(int index, @Nullable Summary summary, long version) {
                reader.handleSummary(summary);
            }
        };
        reader.readLaterPage();
        services.lookups().findSummary(cursor.label(), new Lookups.At(cursor.version(), false), listener, 0);
    }

    private void readExportChunk(Read<ExportChunk> read, ExportChunk.Position position) {
        GroupRequest.Scan.Kind kind = switch (position.section()) {
            case BAN_CHANGES -> GroupRequest.Scan.Kind.NOTED_BAN_CHANGES;
            case EDGES -> GroupRequest.Scan.Kind.ALL_EDGES;
            case BARE_NODES -> GroupRequest.Scan.Kind.BARE_NODES;
            case NODES, KEYS -> GroupRequest.Scan.Kind.ALL_NODES;
            case UNSHIPPED_EDGES -> GroupRequest.Scan.Kind.UNSHIPPED_EDGES;
            case SALVAGE -> GroupRequest.Scan.Kind.SALVAGE;
            case REMOVED_NODES -> GroupRequest.Scan.Kind.REMOVED_NODES;
            case REMOVED_EDGES -> GroupRequest.Scan.Kind.REMOVED_EDGES;
        };
        int shardId = position.shardId();
        var scan = new GroupRequest.Scan(
                kind,
                position.getAfterVersion(),
                kind == GroupRequest.Scan.Kind.SALVAGE ? 0 : position.version(),
                position.shardPosition(),
                GroupRequest.Scan.MAX_LIMIT);
        if (kind == GroupRequest.Scan.Kind.UNSHIPPED_EDGES) {
            OriginPosition origin = OriginPosition.decode(position);
            scan = new GroupRequest.Scan(kind, shardId, 0, origin.logPosition(), scan.limit());
            shardId = origin.originId();
        }
        var slice = new ScanSlice(services, read, shardId, scan, mayBeEmpty(position) ? 0 : scan.limit(), response -> {
            if (position.section() == Section.BAN_CHANGES || position.section() == Section.SALVAGE) {
                addTimes(read, position, decodeChunk(position, response.payload()));
            } else {
                read.finish(_ -> decodeChunk(position, response.payload()));
            }
        });
        services.bulkReads().submitSlice(read, 1, slice);
    }

    /** A pinned full export must also work without the root, since it may be the only way to save the data. */
    private void addTimes(Read<ExportChunk> read, ExportChunk.Position position, ExportChunk chunk) {
        Callback<List<Long>> onTimes =
                Callback.create(times -> read.finish(_ -> chunk.withBanTimes(times)), (code, message) -> {
                    if (code == ErrorCode.UNAVAILABLE && position.increment() == null) {
                        read.finish(_ -> chunk);
                    } else {
                        read.fail(code, message);
                    }
                });
        read.startChild(new BanTimes(services, chunk.banChanges(), position.version(), onTimes));
    }

    /** Most sections of an increment's head have few items or none, so their first scans need not wait for each other. */
    private static boolean mayBeEmpty(ExportChunk.Position position) {
        return position.getAfterVersion() > 0
                && position.shardPosition().length == 0
                && position.section() != Section.KEYS
                && position.section() != Section.EDGES
                && position.section() != Section.BARE_NODES;
    }

    private ExportChunk decodeChunk(ExportChunk.Position position, Bytes payload) {
        List<VersionedEdge> edges = List.of();
        List<BanChange> banChanges = List.of();
        List<ExportChunk.Node> nodes = List.of();
        List<BareNode> bareNodes = List.of();
        List<byte[]> removedNodes = List.of();
        List<Edge> removedEdges = List.of();
        Slice<?> decodedSlice = switch (position.section()) {
            case BAN_CHANGES -> {
                Slice<BanChange> slice = GroupRequest.Scan.decodeSlice(payload, BanChange::decode);
                banChanges = slice.items();
                yield slice;
            }
            case EDGES, UNSHIPPED_EDGES -> {
                Slice<VersionedEdge> slice = GroupRequest.Scan.decodeSlice(payload, VersionedEdge::decode);
                edges = slice.items();
                yield slice;
            }
            case BARE_NODES -> {
                Slice<BareNode> slice = GroupRequest.Scan.decodeSlice(payload, BareNode::decode);
                bareNodes = slice.items();
                yield slice;
            }
            case REMOVED_NODES -> {
                Slice<byte[]> slice = GroupRequest.Scan.decodeSlice(payload, ByteReader::readBytes);
                removedNodes = slice.items();
                yield slice;
            }
            case REMOVED_EDGES -> {
                Slice<Edge> slice = GroupRequest.Scan.decodeSlice(payload, Edge::decode);
                removedEdges = slice.items();
                yield slice;
            }
            case SALVAGE -> {
                Slice<SalvagedWrites> slice = GroupRequest.Scan.decodeSlice(payload, SalvagedWrites::decode);
                SalvagedWrites writes = slice.items().getFirst();
                edges = writes.edges();
                banChanges = writes.banChanges();
                bareNodes = writes.bareNodes();
                yield slice;
            }
            case KEYS -> {
                Slice<ExportChunk.Node> slice = GroupRequest.Scan.decodeSlice(
                        payload,
                        reader ->
                                new ExportChunk.Node(LabeledNode.decode(reader).key(), null, false));
                nodes = slice.items();
                yield slice;
            }
            case NODES -> {
                // The items are decoded on the thread that reads them, so they get the immutable metadata.
                ClusterMetadata metadata =
                        services.context().view().getMetadata().content();
                Slice<ExportChunk.Node> slice = GroupRequest.Scan.decodeSlice(payload, reader -> {
                    LabeledNode node = LabeledNode.decode(reader);
                    return new ExportChunk.Node(node.key(), metadata.formatComponentId(node.label()), node.banned());
                });
                nodes = slice.items();
                yield slice;
            }
        };
        ExportChunk.Position next = advance(position, decodedSlice.nextPosition());
        return new ExportChunk(
                position.version(),
                edges,
                banChanges,
                nodes,
                bareNodes,
                next,
                removedNodes,
                removedEdges,
                banChanges.stream()
                        .map(change -> change.note().originalMillis())
                        .toList());
    }

    private ExportChunk.@Nullable Position advance(ExportChunk.Position position, byte @Nullable [] shardPosition) {
        long version = position.version();
        int shardId = position.shardId();
        int lastShardId = position.lastShardId();
        Section section = position.section();
        if (section == Section.UNSHIPPED_EDGES) {
            byte[] next = OriginPosition.decode(position)
                    .encodeNext(
                            shardPosition,
                            shardId,
                            services.context().settings().shardCount());
            return next == null
                    ? new ExportChunk.Position(version, shardId, lastShardId, Section.SALVAGE, START)
                    : new ExportChunk.Position(version, shardId, lastShardId, section, next);
        }
        if (shardPosition != null) {
            return position.moveTo(shardId, section, shardPosition);
        }
        if (position.increment() != null) {
            return advanceIncrement(position, position.increment());
        }
        if (section == Section.BAN_CHANGES || section == Section.EDGES) {
            Section nextSection = section == Section.EDGES ? Section.BARE_NODES : Section.EDGES;
            return new ExportChunk.Position(version, shardId, lastShardId, nextSection, START);
        }
        Section firstSection = section == Section.BARE_NODES ? Section.BAN_CHANGES : section;
        return shardId == lastShardId
                ? null
                : new ExportChunk.Position(version, shardId + 1, lastShardId, firstSection, START);
    }

    /** Returns the start of the next section. The heads of all shards precede their tails. */
    private static ExportChunk.@Nullable Position advanceIncrement(ExportChunk.Position position, Increment increment) {
        int shardId = position.shardId();
        boolean isLastShard = shardId == position.lastShardId();
        return switch (position.section()) {
            case REMOVED_NODES -> position.moveTo(shardId, Section.REMOVED_EDGES, START);
            case REMOVED_EDGES -> position.moveTo(shardId, Section.BAN_CHANGES, START);
            case BAN_CHANGES -> {
                if (!isLastShard) {
                    yield position.moveTo(shardId + 1, Section.REMOVED_NODES, START);
                }
                yield increment.hasTail() ? position.moveTo(position.firstShardId(), Section.EDGES, START) : null;
            }
            case KEYS -> isLastShard ? null : position.moveTo(shardId + 1, Section.KEYS, START);
            case EDGES -> position.moveTo(shardId, Section.BARE_NODES, START);
            default -> isLastShard ? null : position.moveTo(shardId + 1, Section.EDGES, START);
        };
    }
}
