package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.ChangeDigest;
import io.stitchgraph.core.NodeFacts;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the latest versions, which advance what a lookup read to a later version without another lookup. They
 * cover every change in (firstVersion, lastVersion]. A gap in the stream, or a version without a digest, clears them.
 * Owned by the event loop.
 */
final class RecentChanges {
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

    private final List<Change> changes = new ArrayList<>();
    private long firstVersion;
    private long lastVersion;
    private int byteCount;

    /** Returns the newest version that the root's leader has published to this server. */
    long getLastVersion() {
        return lastVersion;
    }

    void handleFrame(StreamMessage.Frame frame) {
        if (frame.version() <= lastVersion) {
            return;
        }
        boolean hasDigest = frame.digest().length() > 0;
        if (frame.previousVersion() != lastVersion || !hasDigest) {
            dropOldest(changes.size());
            firstVersion = hasDigest ? frame.previousVersion() : frame.version();
        }
        lastVersion = frame.version();
        if (hasDigest) {
            // A copy, so that the network frame around the digest can be collected.
            changes.add(new Change(lastVersion, frame.digest().copy()));
            byteCount += frame.digest().length();
        }
        if (changes.size() > MAX_VERSION_COUNT || byteCount > MAX_BYTES) {
            dropOldest(changes.size() / 2);
        }
    }

    /** Makes facts exact at version. After false, they are unusable and the node must be read at version. */
    boolean advanceFacts(NodeFacts facts, long version) {
        if (facts.version == version) {
            return true;
        }
        if (facts.version > version || facts.version < firstVersion || version > lastVersion) {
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
            firstVersion = change.version;
            byteCount -= change.bytes.length();
        }
        dropped.clear();
    }
}
