package io.stitchgraph.protocol;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.placement.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest placement that a server knows, and the history that it belongs to. It is bound to the server, because an
 * older one of a peer would make the server stop the replicas that it has received since. Calls block.
 */
final class PlacementFile {
    static final String NAME = "placement";
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementFile.class);
    private static final int UNBOUND_FORMAT_VERSION = 1;
    private static final int LAST_FORMAT_VERSION_WITHOUT_RECOVERY_EPOCHS = 2;

    /** Has the layout of format 3. Release 0.5.0 refuses it before it opens, and would misread, any other file. */
    private static final int FORMAT_VERSION = 4;

    private final Directory directory;
    private final long binding;

    PlacementFile(Platform platform, int serverId) {
        directory = platform.dataDirectory();
        binding = FileBinding.computeForServer(platform, serverId);
    }

    /** Returns the stored placement. Without an intact one, the server starts from the first and learns the rest. */
    Announcement readContent(Placement foundingPlacement) {
        try {
            Announcement stored = readStored(/* acceptsUnbound= */ false);
            // The configuration may have newer addresses for the founding servers.
            return stored.placement().epoch() == 0
                    ? new Announcement(stored.recoveryEpochs(), foundingPlacement)
                    : stored;
        } catch (CorruptDataException damage) {
            LOGGER.warn("The placement is fetched from the other servers: {}", damage.getMessage());
            return new Announcement(RecoveryEpochs.INITIAL, foundingPlacement);
        }
    }

    void writeContent(Announcement content) {
        var writer = new ByteWriter().writeLong(binding);
        content.placement().encode(writer);
        content.recoveryEpochs().encode(writer);
        CheckedFiles.writeFile(directory, NAME, FORMAT_VERSION, writer.toByteArray());
    }

    /** Rewrites the file in the bound format, or creates it. */
    void bindFile(Placement foundingPlacement) {
        Announcement content;
        try {
            content = readStored(/* acceptsUnbound= */ true);
        } catch (CorruptDataException _) {
            content = new Announcement(RecoveryEpochs.INITIAL, foundingPlacement);
        }
        writeContent(content);
    }

    /** Rewrites an intact file in the current format. */
    void upgradeFile() {
        try {
            writeContent(readStored(/* acceptsUnbound= */ false));
        } catch (CorruptDataException _) {
            // The start reports the damage, and the scrubber rewrites the file.
        }
    }

    /** Rewrites the file unless it is intact and has the epoch and the history of expected. Returns whether it did. */
    boolean repairFile(Announcement expected) {
        boolean isIntact;
        try {
            Announcement stored = readStored(/* acceptsUnbound= */ false);
            isIntact = stored.placement().epoch() == expected.placement().epoch()
                    && stored.recoveryEpochs().equals(expected.recoveryEpochs());
        } catch (CorruptDataException _) {
            isIntact = false;
        }
        if (!isIntact) {
            writeContent(expected);
        }
        return !isIntact;
    }

    private Announcement readStored(boolean acceptsUnbound) {
        CheckedFiles.Content content = CheckedFiles.readFile(directory, NAME, UNBOUND_FORMAT_VERSION, FORMAT_VERSION);
        ByteReader reader = content.reader();
        if (content.formatVersion() == UNBOUND_FORMAT_VERSION ? !acceptsUnbound : reader.readLong() != binding) {
            throw new CorruptDataException("file " + NAME + " belongs to another cluster or server");
        }
        Placement placement = Placement.decode(reader);
        return new Announcement(
                content.formatVersion() > LAST_FORMAT_VERSION_WITHOUT_RECOVERY_EPOCHS
                        ? RecoveryEpochs.decode(reader)
                        : RecoveryEpochs.INITIAL,
                placement);
    }
}
