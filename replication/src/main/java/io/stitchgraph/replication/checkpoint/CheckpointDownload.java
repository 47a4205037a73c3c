package io.stitchgraph.replication.checkpoint;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.TransferPacer;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.FileInfo;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files of one {@link Manifest} into a new directory, a few chunks at a time, and verifies each chunk. Owned
 * by the event loop.
 */
final class CheckpointDownload {
    /** Bounds the chunks that are requested or being written. */
    static final int MAX_PENDING_CHUNKS = 4;

    /** Bounds the unsynced data, which a sync of the write-ahead log may have to wait for. */
    private static final int CHUNKS_PER_SYNC = 16;

    private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(40);
    private static final long LEASE_RENEWAL_NANOS = SECONDS.toNanos(1);

    private final GroupContext context;
    private final CheckpointStore checkpoints;
    private final TransferPacer pacer;
    private final int sourceId;
    private final Manifest manifest;
    private final Checkpoint checkpoint;
    private final long[] missingBytes;
    private final Map<ChunkRequest, Long> requestTimes = new LinkedHashMap<>();

    /** One for each chunk that is requested or being written. */
    private final Deque<TransferLimiter.Permit> heldPermits = new ArrayDeque<>();

    private TransferLimiter.Permit nextPermit;

    /** Opened once, because opening syncs the parent. Used on the worker only. */
    private @Nullable Directory targetDirectory;

    private int nextFileIndex;
    private long transferBytes;
    private long nextOffset;
    private int pendingWriteCount;
    private int receivedChunkCount;
    private long retryNanos = MIN_RETRY_NANOS;
    private long lastSendNanos;
    private long renewalNanos;
    private long progressNanos;
    private boolean isAborted;

    /** Starts the download. Shared files are linked from the directories donorNames if they are there. */
    CheckpointDownload(
            GroupContext context,
            CheckpointStore checkpoints,
            TransferPacer pacer,
            int sourceId,
            Manifest manifest,
            List<String> donorNames) {
        this.context = context;
        this.checkpoints = checkpoints;
        this.pacer = pacer;
        this.sourceId = sourceId;
        this.manifest = manifest;
        lastSendNanos = context.getNanoTime();
        renewalNanos = lastSendNanos;
        nextPermit = checkpoints.chunkLimiter.createPermit(context::scheduleStep);
        Checkpoint remote = manifest.checkpoint();
        String name = checkpoints.reserveName(context.log.getGroupId(), remote.getIndex());
        checkpoint = new Checkpoint(name, remote.position(), remote.membership(), remote.termEnds());
        missingBytes = manifest.files().stream().mapToLong(FileInfo::size).toArray();
        nextFileIndex = missingBytes.length;
        pendingWriteCount = 1;
        long binding = checkpoints.computeBinding(name);
        checkpoints.runWrite(root -> createFiles(root, binding, donorNames), linkedNames -> {
            for (int fileIndex = 0; fileIndex < missingBytes.length; fileIndex++) {
                if (linkedNames.contains(manifest.files().get(fileIndex).name())) {
                    missingBytes[fileIndex] = 0;
                }
            }
            transferBytes = Arrays.stream(missingBytes).sum();
            nextFileIndex = 0;
            finishWrite();
        });
    }

    /** Returns the local copy, whose directory has one reference that belongs to the caller. */
    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    Manifest getManifest() {
        return manifest;
    }

    /** Returns the size of the files that must be copied, or 0 until the others have been linked. */
    long getTransferBytes() {
        return transferBytes;
    }

    /** Returns whether every file is durable. */
    boolean isComplete() {
        return nextFileIndex == missingBytes.length && requestTimes.isEmpty() && pendingWriteCount == 0;
    }

    /** Returns how long the download has been waiting for its source. */
    long getStallNanos() {
        return pendingWriteCount > 0 || requestTimes.isEmpty() ? 0 : context.getNanoTime() - progressNanos;
    }

    /** Stops the download and deletes its incomplete files, so that the directory can be a donor. */
    void abortDownload() {
        isAborted = true;
        nextPermit.release();
        requestTimes.forEach((_, _) -> heldPermits.removeFirst().release());
        requestTimes.clear();
        List<String> incompleteNames = IntStream.range(0, missingBytes.length)
                .filter(fileIndex -> missingBytes[fileIndex] > 0)
                .mapToObj(fileIndex -> manifest.files().get(fileIndex).name())
                .toList();
        runWrite(directory -> incompleteNames.forEach(directory::deleteEntry), () -> {});
    }

    /** Repeats the outstanding requests if their responses are overdue and not queued on the link. */
    void retryRequests() {
        long now = context.getNanoTime();
        if (!requestTimes.isEmpty()
                && now - lastSendNanos > retryNanos
                && getStallNanos() > retryNanos
                && context.monitor.confirmRoundTrip(sourceId, lastSendNanos + MIN_RETRY_NANOS)) {
            lastSendNanos = now;
            retryNanos = Math.min(2 * retryNanos, SECONDS.toNanos(1));
            // These requests hold permits without using the link, which must not block the other downloads.
            checkpoints.chunkLimiter.addPermitIfAwaited();
            requestTimes.keySet().forEach(request -> context.sendMessage(sourceId, request));
        }
    }

