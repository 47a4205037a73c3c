package io.stitchgraph.replication.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.Entry;
import java.util.List;
import java.util.regex.Pattern;

/** A message between two replicas of one group. {@link MessageCodec} has the wire format. */
public sealed interface Message {
    /** Why a leader sends an {@link AppendRequest}. */
    enum AppendKind {
        /** New entries, or none as a probe. */
        ENTRIES,
        /** Only the commit index. It gets no response. */
        COMMIT_INDEX,
        /** A probe before the first entry that the leader will send: a follower that rejects it pulls the earlier ones. */
        LOG_START,
        /** The follower has committed an entry that the leader lacks, which only a loss of data can cause. */
        DIVERGED
    }

    /** Raft's AppendEntries. The requestId increases through a leader's term. */
    record AppendRequest(
            AppendKind kind, int term, long requestId, LogPosition previous, long commitIndex, List<Entry> entries)
            implements Message {}

    /** A request of leaderId, which the receiver handles and passes on to nextIds in order. */
    record ChainedRequest(int leaderId, List<Integer> nextIds, AppendRequest request) implements Message {}

    /**
     * The response to an {@link AppendRequest}.
     *
     * @param index if accepted, the last matching and durable index; otherwise the index to resume after
     * @param appliedIndex the last index that the state machine has applied, for {@code LagThrottle}
     * @param appliedBytes the size of all entries that it has applied since its replica started
     * @param hasSlowCheckpoints see {@code BacklogMonitor}
     * @param isVerified whether the acceptance counts toward a commit
     * @param token the follower's token, see {@code DiskVerifier}
     */
    record AppendResponse(
            int term,
            long requestId,
            boolean isAccepted,
            long index,
            LogPosition committed,
            long appliedIndex,
            long appliedBytes,
            boolean hasSlowCheckpoints,
            boolean isVerified,
            long token)
            implements Message {}

    /** The phase of an election. */
    enum VoteKind {
        PRE_VOTE,
        VOTE,
        /** A vote that the current leader has asked for, so contact with that leader does not prevent it. */
        TRANSFER_VOTE
    }

    /** Raft's RequestVote, with the receiver's token as the sender knew it when it became a candidate. */
    record VoteRequest(VoteKind kind, int term, LogPosition last, long receiverToken) implements Message {}

    record VoteResponse(boolean isPreVote, int term, boolean isGranted, long token) implements Message {}

    /** Tells a follower whose log ends at last to start an election now. */
    record TimeoutNow(int term, LogPosition last) implements Message {}

    /**
     * Asks for about maxBytes of the committed entries after commitIndex, as the leader of term has them. They may begin
     * later, as long as they join a log that ends at lastIndex.
     */
    record FramesRequest(long requestId, int term, long commitIndex, long lastIndex, int maxBytes) implements Message {}

    /**
     * The first frames that the sender has, in index order and possibly with gaps.
     *
     * @param waitMillis how long to wait for a silent member that may have a missing frame, before taking a checkpoint
     */
    record FramesResponse(long requestId, int waitMillis, List<LogFrame> frames) implements Message {}

    /** Asks for a checkpoint at minIndex or later, other than the one called rejectedName. */
    record ManifestRequest(long transferId, long minIndex, String rejectedName) implements Message {}

    /** A file of a checkpoint. */
    record FileInfo(String name, FileChecksums checksums) {
        /** A name that cannot leave its directory. */
        private static final Pattern FILE_NAME = Pattern.compile("(?!\\.\\.?$)[^/\\\\\\x00]{1,255}");

        public static FileInfo decode(ByteReader reader) {
            var file = new FileInfo(reader.readString(), FileChecksums.decode(reader));
            if (!FILE_NAME.matcher(file.name()).matches()) {
                throw new CorruptDataException("a manifest holds an invalid file name");
            }
            return file;
        }

        public void encode(ByteWriter writer) {
            checksums.encode(writer.writeString(name));
        }

        public long size() {
            return checksums.getSize();
        }

        public boolean isShared() {
            return name.startsWith(StateMachine.SHARED_FILE_PREFIX);
        }
    }

    /** Lists a checkpoint's files. The term is the sender's: at least the one in which the checkpoint committed. */
    record Manifest(long transferId, int term, Checkpoint checkpoint, List<FileInfo> files) implements Message {}

    record ChunkRequest(long transferId, String checkpointName, int fileIndex, long offset) implements Message {}

    /** The chunk of a file that starts at offset. The {@link Manifest} has its checksum. */
    record Chunk(long transferId, int fileIndex, long offset, byte[] bytes) implements Message {}

    /** Asks for a part of a checkpoint at minIndex or later. The content is a {@code CheckpointRepairer}'s. */
    record RepairRequest(long requestId, long minIndex, byte[] content) implements Message {}

    /** The requested part of checkpoint. */
    record RepairResponse(long requestId, Checkpoint checkpoint, byte[] content) implements Message {}
}
