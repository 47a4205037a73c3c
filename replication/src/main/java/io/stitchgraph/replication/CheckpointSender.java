package io.stitchgraph.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.replication.Message.Chunk;
import io.stitchgraph.replication.Message.ChunkRequest;
import io.stitchgraph.replication.Message.FileInfo;
import io.stitchgraph.replication.Message.Manifest;
import io.stitchgraph.replication.Message.ManifestRequest;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a replica's checkpoint to peers that pull it. A checkpoint stays on disk while a peer keeps asking for its
 * chunks, even after newer ones have replaced it. Owned by the event loop.
 */
final class CheckpointSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSender.class);
    private static final long LEASE_NANOS = SECONDS.toNanos(5);
    private static final int MAX_PENDING_READS = 16;

    private final GroupContext context;
    private final GroupLog log;
    private final StateMachineDriver driver;

    /** The checkpoint that each peer is pulling. */
    private final Map<Integer, Lease> leases = new TreeMap<>();

    private int pendingReadCount;

    /** Opening a directory syncs its parent, so the last one stays open. Used on the worker only. */
    private @Nullable OpenCheckpoint lastOpened;

    private record OpenCheckpoint(String name, Directory directory) {}

    private record Lease(long transferId, Checkpoint checkpoint, List<FileInfo> files, long renewedNanos) {}

    CheckpointSender(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
        log = context.log;
    }

    void handleManifestRequest(int senderId, ManifestRequest request) {
        Lease lease = leases.get(senderId);
        Checkpoint checkpoint = log.getCheckpoint();
        if (lease != null && lease.transferId() == request.transferId()) {
            sendManifest(senderId, lease);
        } else if (!driver.isRunning() || driver.getAppliedIndex() < request.minIndex()) {
            return;
        } else if (checkpoint.isInitial()
                || checkpoint.getIndex() < request.minIndex()
                || checkpoint.name().equals(request.rejectedName())) {
            log.requestCheckpoint();
        } else {
            readCheckpoint(checkpoint, CheckpointSender::listFiles, files -> {
                Lease current = leases.get(senderId);
                if (current == null || current.transferId() != request.transferId()) {
                    var granted = new Lease(request.transferId(), checkpoint, files, context.getNanoTime());
                    context.checkpoints.retainDirectory(checkpoint.name());
                    releaseLease(leases.put(senderId, granted));
                    sendManifest(senderId, granted);
                }
            });
        }
    }

    void handleChunkRequest(int senderId, ChunkRequest request) {
        Lease lease = leases.get(senderId);
        if (lease == null
                || !lease.checkpoint().name().equals(request.checkpointName())
                || request.fileIndex() >= lease.files().size()
                || request.offset() >= lease.files().get(request.fileIndex()).size()) {
            return;
        }
        leases.put(senderId, new Lease(lease.transferId(), lease.checkpoint(), lease.files(), context.getNanoTime()));
        FileInfo file = lease.files().get(request.fileIndex());
        readCheckpoint(
                lease.checkpoint(),
                directory -> readChunk(directory, file, request),
                chunk -> context.sendMessage(senderId, chunk));
    }

    /** Releases the checkpoints that no peer has asked for recently, or all of them once the replica has stopped. */
    void expireLeases() {
        long now = context.getNanoTime();
        for (Iterator<Lease> iterator = leases.values().iterator(); iterator.hasNext(); ) {
            Lease lease = iterator.next();
            if (context.isStopped() || now - lease.renewedNanos() > LEASE_NANOS) {
                iterator.remove();
                releaseLease(lease);
            }
        }
    }

    private void sendManifest(int receiverId, Lease lease) {
        context.sendMessage(
                receiverId, new Manifest(lease.transferId(), log.getTerm(), lease.checkpoint(), lease.files()));
    }

    private void releaseLease(@Nullable Lease lease) {
        if (lease != null) {
            context.checkpoints.releaseDirectory(lease.checkpoint().name());
        }
    }

    /** Runs read on a worker. If it fails, the peer gets no response and turns to another replica. */
    private <T> void readCheckpoint(Checkpoint checkpoint, Function<Directory, T> read, Consumer<T> onRead) {
        if (pendingReadCount >= MAX_PENDING_READS) {
            return;
        }
        pendingReadCount++;
        context.checkpoints.retainDirectory(checkpoint.name());
        context.checkpoints.<Optional<T>>runRead(
                root -> {
                    try {
                        return Optional.of(read.apply(openCheckpoint(root, checkpoint.name())));
                    } catch (CorruptDataException | UncheckedIOException failure) {
                        LOGGER.warn("Cannot read checkpoint {}", checkpoint.name(), failure);
                        return Optional.empty();
                    }
                },
                result -> {
                    pendingReadCount--;
                    if (!context.isStopped()) {
                        result.ifPresent(onRead);
                    }
                    context.checkpoints.releaseDirectory(checkpoint.name());
                });
    }

    private Directory openCheckpoint(Directory root, String name) {
        if (lastOpened == null || !lastOpened.name().equals(name)) {
            lastOpened = new OpenCheckpoint(name, root.openDirectory(name));
        }
        return lastOpened.directory();
    }

    private static List<FileInfo> listFiles(Directory directory) {
        List<FileInfo> files = new ArrayList<>();
        for (String name : directory.listNames()) {
            try (DiskFile file = directory.openFile(name)) {
                files.add(new FileInfo(name, file.getSize()));
            }
        }
        return files;
    }

    private static Chunk readChunk(Directory directory, FileInfo info, ChunkRequest request) {
        byte[] bytes = new byte[Chunk.getLength(info, request.offset())];
        try (DiskFile file = directory.openFile(info.name())) {
            file.read(request.offset(), ByteBuffer.wrap(bytes));
        }
        return new Chunk(request.transferId(), request.fileIndex(), request.offset(), bytes);
    }
}