    /** Keeps the source's lease while the download waits for a permit or for a slow link. */
    void renewLease() {
        long now = context.getNanoTime();
        if (pendingWriteCount == 0
                && now - lastSendNanos > LEASE_RENEWAL_NANOS
                && now - renewalNanos > LEASE_RENEWAL_NANOS) {
            renewalNanos = now;
            context.sendMessage(
                    sourceId, new ManifestRequest(manifest.transferId(), CheckpointSender.RENEWAL_MIN_INDEX, ""));
        }
    }

    void handleChunk(Chunk chunk) {
        var request =
                new ChunkRequest(chunk.transferId(), manifest.checkpoint().name(), chunk.fileIndex(), chunk.offset());
        Long requestNanos = requestTimes.get(request);
        if (requestNanos == null) {
            return;
        }
        FileInfo info = manifest.files().get(chunk.fileIndex());
        if (!info.checksums().matchesChunk(chunk.offset(), chunk.bytes())) {
            throw new CorruptDataException("the chunk at offset=%d of file %s does not match the manifest"
                    .formatted(chunk.offset(), info.name()));
        }
        requestTimes.remove(request);
        checkpoints.chunkLimiter.recordResponseTime(context.getNanoTime() - requestNanos);
        retryNanos = Math.clamp(context.getNanoTime() - requestNanos, MIN_RETRY_NANOS, SECONDS.toNanos(1));
        missingBytes[chunk.fileIndex()] -= chunk.bytes().length;
        // While the disk keeps up, each chunk is synced, so that a sync of the log waits for only one.
        boolean needsSync = ++receivedChunkCount % CHUNKS_PER_SYNC == 0
                || pendingWriteCount == 0
                || missingBytes[chunk.fileIndex()] == 0;
        runWrite(
                directory -> {
                    try (DiskFile file = directory.openFile(info.name())) {
                        file.write(chunk.offset(), ByteBuffer.wrap(chunk.bytes()));
                        if (needsSync) {
                            file.sync();
                        }
                    }
                },
                () -> heldPermits.removeFirst().release());
    }

    private void runWrite(Consumer<Directory> write, Runnable onWritten) {
        pendingWriteCount++;
        checkpoints.runWrite(
                _ -> {
                    write.accept(requireNonNull(targetDirectory));
                    return true;
                },
                _ -> {
                    onWritten.run();
                    finishWrite();
                });
    }

    private void finishWrite() {
        pendingWriteCount--;
        progressNanos = context.getNanoTime();
        requestChunks();
        context.scheduleStep();
    }

    /** Sends as many requests as the window, the pacer and the server's permits allow. */
    void requestChunks() {
        while (!isAborted && nextFileIndex < missingBytes.length) {
            if (missingBytes[nextFileIndex] == 0
                    || nextOffset >= manifest.files().get(nextFileIndex).size()) {
                nextFileIndex++;
                nextOffset = 0;
            } else if (requestTimes.size() + pendingWriteCount < MAX_PENDING_CHUNKS
                    && pacer.checkOpen()
                    && nextPermit.tryAcquire()) {
                heldPermits.add(nextPermit);
                nextPermit = checkpoints.chunkLimiter.createPermit(context::scheduleStep);
                var request = new ChunkRequest(
                        manifest.transferId(), manifest.checkpoint().name(), nextFileIndex, nextOffset);
                pacer.addBytes(
                        manifest.files().get(nextFileIndex).checksums().getChunkLength(nextOffset),
                        context.getNanoTime());
                nextOffset += FileChecksums.CHUNK_BYTES;
                lastSendNanos = context.getNanoTime();
                progressNanos = requestTimes.isEmpty() ? lastSendNanos : progressNanos;
                requestTimes.put(request, lastSendNanos);
                context.sendMessage(sourceId, request);
            } else {
                break;
            }
        }
    }

    /** Durably links or creates every file and the manifest, and returns the names of the linked ones. Runs on a worker. */
    private Set<String> createFiles(Directory root, long binding, List<String> donorNames) {
        Directory target = root.openDirectory(checkpoint.name());
        targetDirectory = target;
        Set<String> linkedNames = new HashSet<>();
        for (String donorName : donorNames) {
            Directory donor = root.openDirectory(donorName);
            Set<String> availableNames = new HashSet<>(donor.listNames());
            for (FileInfo info : manifest.files()) {
                if (info.isShared()
                        && availableNames.contains(info.name())
                        && hasSize(donor, info)
                        && linkedNames.add(info.name())) {
                    donor.linkFile(info.name(), target);
                }
            }
        }
        manifest.files().forEach(info -> target.openFile(info.name()).close());
        new CheckpointFiles(checkpoint.name(), binding, target, manifest.files()).writeManifest();
        return linkedNames;
    }

    private static boolean hasSize(Directory directory, FileInfo info) {
        try (DiskFile file = directory.openFile(info.name())) {
            return file.getSize() == info.size();
        }
    }
}
