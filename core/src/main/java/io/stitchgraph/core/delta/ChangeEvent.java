package io.stitchgraph.core.delta;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An event of the change feed, as one shard's deltas have it. */
public sealed interface ChangeEvent {
    long version();

    /** The component previousLabel had no ban, and has merged into label, which has one. The two may be equal. */
    record Flagged(long version, long previousLabel, long previousSize, long label) implements ChangeEvent {}

    record Ban(long version, byte[] key, boolean banned) implements ChangeEvent {}

    /** A removal or a bulk load, whose splits and merges have no events. */
    record Switch(long version, boolean isRemoval) implements ChangeEvent {}

    /** Returns the events in the deltas that shardId has for version. Every shard has a switch, and shard 0 reports it. */
    static List<ChangeEvent> listEvents(int shardId, int shardCount, long version, byte[] deltas) {
        var reader = new ByteReader(deltas);
        if (StageDelta.decodeIfPresent(reader) instanceof StageDelta.Activate activate) {
            return shardId == 0 ? List.of(new Switch(version, activate.isRemoval())) : List.of();
        }
        List<ChangeEvent> events = new ArrayList<>();
        var batch = new DeltaBatch(
                shardCount,
                (previousLabel, previousSize, label) ->
                        events.add(new Flagged(version, previousLabel, previousSize, label)));
        while (reader.hasRemaining()) {
            int count = batch.readRecords(reader);
            for (int index = 0; index < count; index++) {
                if (batch.kinds[index] == DeltaBatch.BAN_CHANGE) {
                    byte[] key = Arrays.copyOfRange(
                            deltas, batch.offsets[index], batch.offsets[index] + batch.lengths[index]);
                    events.add(new Ban(version, key, batch.bannedCounts[index] != 0));
                }
            }
        }
        return events;
    }

    /** Returns the name of this event's kind in the API. */
    default String getKindName() {
        return switch (this) {
            case Flagged _ -> "flagged";
            case Ban _ -> "ban";
            case Switch change -> change.isRemoval() ? "removed" : "loaded";
        };
    }

    static ChangeEvent decode(ByteReader reader) {
        long version = reader.readVarint();
        return switch (reader.readVarintBelow(3)) {
            case 0 -> new Flagged(version, reader.readVarint(), reader.readVarint(), reader.readVarint());
            case 1 -> new Ban(version, reader.readBytes(), reader.readBoolean());
            default -> new Switch(version, reader.readBoolean());
        };
    }

    default void encode(ByteWriter writer) {
        writer.writeVarint(version());
        switch (this) {
            case Flagged flagged ->
                writer.writeVarint(0)
                        .writeVarint(flagged.previousLabel())
                        .writeVarint(flagged.previousSize())
                        .writeVarint(flagged.label());
            case Ban ban -> writer.writeVarint(1).writeBytes(ban.key()).writeBoolean(ban.banned());
            case Switch change -> writer.writeVarint(2).writeBoolean(change.isRemoval());
        }
    }
}
