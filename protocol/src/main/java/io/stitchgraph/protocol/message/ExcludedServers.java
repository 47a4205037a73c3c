package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * The servers that the root asks all others to keep work off.
 *
 * @param revision increases whenever the avoided servers change
 * @param unreadyIds the servers that are down, warming up or draining, or whose disk has stalled
 * @param isProbing whether servers measure their round trips, which an idle cluster does not
 */
public record ExcludedServers(long revision, List<Integer> unreadyIds, List<SpeedVerdict> verdicts, boolean isProbing) {
    public static final ExcludedServers NONE = new ExcludedServers(0, List.of(), List.of(), false);

    static ExcludedServers decode(ByteReader reader) {
        return new ExcludedServers(
                reader.readVarint(),
                MessageCodec.decodeIds(reader),
                reader.readList(SpeedVerdict::decode),
                reader.readBoolean());
    }

    public List<Integer> listSlowIds() {
        return verdicts.stream()
                .filter(verdict -> verdict.state() == SpeedVerdict.State.SLOW)
                .map(SpeedVerdict::serverId)
                .distinct()
                .toList();
    }

    /** Returns the successor of this value. */
    public ExcludedServers update(List<Integer> newUnreadyIds, List<SpeedVerdict> newVerdicts, boolean newIsProbing) {
        var next = new ExcludedServers(revision, newUnreadyIds, newVerdicts, newIsProbing);
        return newUnreadyIds.equals(unreadyIds) && next.listSlowIds().equals(listSlowIds())
                ? next
                : new ExcludedServers(revision + 1, newUnreadyIds, newVerdicts, newIsProbing);
    }

    void encode(ByteWriter writer) {
        MessageCodec.encodeIds(unreadyIds, writer.writeVarint(revision));
        writer.writeList(verdicts, SpeedVerdict::encode).writeBoolean(isProbing);
    }
}
