package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.Messenger;
import java.util.HexFormat;
import java.util.List;

/**
 * The stamp of a data directory, and the stamps that it has prepared. Each is the name of an empty subdirectory, so it is
 * created atomically and has no content that could be damaged. Some tools drop empty directories, so a file has a copy of the stamp. Calls block.
 */
public record StampStore(Directory dataDirectory) {
    private static final String STAMP_PREFIX = "stamp-";
    private static final String PREPARED_PREFIX = "prepared-stamp-";
    private static final String COPY_NAME = "saved-stamp";
    private static final int COPY_FORMAT_VERSION = 1;

    /** Returns {@link Messenger#NO_STAMP} for a directory of release 0.5.0 or earlier. A stamp is only replaced by a higher one. */
    public long readStamp() {
        return listStamps(STAMP_PREFIX).stream().max(Long::compare).orElse(Messenger.NO_STAMP);
    }

    /** Makes stamp durable, and then removes the earlier and the prepared stamps. */
    public void writeStamp(long stamp) {
        String stampName = formatName(STAMP_PREFIX, stamp);
        dataDirectory.openDirectory(stampName);
        writeCopy(stamp);
        for (String name : dataDirectory.listNames()) {
            if (name.startsWith(PREPARED_PREFIX) || (name.startsWith(STAMP_PREFIX) && !name.equals(stampName))) {
                dataDirectory.deleteEntry(name);
            }
        }
    }

    /** Restores a missing stamp from its copy, or the copy from the stamp. */
    public void repairStamp() {
        long stamp = readStamp();
        long copy = readCopy();
        if (stamp == Messenger.NO_STAMP && copy != Messenger.NO_STAMP) {
            writeStamp(copy);
        } else if (stamp != copy) {
            writeCopy(stamp);
        }
    }

    private long readCopy() {
        try {
            return dataDirectory.listNames().contains(COPY_NAME)
                    ? CheckedFiles.readKnownFile(dataDirectory, COPY_NAME, COPY_FORMAT_VERSION, COPY_FORMAT_VERSION)
                            .reader()
                            .readLong()
                    : Messenger.NO_STAMP;
        } catch (CorruptDataException | DamagedEntryException _) {
            return Messenger.NO_STAMP;
        }
    }

    private void writeCopy(long stamp) {
        CheckedFiles.writeFile(
                dataDirectory,
                COPY_NAME,
                COPY_FORMAT_VERSION,
                new ByteWriter().writeLong(stamp).toByteArray());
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
