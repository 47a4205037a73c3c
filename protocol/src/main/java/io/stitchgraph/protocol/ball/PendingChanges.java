package io.stitchgraph.protocol.ball;

import io.stitchgraph.core.delta.ChangeDigest.BanRecord;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayDeque;
import java.util.List;

/** The recent bans and removals of the root's stream, for the builder's next jobs. Owned by the event loop. */
final class PendingChanges {
    /** Beyond this many, the oldest become unknown. */
    private static final int MAX_BAN_COUNT = 100_000;

    private static final int MAX_REMOVAL_COUNT = 1024;

    private record Ban(long version, BanRecord record) {}

    private record Removal(long previousVersion, long version) {}

    private final BanTimeline timeline = new BanTimeline();

    /** All after knownBanVersion, oldest first. */
    private final ArrayDeque<Ban> bans = new ArrayDeque<>();

    /** All after knownRemovalVersion, oldest first. */
    private final ArrayDeque<Removal> removals = new ArrayDeque<>();

    private long knownBanVersion;
    private long knownRemovalVersion;
    private ShippingStatus shipping = ShippingStatus.NONE;

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        long previousVersion = shipping.markers().version();
        if (update.shipping().markers().version() >= previousVersion) {
            shipping = update.shipping();
        }
        long removalVersion = shipping.markers().lastRemovalVersion();
        if (removalVersion > previousVersion) {
            if (update.previousVersion() == previousVersion && update.version() == removalVersion) {
                removals.addLast(new Removal(previousVersion, removalVersion));
            } else {
                removals.clear();
                knownRemovalVersion = removalVersion;
            }
        }
        if (removals.size() > MAX_REMOVAL_COUNT) {
            knownRemovalVersion = removals.removeFirst().version();
        }
        List<BanRecord> changes = timeline.handleVersionUpdate(update);
        if (changes == null) {
            bans.clear();
            knownBanVersion = update.version();
        } else if (!changes.isEmpty()) {
            changes.stream().filter(BanRecord::isBanned).forEach(ban -> bans.addLast(new Ban(update.version(), ban)));
            while (bans.size() > MAX_BAN_COUNT) {
                knownBanVersion = bans.removeFirst().version();
            }
        }
    }

    /** Returns the newest version whose bans and removals the stream has shown. */
    long getLastVersion() {
        return Math.min(timeline.getLastVersion(), shipping.markers().version());
    }

    long getShippedVersion() {
        return Math.min(shipping.computeLowestVersion(), getLastVersion());
    }

    /** Returns the newest version for whose edges a read has waited. */
    long getRequestedVersion() {
        return shipping.requestedVersion();
    }

    boolean hasBanChangeAfter(long version) {
        return !timeline.keepsBans(version, getLastVersion());
    }

    /** Returns a version up to endVersion such that the only known removal after startVersion can be the first version. */
    long limitRange(long startVersion, long endVersion) {
        return removals.stream()
                .mapToLong(Removal::previousVersion)
                .filter(version -> version > startVersion)
                .reduce(endVersion, Math::min);
    }

    /** Returns a version up to version after which no removal lies up to version. */
    long boundLastRemoval(long version) {
        return removals.stream()
                .mapToLong(Removal::version)
                .filter(removalVersion -> removalVersion <= version)
                .reduce(Math.min(version, knownRemovalVersion), Math::max);
    }

    /** Like {@link #boundLastRemoval}, for the removals that {@link #limitRange} does not know. Returns 0 if none follows startVersion. */
    long boundUnknownRemoval(long startVersion, long endVersion) {
        return startVersion < knownRemovalVersion ? Math.min(endVersion, knownRemovalVersion) : 0;
    }

    /** Passes job the bans after afterVersion, up to its banVersion. A later call for an earlier version makes its job scan the shards. */
    void addBansTo(BallJob job, long afterVersion) {
        if (afterVersion < knownBanVersion) {
            job.addBans(afterVersion);
        }
        knownBanVersion = Math.max(knownBanVersion, job.getResult().banVersion());
        while (!bans.isEmpty() && bans.getFirst().version() <= job.getResult().banVersion()) {
            BanRecord ban = bans.removeFirst().record();
            job.addBan(ban.shardId(), ban.fingerprint());
        }
    }
}
