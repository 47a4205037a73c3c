package io.stitchgraph.replication.archive;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.LogFrame;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.replication.message.Message.FramesResponse;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Serves committed entries from the archive or from memory. It answers only if its log ends in the request's term: by
 * Raft's log matching, that term's leader then has the same entries. Owned by the event loop.
 */
public final class ArchiveSender {
    static final int MAX_RESPONSE_BYTES = 4 << 20;

    /** Waiting for a missing stripe is worthwhile for about as long as copying the checkpoint would take. */
    private static final long MIN_WAIT_MILLIS = 1000;

    private static final long CHECKPOINT_BYTES_PER_MILLI = 100_000;

    private final GroupContext context;
    private final GroupLog log;
    private final LogArchive archive;
    private final ArchiveStore store;

    /** The peers whose request is being read. */
    private final Set<Integer> busyIds = new HashSet<>();

    public ArchiveSender(GroupContext context, LogArchive archive) {
        this.context = context;
        this.archive = archive;
        log = context.log;
        store = archive.store;
    }

    public void handleRequest(int senderId, FramesRequest request) {
        if (log.getLastPosition().term() == request.term() && !busyIds.contains(senderId)) {
            collectFrames(senderId, request, request.commitIndex(), new ArrayList<>());
        }
    }

    /** Adds the frames after index, file by file and then from memory, and sends them. The first must join the log. */
    private void collectFrames(int receiverId, FramesRequest request, long index, List<LogFrame> frames) {
        long maxBytes = Math.min(request.maxBytes(), MAX_RESPONSE_BYTES)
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
                } catch (CorruptDataException | UncheckedIOException damage) {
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
        busyIds.add(receiverId);
        store.runTask(log.getGroupId(), read, continuation -> {
            busyIds.remove(receiverId);
            if (!context.isStopped()) {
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
    }
}
