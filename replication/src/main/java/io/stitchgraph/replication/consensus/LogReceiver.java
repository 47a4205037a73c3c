package io.stitchgraph.replication.consensus;

import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.AppendKind;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.raft.RaftCore;
import io.stitchgraph.replication.verification.DiskVerifier;

/**
 * The follower's side of log replication. An acceptance leaves once the entries are durable; a rejection promises
 * nothing and leaves at once. Owned by the event loop.
 */
public final class LogReceiver {
    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final DiskVerifier verifier;
    private final CatchUp catchUp;
    private final StateMachineDriver driver;

    /** The term whose leader lacks a committed entry of this log, or 0. */
    private int divergedTerm;

    public LogReceiver(
            GroupContext context, RaftCore core, DiskVerifier verifier, CatchUp catchUp, StateMachineDriver driver) {
        this.context = context;
        this.core = core;
        this.verifier = verifier;
        this.catchUp = catchUp;
        this.driver = driver;
        log = context.log;
    }

    /**
     * Returns whether a leader lacks an entry that is committed here, or has another with the same term and index. That takes a forced verification, a witness
     * or more lost disks than the group tolerates. This replica may hold the only copy, so it discards nothing.
     */
    public boolean hasDiverged() {
        return divergedTerm != 0;
    }

    /** Handles a request from the leader of the current term. */
    public void handleRequest(int leaderId, AppendRequest request) {
        if (request.kind() == AppendKind.DIVERGED
                || replacesCommittedEntry(request)
                || log.hasOtherContent(request.previous(), request.entries())) {
            divergedTerm = request.term();
        } else if (request.term() > divergedTerm
                && request.previous().index() >= log.getCommitIndex()
                && log.containsPosition(request.previous())) {
            divergedTerm = 0;
        }
        if (request.term() == divergedTerm || (!request.entries().isEmpty() && context.isBacklogFull())) {
            return;
        }
        long matchIndex = core.handleAppendRequest(leaderId, request);
        if (matchIndex != RaftCore.REJECTED) {
            catchUp.setLeaderBaseIndex(0);
            verifier.evaluateEvidence();
            if (request.kind() != AppendKind.COMMIT_INDEX) {
                context.sendWhenDurable(leaderId, createResponse(request, true, matchIndex));
            }
            return;
        }
        if (request.kind() == AppendKind.LOG_START) {
            catchUp.setLeaderBaseIndex(request.previous().index());
        }
        // After a conflict the leader resumes from the commit index, which is certain to match.
        long resumeIndex = request.previous().index() > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
        context.sendMessage(leaderId, createResponse(request, false, resumeIndex));
    }

    /** The leader learns this replica's commit index only from a response, so its first entries may come before. */
    private boolean replacesCommittedEntry(AppendRequest request) {
        long previousIndex = request.previous().index();
        long index =
                Math.min(log.getCommitIndex(), previousIndex + request.entries().size());
        return index > previousIndex
                && index >= log.getBaseIndex()
                && log.getPosition(index).term()
                        != request.entries()
                                .get((int) (index - previousIndex - 1))
                                .term();
    }

    private AppendResponse createResponse(AppendRequest request, boolean isAccepted, long index) {
        return new AppendResponse(
                request.term(),
                request.requestId(),
                isAccepted,
                index,
                log.getPosition(log.getCommitIndex()),
                driver.getAppliedIndex(),
                driver.getAppliedBytes(),
                context.backlogMonitor.hasSlowCheckpoints(),
                verifier.isVerified(),
                verifier.getToken());
    }
}
