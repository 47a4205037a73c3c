package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a component's members or edges, shard by shard in ascending order. It asks ahead in as many shards
 * as the page is expected to need, so a small component takes one round trip however many shards hold it.
 */
final class PageReader<T> {
    private static final int MAX_SHARDS_AHEAD = 256;
    private static final int EXPECTED_EDGES_PER_NODE = 8;
    private static final int MIN_LIMIT_AHEAD = 32;
    private static final byte[] START = new byte[0];

    /** One scan of one shard. */
    private final class Fetch {
        final int shardId;
        final byte[] position;
        final int skipCount;

        @Nullable
        Slice<T> slice;

        Fetch(int shardId, byte[] position, int skipCount, long itemCount) {
            this.shardId = shardId;
            this.position = position;
            this.skipCount = skipCount;
            int scanLimit = (int) Math.min(Operation.Scan.MAX_LIMIT, skipCount + itemCount);
            var scan = new Operation.Scan(start.kind(), start.label(), start.version(), position, scanLimit);
            startScan(shardId, scan, response -> {
                slice = Operation.Scan.decodeSlice(response.payload(), decoder);
                consumeSlices();
            });
        }
    }

    private final Services services;
    private final Read<Page<T>> read;
    private final ListingCursor start;
    private final Summary summary;
    private final int limit;
    private final Function<ByteReader, T> decoder;
    private final List<T> items = new ArrayList<>();
    private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
    /** The length of the whole listing, or Long.MAX_VALUE if it is unknown. */
    private final long totalCount;

    private final long expectedCountPerShard;
    private int nextShardId;
    private int pendingScanCount;
    private boolean isFirstPage;
    private boolean isFinished;
    private @Nullable String nextCursor;

    PageReader(
            Services services,
            Read<Page<T>> read,
            ListingCursor start,
            Summary summary,
            int limit,
            Function<ByteReader, T> decoder) {
        this.services = services;
        this.read = read;
        this.start = start;
        this.summary = summary;
        this.limit = limit;
        this.decoder = decoder;
        totalCount = switch (start.kind()) {
            case MEMBERS -> summary.size();
            case BANNED_MEMBERS -> summary.bannedCount();
            default -> Long.MAX_VALUE;
        };
        long expectedCount = Math.min(totalCount, summary.size() * EXPECTED_EDGES_PER_NODE);
        long shardCount = IntStream.iterate(
                        summary.shards().getNextShard(0),
                        id -> id >= 0,
                        id -> summary.shards().getNextShard(id + 1))
                .count();
        expectedCountPerShard = expectedCount / shardCount;
    }

    /**
     * A listing needs every shard with members, so its first page waits for an answer from each, also from those that
     * contribute no item to it. A listing that lacks a majority is then refused at its start.
     */
    void readFirstPage() {
        isFirstPage = true;
        isFinished = totalCount == 0;
        if (totalCount > 0) {
            readPage();
        }
        for (int shardId = totalCount > 0 ? nextShardId : summary.shards().getNextShard(0);
                shardId >= 0;
                shardId = summary.shards().getNextShard(shardId + 1)) {
            var scan = new Operation.Scan(Operation.Scan.Kind.MEMBERS, start.label(), start.version(), START, 1);
            startScan(shardId, scan, _ -> {});
        }
    }

    void readPage() {
        if (totalCount == 0) {
            finishPage(null);
            return;
        }
        int shardId = summary.shards().getNextShard(start.shardId());
        fetches.addLast(new Fetch(shardId, start.position(), start.skipCount(), limit));
        nextShardId = summary.shards().getNextShard(shardId + 1);
        fetchAhead();
    }

    private void fetchAhead() {
        int missingCount = limit - items.size();
        while (nextShardId >= 0
                && fetches.size() < MAX_SHARDS_AHEAD
                && fetches.size() * expectedCountPerShard <= missingCount) {
            long itemCount = Math.min(missingCount, MIN_LIMIT_AHEAD + 4 * expectedCountPerShard);
            fetches.addLast(new Fetch(nextShardId, START, 0, itemCount));
            nextShardId = summary.shards().getNextShard(nextShardId + 1);
        }
    }

    private void consumeSlices() {
        while (!isFinished && fetches.getFirst().slice != null) {
            Fetch fetch = fetches.removeFirst();
            consumeSlice(fetch, Objects.requireNonNull(fetch.slice));
        }
    }

    private void consumeSlice(Fetch fetch, Slice<T> slice) {
        int sliceSize = slice.items().size();
        int firstIndex = Math.min(fetch.skipCount, sliceSize);
        int endIndex = Math.min(sliceSize, firstIndex + limit - items.size());
        items.addAll(slice.items().subList(firstIndex, endIndex));
        byte[] nextPosition = slice.nextPosition();
        int followingShardId = summary.shards().getNextShard(fetch.shardId + 1);
        if (start.listedCount() + items.size() == totalCount) {
            finishPage(null);
        } else if (endIndex < sliceSize) {
            finishPage(createCursor(fetch.shardId, fetch.position, endIndex));
        } else if (nextPosition != null && items.size() == limit) {
            finishPage(createCursor(fetch.shardId, nextPosition, 0));
        } else if (nextPosition != null) {
            fetches.addFirst(
                    new Fetch(fetch.shardId, nextPosition, fetch.skipCount - firstIndex, limit - items.size()));
        } else if (followingShardId < 0) {
            if (totalCount == Long.MAX_VALUE) {
                finishPage(null);
            } else if (isFirstPage) {
                throw new IllegalStateException("label=%d at version=%d lists %d members, but its summary has %d"
                        .formatted(start.label(), start.version(), start.listedCount() + items.size(), totalCount));
            } else {
                isFinished = true;
                read.fail(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
            }
        } else if (items.size() == limit) {
            finishPage(createCursor(followingShardId, START, 0));
        } else {
            fetchAhead();
        }
    }

    private String createCursor(int shardId, byte[] position, int skipCount) {
        long listedCount = start.listedCount() + items.size();
        return new ListingCursor(
                        start.kind(), start.label(), start.version(), listedCount, shardId, position, skipCount)
                .format(services.context().partitioner());
    }

    private void startScan(int shardId, Operation.Scan scan, Consumer<CallResponse> onResponse) {
        pendingScanCount++;
        services.dispatcher().startCall(shardId, scan, Call.createFor(read, response -> {
            onResponse.accept(response);
            pendingScanCount--;
            if (isFirstPage && isFinished && pendingScanCount == 0) {
                sendPage();
            }
        }));
    }

    private void finishPage(@Nullable String cursor) {
        isFinished = true;
        nextCursor = cursor;
        if (!isFirstPage) {
            sendPage();
        }
    }

    private void sendPage() {
        read.finish(
                stamp -> new Page<>(Labels.formatComponentId(start.label()), summary.size(), items, nextCursor, stamp));
    }
}
