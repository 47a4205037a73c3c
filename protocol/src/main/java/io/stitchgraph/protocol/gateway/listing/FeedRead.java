package io.stitchgraph.protocol.gateway.listing;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.FeedPosition;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of the change feed in {@link FeedRound}s, each at a fresh version. It ends with the first round that has an
 * event, or once it has reached a fresh version and waitMillis has passed. The cluster keeps no state of a consumer.
 * Owned by the event loop.
 */
public final class FeedRead extends Request<ChangePage> {
    /** A round calls every shard, so the pause between the rounds of a waiting consumer grows with their number. */
    private static final long POLL_NANOS_PER_SHARD = MILLISECOND / 4;

    private static final long MIN_POLL_NANOS = 5 * MILLISECOND;

    /** A server that stops answers its waiting calls first. Without any wait, a consumer would repeat its call in a tight loop. */
    private static final long MAX_DRAINING_WAIT_NANOS = 500 * MILLISECOND;

    /** A consumer that is behind gets an empty page after this share of its timeout, as in computeDueProgress. */
    private static final double MAX_EMPTY_PROGRESS = 0.5;

    private final Services services;
    private final ServerContext context;
    private final ChangeQuery query;
    private final Callback<ChangePage> callback;
    private final long startNanos;

    /** Null until the first round of a query without a start. */
    private @Nullable FeedCursor cursor;

    public FeedRead(Services services, ChangeQuery query, Callback<ChangePage> callback) {
        super(callback);
        this.services = services;
        this.query = query;
        this.callback = callback;
        context = services.context();
        startNanos = context.getNanoTime();
    }

    @Override
    public void start() {
        if (query.cursor() != null) {
            cursor = FeedCursor.parse(query.cursor(), context.partitioner());
            if (cursor == null) {
                fail(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
                return;
            }
        } else if (query.afterVersion() != null) {
            cursor = new FeedCursor(FeedPosition.createAfter(query.afterVersion()), query.afterVersion());
        }
        startRound();
    }

    private void startRound() {
        if (!isDone()) {
            startChild(new Read<>(
                    services, ReadMode.FRESH, this::readRound, Callback.create(this::handleRound, this::fail)));
        }
    }

    private void readRound(Read<FeedRound.Result> read, long version) {
        FeedCursor start = cursor != null ? cursor : new FeedCursor(FeedPosition.createAfter(version), version);
        long upgradeVersion = context.view().getUpgradeVersion();
        if (upgradeVersion == ClusterView.UNKNOWN_VERSION) {
            schedulePoll(this::startRound);
        } else if (start.position().afterVersion() < upgradeVersion) {
            read.fail(
                    ErrorCode.VERSION_EXPIRED,
                    "afterVersion=%d precedes version %d, at which the upgrade to release 0.6.0 began the change feed"
                            .formatted(start.position().afterVersion(), upgradeVersion));
        } else if (start.position().afterVersion() < context.view().getOldestVersion()) {
            // A position inside the oldest version needs that version's deltas, which retention deletes.
            read.fail(
                    ErrorCode.VERSION_EXPIRED,
                    "afterVersion=%d precedes oldestVersion=%d, below which retention has deleted the history"
                            .formatted(
                                    start.position().afterVersion(),
                                    context.view().getOldestVersion()));
        } else {
            services.metadataBarrier()
                    .runIfReadable(
                            read,
                            start.requiredVersion(),
                            version,
                            new FeedRound(services, read, start.position(), version, query.limit())::scanShards);
        }
    }

    private void handleRound(FeedRound.Result round) {
        FeedPosition end = round.end();
        long requiredVersion = end.afterVersion() + (end.isInsideVersion() ? 1 : 0);
        cursor = new FeedCursor(end, findReadableVersion(requiredVersion, VersionGap::nextVersion));
        if (!round.events().isEmpty()) {
            sendPage(round);
        } else if (end.afterVersion() >= round.version()) {
            waitForVersion(round);
        } else if (computeDueProgress(context.getNanoTime()) < MAX_EMPTY_PROGRESS) {
            startRound();
        } else {
            sendPage(round);
        }
    }

    private void waitForVersion(FeedRound.Result lastRound) {
        long waitNanos = query.waitMillis() * MILLISECOND;
        if (context.view().isDraining()) {
            waitNanos = Math.min(waitNanos, MAX_DRAINING_WAIT_NANOS);
        }
        if (isDone() || context.getNanoTime() - startNanos >= waitNanos || callback.isAbandoned()) {
            sendPage(lastRound);
            return;
        }
        schedulePoll(() -> {
            if (context.view().getLatestVersion() > lastRound.version()) {
                startRound();
            } else {
                waitForVersion(lastRound);
            }
        });
    }

    private void schedulePoll(Runnable task) {
        context.platform()
                .loop()
                .schedule(Math.max(MIN_POLL_NANOS, context.settings().shardCount() * POLL_NANOS_PER_SHARD), task);
    }

    private void sendPage(FeedRound.Result round) {
        complete(new ChangePage(
                round.events(),
                findReadableVersion(round.end().afterVersion(), VersionGap::lastReadableVersion),
                round.version(),
                requireNonNull(cursor).format(context.partitioner()),
                context.view().getMetadata().content()::formatComponentId));
    }

    /** Returns version, or if a gap contains it, the nearest readable one in the direction of selectEnd. */
    private long findReadableVersion(long version, ToLongFunction<VersionGap> selectEnd) {
        VersionGap gap = services.metadataBarrier().findGap(version);
        return gap == null ? version : findReadableVersion(selectEnd.applyAsLong(gap), selectEnd);
    }
}
