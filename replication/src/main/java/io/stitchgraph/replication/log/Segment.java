package io.stitchgraph.replication.log;

import io.stitchgraph.platform.DiskFile;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file of the write-ahead log. Its name, log-NUMBER-SALT, gives its order and a part of its batches' salt. */
final class Segment {
    private static final Pattern NAME = Pattern.compile("log-([0-9]{12})-([0-9a-f]{16})");

    final long number;
    final long salt;
    long capacity;
    long usedBytes;
    long firstSequence;
    boolean isDamaged;

    /** Open from when the segment is prepared until the next one replaces it. */
    @Nullable
    DiskFile file;

    Segment(long number, long salt, long capacity) {
        this.number = number;
        this.salt = salt;
        this.capacity = capacity;
    }

    /** Returns the segment that has this file name, or null for any other name. */
    static @Nullable Segment parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches()
                ? new Segment(Long.parseLong(matcher.group(1)), Long.parseUnsignedLong(matcher.group(2), 16), 0)
                : null;
    }

    /** Returns the path in the data directory. */
    String getPath() {
        return LogStore.DIRECTORY_NAME + "/" + getName();
    }

    String getName() {
        return String.format(Locale.ROOT, "log-%012d-%016x", number, salt);
    }
}
