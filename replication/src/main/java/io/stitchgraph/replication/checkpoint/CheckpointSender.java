package io.stitchgraph.replication.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.FileInfo;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's checkpoint to peers that pull it. A checkpoint stays on disk while a peer keeps asking for its
 * chunks, even after newer ones have replaced it. Only verified chunks are sent. Owned by the event loop.
 */
public final class CheckpointSender {
    /** No checkpoint reaches this minIndex, so a request for a manifest with it only renews its transfer's lease. */
    static final long RENEWAL_MIN_INDEX = Long.MAX_VALUE / 2;

    private static final long LEASE_NANOS = SECONDS.toNanos(5);
    private static final int MAX_PENDING_READS = 16;

    private final GroupContext context;
    private final GroupLog log;
    private final StateMachineDriver driver;

    /** The checkpoint that each peer is pulling. */
    private final Map<Integer, Lease> leases = new TreeMap<>();

    private int pendingReadCount;

    private record Lease(long transferId, Checkpoint checkpoint, CheckpointFiles stored, long renewedNanos) {}

    public CheckpointSender(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
        log = context.log;
    }

    public boolean hasLeases() {
        return !leases.isEmpty();
    }

    public void handleManifestRequest(int senderId, ManifestRequest request) {
        Lease lease = leases.get(senderId);
        Checkpoint checkpoint = log.getCheckpoint();
        CheckpointFiles stored = driver.getCheckpointFiles();
        if (lease != null && lease.transferId() == request.transferId()) {
            if (request.minIndex() == RENEWAL_MIN_INDEX) {
                renewLease(senderId, lease);
            } else {
                sendManifest(senderId, lease);
            }
        } else if (!driver.isRunning()
                || driver.getScrubber().hasDamage()
                || driver.getAppliedIndex() < request.minIndex()) {
            return;
        } else if (stored == null
                || checkpoint.getIndex() < request.minIndex()
                || checkpoint.name().equals(request.rejectedName())) {
            log.requestCheckpoint();
        } else {
            var granted = new Lease(request.transferId(), checkpoint, stored, context.getNanoTime());
            driver.checkpoints.retainDirectory(checkpoint.name());
            releaseLease(leases.put(senderId, granted));
            sendManifest(senderId, granted);
        }
    }

    public void handleChunkRequest(int senderId, ChunkRequest request) {
        Lease lease = leases.get(senderId);
        if (lease == null
                || !lease.checkpoint().name().equals(request.checkpointName())
                || request.fileIndex() >= lease.stored().files().size()
                || request.offset()
                        >= lease.stored().files().get(request.fileIndex()).size()
                || request.offset() % FileChecksums.CHUNK_BYTES != 0) {
            return;
        }
        renewLease(senderId, lease);
        if (pendingReadCount < MAX_PENDING_READS) {
            sendChunk(senderId, lease.stored(), request);
        }
    }

    /** Releases the checkpoints that no peer has asked for recently, or all of them once the replica has stopped. */
    public void expireLeases() {
        long now = context.getNanoTime();
        for (Iterator<Lease> iterator = leases.values().iterator(); iterator.hasNext(); ) {
            Lease lease = iterator.next();
            if (context.isStopped() || now - lease.renewedNanos() > LEASE_NANOS) {
                iterator.remove();
                releaseLease(lease);
            }
        }
    }

    private void renewLease(int receiverId, Lease lease) {
        leases.put(
                receiverId, new Lease(lease.transferId(), lease.checkpoint(), lease.stored(), context.getNanoTime()));
    }

    private void sendManifest(int receiverId, Lease lease) {
        context.sendMessage(
                receiverId,
                new Manifest(
                        lease.transferId(),
                        log.getTerm(),
                        lease.checkpoint(),
                        lease.stored().files()));
    }

    private void releaseLease(@Nullable Lease lease) {
        if (lease != null) {
            driver.checkpoints.releaseDirectory(lease.checkpoint().name());
        }
    }

    /** If the chunk is damaged, this replica repairs itself, and the peer gets no response and turns to another. */
    private void sendChunk(int receiverId, CheckpointFiles stored, ChunkRequest request) {
        FileInfo file = stored.files().get(request.fileIndex());
        pendingReadCount++;
        driver.checkpoints.retainDirectory(stored.name());
        driver.checkpoints.<Runnable>runRead(
                _ -> {
                    try {
                        byte[] bytes = stored.readChunk(file, request.offset());
                        var chunk = new Chunk(request.transferId(), request.fileIndex(), request.offset(), bytes);
                        return () -> context.sendMessage(receiverId, chunk);
                    } catch (CorruptDataException damage) {
                        String reason = String.valueOf(damage.getMessage());
                        return () -> {
                            Lease lease = leases.get(receiverId);
                            if (lease != null && lease.transferId() == request.transferId()) {
                                releaseLease(leases.remove(receiverId));
                            }
                            driver.getScrubber()
                                    .handleDamagedChunk(stored.name(), file.name(), request.offset(), reason);
                        };
                    }
                },
                continuation -> {
                    pendingReadCount--;
                    continuation.run();
                    driver.checkpoints.releaseDirectory(stored.name());
                });
    }
}
