package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The value of each {@link Setting} that is set. Immutable.
 *
 * @param revision counts the changes
 */
public record Settings(long revision, Map<Setting, Double> days) {
    public static final Settings NONE = new Settings(0, Map.of());

    public static Settings decode(ByteReader reader) {
        long revision = reader.readVarint();
        Map<Setting, Double> days = new EnumMap<>(Setting.class);
        for (int count = reader.readLength(); count > 0; count--) {
            days.put(
                    Setting.values()[reader.readVarintBelow(Setting.values().length)],
                    Double.longBitsToDouble(reader.readLong()));
        }
        return new Settings(revision, Map.copyOf(days));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(revision).writeVarint(days.size());
        new TreeMap<>(days)
                .forEach((setting, value) ->
                        writer.writeVarint(setting.ordinal()).writeLong(Double.doubleToLongBits(value)));
    }

    public OptionalLong findMillis(Setting setting) {
        Double value = days.get(setting);
        return value == null ? OptionalLong.empty() : OptionalLong.of(Math.round(value * TimeUnit.DAYS.toMillis(1)));
    }

    /** Returns the next revision. An empty value in changes unsets its setting. */
    public Settings withChanges(Map<Setting, OptionalDouble> changes) {
        Map<Setting, Double> newDays = new TreeMap<>(days);
        changes.forEach((setting, value) ->
                value.ifPresentOrElse(number -> newDays.put(setting, number), () -> newDays.remove(setting)));
        return new Settings(revision + 1, Map.copyOf(newDays));
    }
}
