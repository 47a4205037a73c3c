package io.stitchgraph.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.server.platform.FileDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's locked data directory. It contains {@code lock}, {@code identity} (the cluster id, the server id and the
 * fixed settings) and {@code state-CLUSTER-SERVER}, which belongs to the protocol.
 *
 * <p>Because the state directory's name repeats the ids, a damaged identity file can be rewritten from the
 * configuration with no risk of adopting another server's data.
 */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final String LOCK_FILE = "lock";
    private static final String IDENTITY_FILE = "identity";
    private static final String STATE_PREFIX = "state-";

    /** A killed process keeps its lock until the kernel has released its memory. */
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

    private final FileChannel lockedChannel;
    private final Directory stateDirectory;

    private DataDirectory(FileChannel lockedChannel, Directory stateDirectory) {
        this.lockedChannel = lockedChannel;
        this.stateDirectory = stateDirectory;
    }

    /** Creates the directory if needed. Refuses one that is in use or belongs to another cluster or server. */
    static DataDirectory open(Path path, ServerConfig config) throws IOException {
        FileDirectory root = FileDirectory.open(path);
        FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
        try {
            if (!acquireLock(channel)) {
                throw new IOException("data directory " + path + " is in use by another process");
            }
            String stateName =
                    STATE_PREFIX + config.clusterId() + "-" + config.server().id();
            verifyIdentity(path, root, stateName, describeIdentity(config));
            return new DataDirectory(channel, root.openDirectory(stateName));
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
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
        ClusterSettings settings = config.settings();
        Map<String, String> identity = new LinkedHashMap<>();
        identity.put("clusterId", config.clusterId());
        identity.put("serverId", String.valueOf(config.server().id()));
        identity.put("hashSeed", String.valueOf(settings.hashSeed()));
        identity.put("shardCount", String.valueOf(settings.shardCount()));
        identity.put("windowEntryCount", String.valueOf(settings.windowEntryCount()));
        identity.put("heavyThreshold", String.valueOf(settings.heavyThreshold()));
        identity.put("checkpointBytes", String.valueOf(settings.checkpointBytes()));
        identity.put("relayThreshold", String.valueOf(settings.relayThreshold()));
        // The first placement follows from these fields and not from the addresses.
        var founders = new ByteWriter()
                .writeList(
                        settings.foundingServers(),
                        (server, writer) -> writer.writeVarint(server.id())
                                .writeString(server.machine())
                                .writeString(server.zone()));
        if (settings.dedicatedThreshold() != 0) {
            founders.writeVarint(settings.dedicatedThreshold());
        }
        identity.put(
                "checksum of foundingServers",
                Integer.toHexString(CheckedFiles.computeChecksum(founders.getArray(), 0, founders.getLength())));
        return identity;
    }

    private static void verifyIdentity(Path path, Directory root, String stateName, Map<String, String> identity)
            throws IOException {
        for (String name : root.listNames()) {
            if (name.startsWith(STATE_PREFIX) && !name.equals(stateName)) {
                throw new IOException(
                        "data directory %s belongs to another cluster or server: it contains %s, expected %s"
                                .formatted(path, name, stateName));
            }
        }
        ByteReader stored;
        try {
            stored = CheckedFiles.readFile(root, IDENTITY_FILE, FORMAT_VERSION);
        } catch (CorruptDataException exception) {
            if (root.listNames().contains(stateName)) {
                LOGGER.warn("rewriting the identity of {} from the configuration: {}", path, exception.getMessage());
            }
            var writer = new ByteWriter();
            identity.values().forEach(writer::writeString);
            CheckedFiles.writeFile(root, IDENTITY_FILE, FORMAT_VERSION, writer.toByteArray());
            return;
        }
        for (Map.Entry<String, String> field : identity.entrySet()) {
            String storedValue = stored.readString();
            if (!storedValue.equals(field.getValue())) {
                throw new IOException("data directory %s was created with %s=%s, but the configuration has %s"
                        .formatted(path, field.getKey(), storedValue, field.getValue()));
            }
        }
    }
}
