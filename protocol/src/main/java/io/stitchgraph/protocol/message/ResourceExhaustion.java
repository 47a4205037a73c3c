package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A server's lack of disk, memory or index space. If a group needs that server, all edges are refused.
 *
 * @param maxBanCount the most nodes that one ban request may have
 * @param reason names the resource and the remedy
 */
public record ResourceExhaustion(int serverId, int maxBanCount, String reason) {
    /** Requests of this size come from analysts and not from an import, so they are the last to be refused. */
    public static final int SMALL_BAN_COUNT = 100;

    public static final Comparator<ResourceExhaustion> WORST_FIRST =
            Comparator.comparingInt(ResourceExhaustion::maxBanCount).thenComparingInt(ResourceExhaustion::serverId);

    /** Returns the message for a refused request and for the status. */
    public String formatRefusal() {
        String refused = switch (maxBanCount) {
            case 0 -> "edges and bans";
            case Integer.MAX_VALUE -> "edges";
            default -> "edges and bans of over " + maxBanCount + " nodes";
        };
        return refused + " are refused because " + reason;
    }

    static @Nullable ResourceExhaustion decodeNullable(ByteReader reader) {
        return reader.readBoolean()
                ? new ResourceExhaustion(reader.readVarint32(), reader.readVarint32(), reader.readString())
                : null;
    }

    static void encodeNullable(@Nullable ResourceExhaustion exhaustion, ByteWriter writer) {
        writer.writeBoolean(exhaustion != null);
        if (exhaustion != null) {
            writer.writeVarint(exhaustion.serverId).writeVarint(exhaustion.maxBanCount);
            writer.writeString(exhaustion.reason);
        }
    }
}
