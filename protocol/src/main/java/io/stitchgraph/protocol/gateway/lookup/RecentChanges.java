package io.stitchgraph.protocol.gateway.lookup;

import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.VersionMarkers;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the latest versions, which advance what a lookup read to a later version without another lookup. A gap
 * in the stream, or a version without a digest, clears them. Owned by the event loop.
 */
public final class RecentChanges {
    // The older half is dropped at either limit.
    private static final int MAX_VERSION_COUNT = 256;
    private static final int MAX_BYTES = 512 << 10;

    private static final class Change {
        final long version;
        final Bytes bytes;
        /** Decoded at its first use, which an idle gateway never reaches. */
        @Nullable
        ChangeDigest digest;

        Change(long version, Bytes bytes) {
            this.version = version;
            this.bytes = bytes;
        }
    }

    private record Waiter(Request<?> request, long version, Runnable task) {}

    private final List<Change> changes = new ArrayList<>();
    private final CoveredVersions versions = new CoveredVersions(() -> dropOldest(changes.size()));
    private VersionMarkers markers = VersionMarkers.NONE;
    private List<Waiter> waiters = new ArrayList<>();
    private int byteCount;
    private boolean expectsDigests = true;

    private final int maxVersionCount;

    public RecentChanges(Knobs knobs) {
        maxVersionCount = knobs.getValue("recentVersionCount", 2, MAX_VERSION_COUNT);
    }

    /** Returns the newest version that the root's leader has published to this server. */
    public long getLastVersion() {
        return versions.getLastVersion();
    }

    /** Returns false in a burst, whose versions are too large for digests, so that {@link #advanceFacts} would fail. */
    public boolean expectsDigests() {
        return expectsDigests;
    }

    /** Returns a version from that of the last removal up to version, or 0 if there is none, to version. */
    public long boundLastRemoval(long version) {
        return markers.version() < version ? version : Math.min(version, markers.lastRemovalVersion());
    }

    /**
     * Returns false only if no removal is in (afterVersion, version]. A write's version must have all of its items, so a
     * write stores those of afterVersion again if this is true.
     */
    public boolean mayHaveRemoval(long afterVersion, long version) {
        return boundLastRemoval(version) > afterVersion;
    }

    /** Passes {@link #mayHaveRemoval} once the stream can rule a removal out, unless request has ended. */
    public void testForRemoval(Request<?> request, long afterVersion, long version, BooleanConsumer onResult) {
        runWhenPublished(
                request,
                afterVersion < version ? version : 0,
                () -> onResult.accept(mayHaveRemoval(afterVersion, version)));
    }

    /** Runs task once the root's stream has brought version, unless request has ended. */
    public void runWhenPublished(Request<?> request, long version, Runnable task) {
        if (request.isDone()) {
            return;
        }
        if (version <= getLastVersion()) {
            task.run();
            return;
        }
        if (Integer.bitCount(waiters.size()) == 1) {
            waiters.removeIf(waiter -> waiter.request().isDone());
        }
        waiters.add(new Waiter(request, version, task));
    }

    /** Called once all parts of the gateway have handled a version update. */
    public void runWaiters() {
        if (!waiters.isEmpty()) {
            List<Waiter> previousWaiters = waiters;
            waiters = new ArrayList<>();
            previousWaiters.forEach(waiter -> runWhenPublished(waiter.request(), waiter.version(), waiter.task()));
        }
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        if (versionUpdate.shipping().markers().version() > markers.version()) {
            markers = versionUpdate.shipping().markers();
        }
        boolean isNew = versions.addVersionUpdate(versionUpdate);
        // A heartbeat ends a burst that no version follows.
        expectsDigests = !isNew || versionUpdate.digest().length() > 0;
        if (!isNew) {
            return;
        }
        // A copy, so that the network frame around the digest can be collected.
        changes.add(new Change(versionUpdate.version(), versionUpdate.digest().copy()));
        byteCount += versionUpdate.digest().length();
        if (versionUpdate.digest().length() == 0) {
            dropOldest(changes.size());
        } else if (changes.size() > maxVersionCount || byteCount > MAX_BYTES) {
            dropOldest(changes.size() / 2);
        }
    }

    /** Makes facts exact at version. After false, they are unusable and the node must be read at version. */
    public boolean advanceFacts(LookupResult facts, long version) {
        if (facts.newestVersion > version) {
            return false;
        }
        if (facts.version == version) {
            return true;
        }
        if (facts.version > version || !versions.containsVersion(facts.version) || !versions.containsVersion(version)) {
            return false;
        }
        int index = changes.size();
        while (index > 0 && changes.get(index - 1).version > facts.version) {
            index--;
        }
        for (; index < changes.size() && changes.get(index).version <= version; index++) {
            Change change = changes.get(index);
            if (change.digest == null) {
                change.digest = new ChangeDigest(change.bytes.openReader());
            }
            if (!change.digest.advanceFacts(facts)) {
                return false;
            }
        }
        facts.version = version;
        return true;
    }

    private void dropOldest(int count) {
        List<Change> dropped = changes.subList(0, count);
        for (Change change : dropped) {
            versions.dropThrough(change.version);
            byteCount -= change.bytes.length();
        }
        dropped.clear();
    }
}
