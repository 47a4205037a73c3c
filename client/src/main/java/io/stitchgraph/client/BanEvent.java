package io.stitchgraph.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a node's ban history: a ban, an unban, or a ban of the banned node with another reason or reference.
 *
 * @param importedBy the name of the token that has copied the entry from another cluster, whose time and tokenName it has
 */
public record BanEvent(
        long version,
        Instant time,
        boolean banned,
        @Nullable String reason,
        @Nullable String reference,
        @Nullable String tokenName,
        @Nullable String importedBy) {
    static BanEvent decode(JsonObject json) {
        return new BanEvent(
                json.getLong("version"),
                json.getTime("time"),
                json.getBoolean("banned"),
                json.findString("reason"),
                json.findString("reference"),
                json.findString("tokenName"),
                json.findString("importedBy"));
    }
}
