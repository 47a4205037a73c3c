package io.stitchgraph.protocol.gateway.listing;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.EncodedList;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.listing.ListingCursor.OpenShard;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a component's members or edges, or of one member's edges, in rounds of parallel scans. A round continues the cursor's open
 * shards and then opens further shards in ascending order, until it expects to fill the page. A small component
 * therefore takes one round, and so does a page of the giant if the cluster has enough shards.
 *
 * <p>A scan's work is bounded, so it ends early among members without edges, such as the leaves of a star, and among the nodes that
 * a removal has taken from the component. The next
 * round then also opens further shards, and those that had items continue first. After a few such rounds the page ends,
 * even if it is empty.
 *
 * <p>A round's results are consumed in the order of its scans once all have arrived, so a page depends only on its
 * cursor and limit. Items are not decoded. Owned by the event loop.
 */
final class PageReader<T> {
    private static final int EXPECTED_EDGES_PER_NODE = 8;
    private static final int MIN_SCAN_LIMIT = 32;
    private static final int MAX_SPARSE_ROUND_COUNT = 12;
    private static final int MIN_DENSE_ROUND_ITEMS = 128;

    // The limits on open shards bound the cursor's length. A position among edges contains keys, so it is long.
    private static final int MAX_OPEN_SHARDS = 64;
    private static final int MAX_OPEN_EDGE_SHARDS = 3;
    private static final int MAX_SHORT_POSITION_BYTES = 16;

    /** One scan of the current round. */
    private static final class Fetch {
        final OpenShard shard;
        final int limit;
        GroupRequest.Scan.@Nullable Result result;

        Fetch(OpenShard shard, int limit) {
            this.shard = shard;
            this.limit = limit;
        }
    }

    private final Services services;
    private final Read<Page<T>> read;
    private final ListingCursor start;
    private final Function<ByteReader, T> decoder;
    private final int maxOpenShardCount;
    private final List<EncodedList.Chunk> chunks = new ArrayList<>();
    private final List<Fetch> fetches = new ArrayList<>();
    private List<OpenShard> openShards;
    private int minUnopenedShardId;
    /** Falls to itemCount when the page reaches {@link Page#TARGET_BYTES}. */
    private int limit;

    private int itemCount;
    private long byteCount;
    private int pendingCallCount;
    private boolean isFirstPage;
    /** Whether the last round found few items, and one of its scans ended below its limit and before its shard's end. */
    private boolean isSparse;

    private int sparseRoundCount;

    private @Nullable Summary summary;
    /** The length of the whole listing, or Long.MAX_VALUE if it is unknown. */
    private long totalCount = Long.MAX_VALUE;

    private double expectedCountPerShard = Double.POSITIVE_INFINITY;

    PageReader(Services services, Read<Page<T>> read, ListingCursor start, int limit, Function<ByteReader, T> decoder) {
        this.services = services;
        this.read = read;
        this.start = start;
        this.limit = limit;
        this.decoder = decoder;
        maxOpenShardCount =
                start.kind() == GroupRequest.Scan.Kind.COMPONENT_EDGES ? MAX_OPEN_EDGE_SHARDS : MAX_OPEN_SHARDS;
        openShards = start.openShards();
        minUnopenedShardId = start.minUnopenedShardId();
    }

    /**
     * A listing needs every shard with members, so its first page waits for an answer from each, also from those that
     * contribute no item to it. A listing that lacks a majority is then refused at its start.
     */
    void readFirstPage(Summary componentSummary) {
        isFirstPage = true;
        setSummary(componentSummary);
        if (totalCount > 0) {
            startRound();
        }
        int firstId = Math.max(
                minUnopenedShardId,
                fetches.isEmpty() ? 0 : fetches.getLast().shard.shardId() + 1);
        for (int shardId = findShard(firstId); shardId >= 0; shardId = findShard(shardId + 1)) {
            var scan = new GroupRequest.Scan(
                    GroupRequest.Scan.Kind.MEMBERS, start.label(), start.version(), ListingCursor.START, 1);
            pendingCallCount++;
            services.dispatcher().startCall(shardId, scan, Call.createFor(read, _ -> finishCall()));
        }
    }

    /** Scans the open shards while the caller looks up the summary, which it must pass to {@link #handleSummary}. */
    void readLaterPage() {
        pendingCallCount++;
        startRound();
    }

