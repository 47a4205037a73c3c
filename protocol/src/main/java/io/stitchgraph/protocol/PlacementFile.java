package io.stitchgraph.protocol;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.placement.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest placement that a server knows. It is bound to the server, because an older one of a peer would make the
 * server delete the replicas that it has received since. Calls block.
 */
final class PlacementFile {
    static final String NAME = "placement";
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementFile.class);
    private static final int UNBOUND_FORMAT_VERSION = 1;
    private static final int FORMAT_VERSION = 2;

    private final Directory directory;
    private final long binding;

    PlacementFile(Platform platform, int serverId) {
        directory = platform.dataDirectory();
        binding = FileBinding.computeForServer(platform, serverId);
    }

    /** Returns the stored placement. Without an intact one, the server starts from the first and learns the rest. */
    Placement readPlacement(Placement foundingPlacement) {
        try {
            Placement stored = readStored(/* acceptsUnbound= */ false);
            // The configuration may have newer addresses for the founding servers.
            return stored.epoch() == 0 ? foundingPlacement : stored;
        } catch (CorruptDataException damage) {
            LOGGER.warn("The placement is fetched from the other servers: {}", damage.getMessage());
            return foundingPlacement;
        }
    }

    void writePlacement(Placement placement) {
        var writer = new ByteWriter().writeLong(binding);
        placement.encode(writer);
        CheckedFiles.writeFile(directory, NAME, FORMAT_VERSION, writer.toByteArray());
    }

    /** Rewrites the file in the bound format, or creates it. */
    void bindFile(Placement foundingPlacement) {
        Placement placement;
        try {
            placement = readStored(/* acceptsUnbound= */ true);
        } catch (CorruptDataException _) {
            placement = foundingPlacement;
        }
        writePlacement(placement);
    }

    /** Rewrites the file unless it is intact and has the epoch of expected. Returns whether it did. */
    boolean repairFile(Placement expected) {
        boolean isIntact;
        try {
            isIntact = readStored(/* acceptsUnbound= */ false).epoch() == expected.epoch();
        } catch (CorruptDataException _) {
            isIntact = false;
        }
        if (!isIntact) {
            writePlacement(expected);
        }
        return !isIntact;
    }

    private Placement readStored(boolean acceptsUnbound) {
        CheckedFiles.Content content = CheckedFiles.readFile(directory, NAME, UNBOUND_FORMAT_VERSION, FORMAT_VERSION);
        ByteReader reader = content.reader();
        if (content.formatVersion() == UNBOUND_FORMAT_VERSION ? !acceptsUnbound : reader.readLong() != binding) {
            throw new CorruptDataException("file " + NAME + " belongs to another cluster or server");
        }
        return Placement.decode(reader);
    }
}
