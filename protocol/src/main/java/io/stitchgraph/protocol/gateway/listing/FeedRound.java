package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.FeedPosition;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Scans every shard's events from one position up to one version, and merges them. A scan may end early, so the result
 * ends at the first position that some shard has not reached. Owned by the event loop.
 */
final class FeedRound {
    private static final int MIN_SCAN_LIMIT = 64;

    /** A shard's scan takes this multiple of its share of the limit. */
    private static final int SCAN_LIMIT_FACTOR = 2;

    /** events has every event from the round's start until before end. */
    record Result(List<ChangeEvent> events, FeedPosition end, long version) {}

    private record PositionedEvent(FeedPosition position, ChangeEvent event) {}

    private final Services services;
    private final Read<Result> read;
    private final FeedPosition start;
    private final long version;
    private final int limit;
    private final List<PositionedEvent> events = new ArrayList<>();
    private FeedPosition end;
    private int pendingCount;

    FeedRound(Services services, Read<Result> read, FeedPosition start, long version, int limit) {
        this.services = services;
        this.read = read;
        this.start = start;
        this.version = version;
        this.limit = limit;
        end = FeedPosition.createAfter(version);
    }

    void scanShards() {
        if (start.afterVersion() >= version) {
            read.finish(_ -> new Result(List.of(), start, version));
            return;
        }
        int shardCount = services.context().settings().shardCount();
        int scanLimit = Math.min(
                limit,
                Math.clamp(
                        (long) SCAN_LIMIT_FACTOR * limit / shardCount,
                        services.context().getKnob("feedScanLimit", 1, MIN_SCAN_LIMIT),
                        GroupRequest.Scan.MAX_LIMIT));
        pendingCount = shardCount;
        for (int shardId = 0; shardId < shardCount; shardId++) {
            FeedPosition shardStart = start.moveToShard(shardId);
            var scan = new GroupRequest.Scan(
                    GroupRequest.Scan.Kind.CHANGES,
                    Labels.NONE,
                    version,
                    shardStart.encode(new ByteWriter()).toByteArray(),
                    scanLimit);
            services.dispatcher()
                    .startCall(
                            shardId,
                            scan,
                            Call.createFor(
                                    read,
                                    response -> addSlice(
                                            shardStart,
                                            GroupRequest.Scan.decodeSlice(response.payload(), ChangeEvent::decode))));
        }
    }

    private void addSlice(FeedPosition shardStart, Slice<ChangeEvent> slice) {
        FeedPosition next = shardStart;
        for (ChangeEvent event : slice.items()) {
            int index = event.version() == next.afterVersion() + 1 ? next.skipCount() : 0;
            events.add(new PositionedEvent(new FeedPosition(event.version() - 1, next.shardId(), index), event));
            next = new FeedPosition(event.version() - 1, next.shardId(), index + 1);
        }
        byte[] nextPosition = slice.nextPosition();
        if (nextPosition != null) {
            limitEnd(FeedPosition.decode(new ByteReader(nextPosition)));
        }
        if (--pendingCount == 0) {
            finishRound();
        }
    }

    /** The result ends inside a version only if it has no complete one. */
    private void finishRound() {
        events.sort(Comparator.comparing(PositionedEvent::position));
        if (events.size() > limit) {
            limitEnd(events.get(limit).position());
        }
        if (end.afterVersion() > start.afterVersion()) {
            end = FeedPosition.createAfter(end.afterVersion());
        }
        List<ChangeEvent> pageEvents = events.stream()
                .takeWhile(event -> event.position().compareTo(end) < 0)
                .map(PositionedEvent::event)
                .toList();
        read.finish(_ -> new Result(pageEvents, end, version));
    }

    private void limitEnd(FeedPosition position) {
        end = position.compareTo(end) < 0 ? position : end;
    }
}