    void handleSummary(@Nullable Summary foundSummary) {
        if (foundSummary == null
                || !start.openShards().stream()
                        .allMatch(shard -> foundSummary.shards().getNextShard(shard.shardId()) == shard.shardId())) {
            read.fail(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
        } else {
            setSummary(foundSummary);
            finishCall();
        }
    }

    private void setSummary(Summary newSummary) {
        summary = newSummary;
        totalCount = switch (start.kind()) {
            case MEMBERS -> newSummary.size();
            case BANNED_MEMBERS -> newSummary.bannedCount();
            default -> Long.MAX_VALUE;
        };
        int shardCount = 0;
        for (int shardId = findShard(0); shardId >= 0; shardId = findShard(shardId + 1)) {
            shardCount++;
        }
        expectedCountPerShard = (double) Math.min(totalCount, newSummary.size() * EXPECTED_EDGES_PER_NODE) / shardCount;
    }

    /** Returns the component's first shard from minShardId on, or -1 if there is none or the summary is unknown. */
    private int findShard(int minShardId) {
        return summary == null ? -1 : summary.shards().getNextShard(minShardId);
    }

    /**
     * In a dense listing each scan is expected to reach its limit, so the limits add up to the missing items. Otherwise
     * each scan is expected to exhaust its shard, and its limit has a margin.
     */
    private void startRound() {
        int missingCount = limit - itemCount;
        long unlistedCount = totalCount - start.listedCount() - itemCount;
        boolean isDense = expectedCountPerShard >= GroupRequest.Scan.MAX_LIMIT;
        boolean isLastPage = !isDense && unlistedCount <= missingCount;
        double unplannedCount = missingCount;
        int unopenedId = findShard(minUnopenedShardId);
        while (unplannedCount > 0 || isLastPage) {
            boolean isOpen = fetches.size() < openShards.size();
            if ((!isOpen && unopenedId < 0) || (isDense && fetches.size() >= maxOpenShardCount)) {
                break;
            }
            double scanCount;
            if (isDense) {
                scanCount = unplannedCount;
            } else if (isLastPage) {
                scanCount = Math.max(unlistedCount, GroupRequest.Scan.MAX_SMALL_LIMIT);
            } else {
                scanCount = isOpen
                        ? missingCount
                        : services.context().getKnob("pageScanLimit", 1, MIN_SCAN_LIMIT) + 4 * expectedCountPerShard;
            }
            OpenShard shard = isOpen ? openShards.get(fetches.size()) : OpenShard.createAtStart(unopenedId);
            int scanLimit =
                    (int) Math.min(GroupRequest.Scan.MAX_LIMIT, shard.skipCount() + Math.min(scanCount, missingCount));
            startFetch(shard, scanLimit);
            unplannedCount -= Math.min(scanLimit - shard.skipCount(), expectedCountPerShard);
            unopenedId = isOpen ? unopenedId : findShard(unopenedId + 1);
        }
    }

    /** Scans all open shards and as many further ones, because only a few of them may have edges. */
    private void startSparseRound() {
        List<OpenShard> shards = new ArrayList<>(openShards);
        int shardCount = Math.min(2 * openShards.size() + 1, MAX_OPEN_SHARDS);
        for (int shardId = findShard(minUnopenedShardId);
                shardId >= 0 && shards.size() < shardCount;
                shardId = findShard(shardId + 1)) {
            shards.add(OpenShard.createAtStart(shardId));
        }
        for (OpenShard shard : shards) {
            startFetch(shard, Math.min(GroupRequest.Scan.MAX_LIMIT, shard.skipCount() + limit - itemCount));
        }
    }

    private void startFetch(OpenShard shard, int scanLimit) {
        var fetch = new Fetch(shard, scanLimit);
        fetches.add(fetch);
        var scan = new GroupRequest.Scan(start.kind(), start.label(), start.version(), shard.position(), scanLimit);
        int expectedCount = (int) Math.min(scanLimit, expectedCountPerShard);
        double progress =
                Math.min(1, (itemCount + (double) fetches.size() * expectedCount) / Math.min(limit, totalCount));
        pendingCallCount++;
        var slice = new ScanSlice(services, read, shard.shardId(), scan, expectedCount, response -> {
            if (response.value() != 0) {
                read.fail(ErrorCode.UNAVAILABLE, response.payload().openReader().readString());
                return;
            }
            fetch.result = GroupRequest.Scan.Result.decode(response.payload());
            finishCall();
        });
        services.bulkReads().submitSlice(read, progress, slice);
    }

    private void finishCall() {
        if (--pendingCallCount > 0) {
            return;
        }
        consumeRound();
        long listedCount = start.listedCount() + itemCount;
        boolean isExhausted = openShards.isEmpty() && findShard(minUnopenedShardId) < 0;
        if (listedCount == totalCount || (isExhausted && totalCount == Long.MAX_VALUE)) {
            sendPage(null);
        } else if (isExhausted || listedCount > totalCount) {
            if (isFirstPage) {
                throw new IllegalStateException("label=%d at version=%d lists %d members, but its summary has %d"
                        .formatted(start.label(), start.version(), listedCount, totalCount));
            }
            read.fail(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
        } else if (itemCount == limit
                || sparseRoundCount == services.context().getKnob("sparseRoundCount", 1, MAX_SPARSE_ROUND_COUNT)) {
            var cursor = new ListingCursor(
                    start.kind(), start.label(), start.version(), listedCount, openShards, minUnopenedShardId);
            sendPage(cursor.format(services.context().partitioner()));
        } else if (isSparse) {
            startSparseRound();
        } else {
            startRound();
        }
    }

    /** Discards the results for which the page or the cursor has no space. */
    private void consumeRound() {
        int previousItemCount = itemCount;
        int maxOpenCount = isSparse ? MAX_OPEN_SHARDS : maxOpenShardCount;
        long longPositionCount = openShards.stream()
                .filter(shard -> isLongPosition(shard.position()))
                .count();
        boolean isShort = false;
        List<OpenShard> stillOpen = new ArrayList<>();
        List<OpenShard> unproductive = new ArrayList<>();
        for (int index = 0; index < fetches.size(); index++) {
            Fetch fetch = fetches.get(index);
            GroupRequest.Scan.Result result = requireNonNull(fetch.result);
            boolean wasLong = isLongPosition(fetch.shard.position());
            boolean lacksSpace =
                    !wasLong && isLongPosition(result.nextPosition()) && longPositionCount >= MAX_OPEN_EDGE_SHARDS;
            if (index >= openShards.size()) {
                if (itemCount == limit || lacksSpace || stillOpen.size() + unproductive.size() >= maxOpenCount) {
                    break;
                }
                minUnopenedShardId = fetch.shard.shardId() + 1;
            }
            OpenShard remainder = lacksSpace ? fetch.shard : consumeResult(fetch.shard, result);
            boolean isLong = remainder != null && isLongPosition(remainder.position());
            longPositionCount += Boolean.compare(isLong, wasLong);
            if (remainder != null) {
                (result.items().itemCount() == 0 ? unproductive : stillOpen).add(remainder);
            }
            isShort |= result.nextPosition() != null && result.items().itemCount() < fetch.limit;
        }
        stillOpen.addAll(openShards.subList(Math.min(fetches.size(), openShards.size()), openShards.size()));
        stillOpen.addAll(unproductive);
        // Other shards may wait for those with a long position.
        stillOpen.sort(Comparator.comparing(shard -> !isLongPosition(shard.position())));
        openShards = stillOpen;
        fetches.clear();
        isSparse = isShort && itemCount - previousItemCount < MIN_DENSE_ROUND_ITEMS;
        sparseRoundCount += isSparse ? 1 : 0;
    }

    private boolean isLongPosition(byte @Nullable [] position) {
        return start.kind() == GroupRequest.Scan.Kind.COMPONENT_EDGES
                && position != null
                && position.length > MAX_SHORT_POSITION_BYTES;
    }

    /** Adds the items that fit to the page. Returns where shard continues, or null at its end. */
    private @Nullable OpenShard consumeResult(OpenShard shard, GroupRequest.Scan.Result result) {
        int resultCount = result.items().itemCount();
        int firstIndex = Math.min(shard.skipCount(), resultCount);
        int endIndex = Math.min(resultCount, firstIndex + limit - itemCount);
        if (endIndex > firstIndex) {
            chunks.add(result.items().selectItems(firstIndex, endIndex, decoder));
            itemCount += endIndex - firstIndex;
            byteCount += chunks.getLast().length();
            if (byteCount >= Page.TARGET_BYTES) {
                limit = itemCount;
            }
        }
        if (endIndex < resultCount) {
            return new OpenShard(shard.shardId(), shard.position(), endIndex);
        }
        byte[] nextPosition = result.nextPosition();
        return nextPosition == null
                ? null
                : new OpenShard(shard.shardId(), nextPosition, shard.skipCount() - firstIndex);
    }

    private void sendPage(@Nullable String nextCursor) {
        long size = requireNonNull(summary).size();
        read.finish(stamp -> new Page<>(
                services.formatComponentId(start.label()),
                size,
                new EncodedList<>(chunks, decoder),
                nextCursor,
                stamp));
    }
}
