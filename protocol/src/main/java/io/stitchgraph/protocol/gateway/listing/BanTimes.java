package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.TimeReads;
import java.util.Collections;
import java.util.List;

/**
 * Finds the time of each ban change: the original one of a copy, and otherwise that of its version. The root still raises the
 * time of a recent version within its interval, so this gives the interval's end, which a pinned repeat gives too.
 */
final class BanTimes extends Request<List<Long>> {
    private final Services services;
    private final List<BanChange> changes;
    private final long maxVersion;

    /** A change after maxVersion, which only a salvage has, may be unknown to the root and gets no time from it. */
    BanTimes(Services services, List<BanChange> changes, long maxVersion, Callback<List<Long>> callback) {
        super(callback);
        this.maxVersion = maxVersion;
        this.services = services;
        this.changes = changes;
    }

    @Override
    public void start() {
        List<Long> versions = changes.stream()
                .filter(this::needsTime)
                .map(BanChange::version)
                .distinct()
                .sorted()
                .toList();
        TimeReads.findTimes(
                services,
                this,
                versions,
                times -> complete(changes.stream()
                        .map(change -> !needsTime(change)
                                ? change.note().originalMillis()
                                : roundUp(times.get(Collections.binarySearch(versions, change.version()))))
                        .toList()));
    }

    private boolean needsTime(BanChange change) {
        return change.note().originalMillis() == BanNote.NO_TIME && change.version() <= maxVersion;
    }

    private static long roundUp(long epochMillis) {
        return (epochMillis / VersionTime.RESOLUTION_MILLIS + 1) * VersionTime.RESOLUTION_MILLIS;
    }
}
