package io.stitchgraph.checker;

import java.util.TreeMap;

/** The highest version that clients had received at each time. */
final class VersionTimeline {
    /** Versions increase strictly with time. */
    private final TreeMap<Long, Long> versionsByMicros = new TreeMap<>();

    void addVersion(long timeMicros, long version) {
        if (version > getVersionBefore(timeMicros + 1)) {
            versionsByMicros.put(timeMicros, version);
            var later = versionsByMicros.tailMap(timeMicros, false);
            while (!later.isEmpty() && later.firstEntry().getValue() <= version) {
                later.pollFirstEntry();
            }
        }
    }

    long getVersionBefore(long timeMicros) {
        var entry = versionsByMicros.lowerEntry(timeMicros);
        return entry == null ? 0 : entry.getValue();
    }
}
