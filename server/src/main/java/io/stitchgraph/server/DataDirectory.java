package io.stitchgraph.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's locked data directory. It contains {@code lock}, {@code identity} (the cluster id, the server id and the
 * fixed settings) and {@code state-CLUSTER-SERVER}, which belongs to the protocol.
 *
 * <p>Because the state directory's name repeats the ids, a damaged identity file can be rewritten from the
 * configuration with no risk of adopting another server's data. It is written only once the settings are confirmed, so
 * a start with a wrong setting on an empty directory leaves nothing that refuses the right one.
 */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final String LOCK_FILE = "lock";
    private static final String IDENTITY_FILE = "identity";
    private static final String UNCONFIRMED_FILE = "identity.unconfirmed";
    private static final String STATE_PREFIX = "state-";

    /** A killed process keeps its lock until the kernel has released its memory. */
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

    private final FileChannel lockedChannel;
    private final Directory root;
    private final Directory stateDirectory;
    private final Map<String, String> identity;
    private boolean areSettingsConfirmed;

    private DataDirectory(FileChannel lockedChannel, Path path, ServerConfig config, Path configFile)
            throws IOException {
        this.lockedChannel = lockedChannel;
        root = FileDirectory.open(path);
        identity = describeIdentity(config);
        String stateName =
                STATE_PREFIX + config.clusterId() + "-" + config.server().id();
        // The directory may be a mount point with entries of other programs.
        for (String name : List.of(LOCK_FILE, IDENTITY_FILE, UNCONFIRMED_FILE, stateName)) {
            PrivateFiles.restrictTree(path.resolve(name));
        }
        areSettingsConfirmed = verifyIdentity(path, stateName, configFile);
        if (areSettingsConfirmed) {
            root.deleteEntry(UNCONFIRMED_FILE);
        } else {
            prepareUnconfirmedState(stateName);
        }
        stateDirectory = root.openDirectory(stateName);
        PrivateFiles.restrictEntry(path);
    }

    /**
     * Creates the directory if needed, and makes it private to this user. Refuses one that is in use, belongs to another
     * cluster or server, or was used with other settings than those of configFile.
     */
    static DataDirectory open(Path path, ServerConfig config, Path configFile) throws IOException {
        FileDirectory.open(path);
        try {
            FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
            try {
                if (!acquireLock(channel)) {
                    throw new IOException("data directory " + path + " is in use by another process");
                }
                return new DataDirectory(channel, path, config, configFile);
            } catch (IOException | RuntimeException exception) {
                channel.close();
                throw exception;
            }
        } catch (AccessDeniedException exception) {
            throw new IOException(
                    "user %1$s may not use %2$s; if another user ran this server, run 'chown -R %1$s: %3$s' as root"
                            .formatted(System.getProperty("user.name"), exception.getFile(), path),
                    exception);
        }
    }

    /** Returns true if another process has the directory open. */
    public static boolean isInUse(Path path) throws IOException {
        Path lockFile = path.resolve(LOCK_FILE);
        if (!Files.exists(lockFile)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(lockFile, WRITE)) {
            return channel.tryLock() == null;
        }
    }

    Directory getStateDirectory() {
        return stateDirectory;
    }

    boolean areSettingsConfirmed() {
        return areSettingsConfirmed;
    }

    /** Durably binds the directory to the settings, unless it is bound already. */
    void confirmSettings() {
        if (!areSettingsConfirmed) {
            writeIdentity(IDENTITY_FILE);
            root.deleteEntry(UNCONFIRMED_FILE);
            root.sync();
            areSettingsConfirmed = true;
        }
    }

    @Override
    public void close() throws IOException {
        lockedChannel.close();
    }

    private static boolean acquireLock(FileChannel channel) throws IOException {
        long startNanos = System.nanoTime();
        while (channel.tryLock() == null) {
            if (System.nanoTime() - startNanos > LOCK_TIMEOUT.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return true;
    }

    private static Map<String, String> describeIdentity(ServerConfig config) {
        Map<String, String> identity = new LinkedHashMap<>();
        identity.put("clusterId", config.clusterId());
        identity.put("serverId", String.valueOf(config.server().id()));
        identity.putAll(FixedSettings.describeSettings(config.settings()));
        return identity;
    }

    private void writeIdentity(String name) {
        var writer = new ByteWriter();
        identity.values().forEach(writer::writeString);
        CheckedFiles.writeFile(root, name, FORMAT_VERSION, writer.toByteArray());
    }

    /** A state that has never exchanged a frame holds no data, only the empty replicas that its settings implied. */
    private void prepareUnconfirmedState(String stateName) {
        try {
            if (findDifference(CheckedFiles.readFile(root, UNCONFIRMED_FILE, FORMAT_VERSION)) != null) {
                root.deleteEntry(stateName);
                root.sync();
            }
        } catch (CorruptDataException exception) {
            if (root.listNames().contains(stateName)) {
                LOGGER.warn("the identity file is missing or damaged; it is rewritten once the settings are confirmed");
            }
        }
        if (!root.listNames().contains(stateName)) {
            writeIdentity(UNCONFIRMED_FILE);
        }
    }

    private @Nullable String findDifference(ByteReader stored) {
        for (Map.Entry<String, String> field : identity.entrySet()) {
            String storedValue = stored.readString();
            if (!storedValue.equals(field.getValue())) {
                return "%s=%s, but the configuration has %s".formatted(field.getKey(), storedValue, field.getValue());
            }
        }
        return null;
    }

    /** Returns false if there is no intact identity file. */
    private boolean verifyIdentity(Path path, String stateName, Path configFile) throws IOException {
        for (String name : root.listNames()) {
            if (name.startsWith(STATE_PREFIX) && !name.equals(stateName)) {
                throw new IOException(
                        "data directory %s belongs to another cluster or server: it contains %s, expected %s; correct clusterId, server.id or dataDirectory in %s"
                                .formatted(path, name, stateName, configFile));
            }
        }
        String difference;
        try {
            difference = findDifference(CheckedFiles.readFile(root, IDENTITY_FILE, FORMAT_VERSION));
        } catch (CorruptDataException _) {
            return false;
        }
        if (difference != null) {
            throw new IOException(
                    "data directory %s was created with %s; these settings cannot change, so restore the value in %s"
                            .formatted(path, difference, configFile));
        }
        return true;
    }
}
