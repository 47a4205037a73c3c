package io.stitchgraph.replication.archive;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.LogFrame;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.replication.message.Message.FramesResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Serves committed entries from the archive or from memory. It answers only if its log ends in the request's term: by
 * Raft's log matching, that term's leader then has the same entries. Owned by the event loop.
 */
public final class ArchiveSender {
    /** Waiting for a missing stripe is worthwhile for about as long as copying the checkpoint would take. */
    private static final long MIN_WAIT_MILLIS = 1000;

    private static final long CHECKPOINT_BYTES_PER_MILLI = 100_000;

    private final GroupContext context;
    private final GroupLog log;
    private final LogArchive archive;
    private final ArchiveStore store;

    /** The permit of each peer whose request is being read, or waits for that. */
    private final Map<Integer, TransferLimiter.Permit> permits = new HashMap<>();

    public ArchiveSender(GroupContext context, LogArchive archive) {
        this.context = context;
        this.archive = archive;
        log = context.log;
        store = archive.store;
    }

    public void handleRequest(int senderId, FramesRequest request) {
        if (!permits.containsKey(senderId)) {
            Runnable start = () -> startResponse(senderId, request);
            TransferLimiter.Permit permit = store.sendLimiter.createPermit(() -> context.loop.execute(start));
            permits.put(senderId, permit);
            if (permit.tryAcquire()) {
                start.run();
            }
        }
    }

    private void startResponse(int receiverId, FramesRequest request) {
        if (!context.isStopped() && log.getLastPosition().term() == request.term()) {
            collectFrames(receiverId, request, request.commitIndex(), new ArrayList<>());
        } else {
            releasePermit(receiverId);
        }
    }

    private void releasePermit(int receiverId) {
        requireNonNull(permits.remove(receiverId)).release();
    }

    /** Adds the frames after index, file by file and then from memory, and sends them. The first must join the log. */
    private void collectFrames(int receiverId, FramesRequest request, long index, List<LogFrame> frames) {
        long maxBytes = Math.min(request.maxBytes(), store.getMaxResponseBytes())
                - frames.stream().mapToLong(LogFrame::rawLength).sum();
        long maxAfterIndex = frames.isEmpty() ? request.lastIndex() : Long.MAX_VALUE;
        var next = store.getFiles(log.getGroupId()).higherEntry(index);
        if (maxBytes <= 0) {
            sendResponse(receiverId, request, frames);
        } else if (index < log.getBaseIndex() && next != null && next.getValue().afterIndex() <= maxAfterIndex) {
            ArchiveFile file = next.getValue();
            long binding = store.computeBinding(file);
            runRead(receiverId, () -> {
                try {
                    List<LogFrame> read = file.readFrames(store.directory, binding, index, maxBytes);
                    if (!read.isEmpty() && read.getFirst().previous().index() <= maxAfterIndex) {
                        frames.addAll(read);
                    }
                    return () -> collectFrames(receiverId, request, file.lastIndex(), frames);
                } catch (CorruptDataException | DamagedEntryException damage) {
                    return () -> {
                        store.deleteDamagedFile(file, String.valueOf(damage.getMessage()));
                        collectFrames(receiverId, request, index, frames);
                    };
                }
            });
        } else {
            long afterIndex = Math.max(
                    frames.isEmpty() ? request.commitIndex() : frames.getLast().getLastIndex(), log.getBaseIndex());
            List<EntryRange> ranges = afterIndex > maxAfterIndex
                    ? List.of()
                    : EntryRange.splitLog(log, afterIndex, log.getCommitIndex(), maxBytes);
            runRead(receiverId, () -> {
                ranges.forEach(range -> frames.add(range.compressEntries()));
                return () -> sendResponse(receiverId, request, frames);
            });
        }
    }

    /** Runs read on the worker, and the continuation that it returns on the loop. */
    private void runRead(int receiverId, Supplier<Runnable> read) {
        store.runTask(log.getGroupId(), read, continuation -> {
            if (context.isStopped()) {
                releasePermit(receiverId);
            } else {
                continuation.run();
            }
        });
    }

    private void sendResponse(int receiverId, FramesRequest request, List<LogFrame> frames) {
        var first = store.getFiles(log.getGroupId()).firstEntry();
        boolean isInArchivedRange = first != null && first.getValue().afterIndex() <= request.lastIndex();
        long waitMillis =
                isInArchivedRange ? MIN_WAIT_MILLIS + archive.getCheckpointSize() / CHECKPOINT_BYTES_PER_MILLI : 0;
        context.sendMessage(receiverId, new FramesResponse(request.requestId(), Math.toIntExact(waitMillis), frames));
        releasePermit(receiverId);
    }
}
