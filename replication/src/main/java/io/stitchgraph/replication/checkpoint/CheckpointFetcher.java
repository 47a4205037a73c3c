package io.stitchgraph.replication.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.TransferPacer;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls a checkpoint from a peer while no archive has the replica's next entry or its state is damaged. It begins with
 * the leader, and turns to the next peer if one stalls, supplies a damaged checkpoint, or offers one that lacks an entry
 * which is committed here. Owned by the event loop.
 *
 * <p>A large download replaces the replica's own files, provided that a majority of the voters, not counting this one,
 * have a newer intact state. Otherwise it is stored beside them.
 */
public final class CheckpointFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointFetcher.class);
    private static final long MANIFEST_RETRY_NANOS = MILLISECONDS.toNanos(100);
    private static final long SOURCE_TIMEOUT_NANOS = SECONDS.toNanos(3);
    private static final int NO_SOURCE = -1;

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final StateMachineDriver driver;
    private final TransferPacer pacer;

    /** The last checkpoint of each peer that turned out to be damaged. */
    private final Map<Integer, String> rejectedNames = new TreeMap<>();

    /** The last download that was aborted because its source's heartbeats had stopped. */
    private long silentTransferId;

    /** Whether a chunk of that transfer has arrived since, which shows that chunks can delay heartbeats on this link. */
    private boolean isLinkSlow;

    private boolean isArchiveDeleted;
    private int sourceId = NO_SOURCE;
    private int failedSourceId = NO_SOURCE;
    private long transferId;
    private long startNanos;
    private long nextRequestNanos;
    private @Nullable CheckpointDownload download;

    /** The directory of an aborted download, whose complete files the next one reuses; empty if there is none. */
    private String partialName = "";

    public CheckpointFetcher(GroupContext context, RaftCore core, StateMachineDriver driver, TransferPacer pacer) {
        this.pacer = pacer;
        this.context = context;
        this.core = core;
        this.driver = driver;
        log = context.log;
    }

    public boolean isFetching() {
        return sourceId != NO_SOURCE;
    }

    public boolean isDownloading() {
        return download != null;
    }

    public void handleManifest(int senderId, Manifest manifest) {
        if (senderId == sourceId
                && manifest.transferId() == transferId
                && download == null
                && !manifest.checkpoint().conflictsWith(log.getPosition(log.getCommitIndex()))) {
            Stream<String> ownNames =
                    driver.getDamage() == null ? Stream.of(log.getCheckpoint().name()) : Stream.empty();
            List<String> donorNames = Stream.concat(ownNames, Stream.of(partialName))
                    .filter(name -> !name.isEmpty())
                    .toList();
            download = new CheckpointDownload(context, driver.checkpoints, pacer, sourceId, manifest, donorNames);
            isArchiveDeleted = false;
            driver.getArchive().deleteArchive(() -> {
                isArchiveDeleted |= transferId == manifest.transferId();
                context.scheduleStep();
            });
            replacePartialDirectory("");
        }
    }

    public void handleChunk(Chunk chunk) {
        isLinkSlow |= chunk.transferId() == silentTransferId;
        if (download != null) {
            download.handleChunk(chunk);
        }
    }

    /**
     * Starts, continues, finishes or cancels the transfer.
     *
     * @param leaderBaseIndex the index that the leader's entries follow, or 0 if they suffice
     */
    public void advanceTransfer(boolean isNeeded, long leaderBaseIndex) {
        if (!isNeeded || driver.isRestoring() || context.isStopped()) {
            abortTransfer();
            replacePartialDirectory("");
            isLinkSlow = false;
            return;
        }
        if (download != null && download.isComplete() && isArchiveDeleted) {
            restoreDownload(download);
            return;
        }
        long now = context.getNanoTime();
        long stallNanos = download != null ? download.getStallNanos() : now - startNanos;
        if (isFetching() && isSourceSilent()) {
            silentTransferId = download != null ? transferId : silentTransferId;
            failedSourceId = sourceId;
            abortTransfer();
        } else if (isFetching() && context.monitor.confirmTimeout(sourceId, now - stallNanos + SOURCE_TIMEOUT_NANOS)) {
            failedSourceId = sourceId;
            abortTransfer();
        }
        if (!isFetching()) {
            sourceId = chooseSource();
            transferId = context.random.nextLong();
            startNanos = now;
            nextRequestNanos = now;
        }
        if (download != null) {
            download.requestChunks();
            download.retryRequests();
            download.renewLease();
            deleteOldCheckpoint(download);
        } else if (isFetching() && now - nextRequestNanos >= 0) {
            nextRequestNanos = now + MANIFEST_RETRY_NANOS;
            long minIndex = Math.max(leaderBaseIndex, log.getCheckpoint().getIndex());
            context.sendMessage(
                    sourceId, new ManifestRequest(transferId, minIndex, rejectedNames.getOrDefault(sourceId, "")));
        }
    }

    /** On a slow link only a closed connection counts, and otherwise the timeout of the responses ends the transfer. */
    private boolean isSourceSilent() {
        return !context.peers.isReachable(sourceId) && !(isLinkSlow && context.peers.isConnected(sourceId));
    }

    private void deleteOldCheckpoint(CheckpointDownload running) {
        long index = running.getCheckpoint().getIndex();
        if (running.getTransferBytes() > context.getBaseCheckpointBytes() / 2
                && index >= log.getCheckpoint().getIndex()
                && (driver.getDamage() != null || index > log.getLastIndex())
                && running.getCheckpoint().membership().hasMajority(id -> context.peers.hasIntactState(id, index))) {
            driver.discardState();
        }
    }

    private int chooseSource() {
        if (failedSourceId == NO_SOURCE && context.peers.isReachable(core.getLeaderId())) {
            return core.getLeaderId();
        }
        var candidateIds = new TreeSet<>(context.peers.getContacts().keySet());
        Integer nextId = candidateIds.higher(failedSourceId);
        return nextId != null ? nextId : candidateIds.isEmpty() ? NO_SOURCE : candidateIds.first();
    }

    private void restoreDownload(CheckpointDownload finished) {
        Checkpoint checkpoint = finished.getCheckpoint();
        Manifest manifest = finished.getManifest();
        int finishedSourceId = sourceId;
        download = null;
        sourceId = NO_SOURCE;
        long minIndex = driver.getDamage() != null ? log.getCheckpoint().getIndex() : log.getCommitIndex() + 1;
        if (checkpoint.getIndex() < minIndex) {
            replacePartialDirectory(checkpoint.name());
            return;
        }
        // A leader of an earlier term may lack the checkpoint's last entry, and must not get an acknowledgement of it.
        if (manifest.term() > log.getTerm()) {
            core.becomeFollower(manifest.term());
        }
        LOGGER.info("groupId={} restores {} from serverId={}", log.getGroupId(), checkpoint.name(), finishedSourceId);
        driver.restoreCheckpoint(checkpoint, isDamaged -> {
            failedSourceId = isDamaged ? finishedSourceId : NO_SOURCE;
            if (isDamaged) {
                rejectedNames.put(finishedSourceId, manifest.checkpoint().name());
            }
        });
    }

    private void abortTransfer() {
        sourceId = NO_SOURCE;
        if (download != null) {
            download.abortDownload();
            replacePartialDirectory(download.getCheckpoint().name());
            download = null;
        }
    }

    private void replacePartialDirectory(String name) {
        driver.checkpoints.releaseDirectory(partialName);
        partialName = name;
    }
}
