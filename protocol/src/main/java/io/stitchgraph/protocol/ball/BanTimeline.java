package io.stitchgraph.protocol.ball;

import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the root's stream has shown of the changes of bans. A version that it has missed counts as any change. Owned by the event loop. */
public final class BanTimeline {
    private long lastVersion;
    private long lastChangeVersion;
    private long lastUnbanVersion;

    /** Returns the ban changes since the last update, or null if they are unknown. */
    public @Nullable List<ChangeDigest.BanRecord> handleVersionUpdate(StreamMessage.VersionUpdate update) {
        if (update.version() <= lastVersion) {
            return List.of();
        }
        Bytes banHashes = update.banHashes();
        List<ChangeDigest.BanRecord> changes = null;
        if (banHashes != null
                && update.previousVersion() == lastVersion
                && update.version() - lastVersion < VersionGap.MIN_DISTANCE
                && update.shipping().markers().version() >= update.version()
                && update.shipping().markers().lastRemovalVersion() <= lastVersion) {
            changes = banHashes.length() == 0
                    ? List.of()
                    : ChangeDigest.readBanRecords(update.digest().openReader());
        }
        lastVersion = update.version();
        if (changes == null || !changes.isEmpty()) {
            lastChangeVersion = lastVersion;
            if (changes == null || !changes.stream().allMatch(ChangeDigest.BanRecord::isBanned)) {
                lastUnbanVersion = lastVersion;
            }
        }
        return changes;
    }

    long getLastVersion() {
        return lastVersion;
    }

    /** Returns true only if no ban has changed in (afterVersion, version]. */
    public boolean keepsBans(long afterVersion, long version) {
        return version <= afterVersion || (lastChangeVersion <= afterVersion && version <= lastVersion);
    }

    /** Returns true only if there is no unban and no removal in (afterVersion, version]. */
    public boolean onlyAddsBans(long afterVersion, long version) {
        return lastUnbanVersion <= afterVersion && version <= lastVersion;
    }
}
