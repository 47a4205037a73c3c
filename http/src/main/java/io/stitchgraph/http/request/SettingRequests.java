package io.stitchgraph.http.request;

import io.stitchgraph.protocol.operation.Setting;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalDouble;

/** Parses a change of the settings. */
public final class SettingRequests {
    private SettingRequests() {}

    /** A null gives an empty value. */
    public static Map<Setting, OptionalDouble> parseChanges(JsonReader reader) throws IOException {
        Map<Setting, OptionalDouble> changes = new EnumMap<>(Setting.class);
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            String name = field;
            Setting setting = Arrays.stream(Setting.values())
                    .filter(candidate -> candidate.getFieldName().equals(name))
                    .findAny()
                    .orElseThrow(reader::createUnknownFieldRefusal);
            changes.put(
                    setting,
                    reader.requireFirst(changes.get(setting)).readNullableNumber(Setting.MIN_DAYS, Setting.MAX_DAYS));
        }
        return changes;
    }
}
