package io.stitchgraph.replication.consensus;

import io.stitchgraph.replication.archive.ArchiveFetcher;
import io.stitchgraph.replication.archive.ArchiveStore;
import io.stitchgraph.replication.checkpoint.CheckpointFetcher;
import io.stitchgraph.replication.checkpoint.CheckpointRepair;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.TransferPacer;
import io.stitchgraph.replication.raft.RaftCore;

/**
 * Chooses how a replica gets what the leader's log cannot supply: archived entries if its state is usable and its peers
 * have them, and otherwise a checkpoint. Owned by the event loop.
 */
public final class CatchUp {
    public final ArchiveFetcher archiveFetcher;
    public final CheckpointFetcher checkpointFetcher;
    public final CheckpointRepair checkpointRepair;

    private final GroupContext context;
    private final RaftCore core;
    private final StateMachineDriver driver;
    private long leaderBaseIndex;

    public CatchUp(GroupContext context, RaftCore core, StateMachineDriver driver, ArchiveStore archives) {
        this.context = context;
        this.core = core;
        this.driver = driver;
        var pacer = new TransferPacer(context);
        archiveFetcher = new ArchiveFetcher(context, core, archives, pacer, driver::getAppliedIndex);
        checkpointFetcher = new CheckpointFetcher(context, core, driver, pacer);
        checkpointRepair = new CheckpointRepair(context, driver);
    }

    public boolean isFetching() {
        return archiveFetcher.isFetching() || checkpointFetcher.isFetching();
    }

    /** Records that the leader has only the entries after index, or with 0 that its entries suffice. */
    void setLeaderBaseIndex(long index) {
        leaderBaseIndex = index;
    }

    /** hasDiverged is whether the leader lacks an entry that is committed here. No checkpoint then replaces that entry. */
    public void advanceTransfer(boolean hasDiverged) {
        boolean isBehind = leaderBaseIndex > context.log.getCommitIndex() && !core.isLeader();
        if (isBehind && driver.isRunning() && !hasDiverged && !context.isStopped()) {
            archiveFetcher.advanceTransfer();
        } else {
            archiveFetcher.stopTransfer();
        }
        boolean needsCheckpoint =
                !hasDiverged && (driver.getDamage() != null || (isBehind && archiveFetcher.hasFailed()));
        checkpointFetcher.advanceTransfer(needsCheckpoint, leaderBaseIndex);
        checkpointRepair.advanceRepair(!hasDiverged && !checkpointFetcher.isDownloading());
    }
}
