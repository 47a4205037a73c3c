package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.Messenger;
import java.util.HexFormat;
import java.util.List;

/**
 * The stamp of a data directory, and the stamps that it has prepared. Each is the name of an empty subdirectory, so it is
 * created atomically and has no content that could be damaged. Calls block.
 */
public record StampStore(Directory dataDirectory) {
    private static final String STAMP_PREFIX = "stamp-";
    private static final String PREPARED_PREFIX = "prepared-stamp-";

    /** Returns {@link Messenger#NO_STAMP} for a directory of release 0.5.0 or earlier. A stamp is only replaced by a higher one. */
    public long readStamp() {
        return listStamps(STAMP_PREFIX).stream().max(Long::compare).orElse(Messenger.NO_STAMP);
    }

    /** Makes stamp durable, and then removes the earlier and the prepared stamps. */
    public void writeStamp(long stamp) {
        String stampName = formatName(STAMP_PREFIX, stamp);
        dataDirectory.openDirectory(stampName);
        for (String name : dataDirectory.listNames()) {
            if (name.startsWith(PREPARED_PREFIX) || (name.startsWith(STAMP_PREFIX) && !name.equals(stampName))) {
                dataDirectory.deleteEntry(name);
            }
        }
    }

    List<Long> listPreparedStamps() {
        return listStamps(PREPARED_PREFIX);
    }

    /** Keeps the earlier prepared stamps, because their coordinator may have committed one. */
    void prepareStamp(long stamp) {
        dataDirectory.openDirectory(formatName(PREPARED_PREFIX, stamp));
        // After a process crash the entry can exist without being durable.
        dataDirectory.sync();
    }

    private List<Long> listStamps(String prefix) {
        return dataDirectory.listNames().stream()
                .filter(name -> name.matches(prefix + "[0-7][0-9a-f]{15}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(prefix.length())))
                .toList();
    }

    private static String formatName(String prefix, long stamp) {
        return prefix + HexFormat.of().toHexDigits(stamp);
    }
}
