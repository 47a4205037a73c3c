package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.oracle.FeedEvent;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Follows the change feed on random servers with random limits. It discards some pages, like a consumer that crashes. */
final class FeedConsumer {
    private static final long TIMEOUT_MILLIS = RecordingClient.DEFAULT_TIMEOUT_MILLIS;
    private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);
    private static final double DISCARD_PROBABILITY = 0.1;

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private long afterVersion;
    private List<FeedEvent> events = new ArrayList<>();
    private @Nullable Call<ChangePage> lastCall;
    private @Nullable String cursor;
    private long resolvedVersion;
    private long endVersion = Long.MAX_VALUE;

    /** Starts to read after afterVersion. */
    FeedConsumer(GraphCluster cluster, RecordingClient client, SplittableRandom random, long afterVersion) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        this.afterVersion = afterVersion;
        resolvedVersion = afterVersion;
        client.addAnswer(() -> createAnswer(this.afterVersion, resolvedVersion, events));
        pollFeed();
    }

    private History.FeedAnswer createAnswer(long startVersion, long lastVersion, List<FeedEvent> readEvents) {
        return new History.FeedAnswer(
                "the feed after version=" + startVersion,
                startVersion,
                lastVersion,
                client.getVersions().getRequestedOldestVersion(),
                readEvents);
    }

    /** Records the events so far, and continues after the oldest version. */
    private void skipExpiredVersions(Call<ChangePage> call) {
        long oldestVersion = client.getVersions().getRequestedOldestVersion();
        checkThat(resolvedVersion < oldestVersion, "%s has expired at resolvedVersion=%d", call, resolvedVersion);
        long startVersion = afterVersion;
        long lastVersion = resolvedVersion;
        List<FeedEvent> readEvents = events;
        client.addAnswer(() -> createAnswer(startVersion, lastVersion, readEvents));
        afterVersion = oldestVersion;
        resolvedVersion = oldestVersion;
        events = new ArrayList<>();
        cursor = null;
    }

    /** Runs the cluster until this consumer has every version that an answer has named, and returns its events. */
    List<FeedEvent> finishReading() {
        endVersion = client.getObservedVersion();
        cluster.waitUntil(
                () -> "the feed has version=%d instead of %d".formatted(endVersion, resolvedVersion),
                FINISH_TIMEOUT,
                () -> resolvedVersion >= endVersion && (lastCall == null || lastCall.isDone()));
        return events;
    }

    private void pollFeed() {
        if (resolvedVersion >= endVersion) {
            return;
        }
        if (lastCall == null || lastCall.isDone()) {
            requestPage();
        }
        cluster.getScheduler().schedule(Draws.drawMillis(random, 1, 100).toNanos(), this::pollFeed);
    }

    private void requestPage() {
        var query = new ChangeQuery(
                cursor == null ? afterVersion : null,
                cursor,
                Draws.drawLogUniform(random, 1, 500),
                random.nextBoolean() ? 0 : 300);
        Call<ChangePage> call = client.sendCall(
                "readChanges",
                Draws.drawElement(random, cluster.getServerIds()),
                TIMEOUT_MILLIS,
                (service, callback) -> service.readChanges(query, TIMEOUT_MILLIS, callback));
        lastCall = call;
        call.addCompletionHandler(_ -> {
            if (call.getErrorCode() == ErrorCode.VERSION_EXPIRED) {
                skipExpiredVersions(call);
            }
        });
        call.addSuccessHandler(page -> {
            client.checkRead(call, ReadMode.FRESH, new ReadStamp(page.latestVersion(), 0), List.of());
            checkThat(page.events().size() <= query.limit(), "%s exceeds limit=%d", call, query.limit());
            if (!Draws.drawChance(random, DISCARD_PROBABILITY)) {
                addPage(call, page);
            }
        });
    }

    private void addPage(Call<ChangePage> call, ChangePage page) {
        checkThat(
                page.resolvedVersion() >= resolvedVersion,
                "%s has resolvedVersion=%d after %d",
                call,
                page.resolvedVersion(),
                resolvedVersion);
        for (ChangeEvent event : page.events()) {
            checkThat(
                    event.version() > resolvedVersion,
                    "%s has %s after resolvedVersion=%d",
                    call,
                    event,
                    resolvedVersion);
            events.add(convertEvent(event, page.componentIds()));
        }
        resolvedVersion = page.resolvedVersion();
        cursor = page.nextCursor();
    }

    private static FeedEvent convertEvent(ChangeEvent event, LongFunction<String> componentIds) {
        return switch (event) {
            case ChangeEvent.Flagged flagged ->
                new FeedEvent.Flagged(
                        event.version(),
                        componentIds.apply(flagged.previousLabel()),
                        flagged.previousSize(),
                        componentIds.apply(flagged.label()));
            case ChangeEvent.Ban ban -> new FeedEvent.Ban(event.version(), Keys.decodeKey(ban.key()), ban.banned());
            case ChangeEvent.Switch change ->
                change.isRemoval() ? new FeedEvent.Removed(event.version()) : new FeedEvent.Loaded(event.version());
        };
    }
}
