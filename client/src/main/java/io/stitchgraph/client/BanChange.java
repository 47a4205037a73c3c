package io.stitchgraph.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A ban, or the removal of one, that took effect at version. It may also be a ban of a banned node, with another reason or reference. */
public record BanChange(
        String node,
        boolean banned,
        long version,
        @Nullable String reason,
        @Nullable String reference,
        @Nullable String tokenName,
        @Nullable Instant time)
        implements ExportRecord {
    public BanChange(String node, boolean banned, long version) {
        this(node, banned, version, null, null, null, null);
    }

    /** Returns the options with which another cluster records the same reason, reference, token name and time. */
    public BanOptions toOptions() {
        return new BanOptions(reason, reference, null, time, tokenName);
    }
}
