package io.stitchgraph.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.transport.Transport;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The executor, store, transport and state machine that MicroRaft runs on. Handlers run inline, timers are dropped,
 * nothing blocks, and messages collect in an outbox, so a call into MicroRaft is a synchronous state transition.
 */
final class MicroRaftPorts implements RaftNodeExecutor, RaftStore, Transport, io.microraft.statemachine.StateMachine {
    /** A message that MicroRaft has sent. */
    record Output(int serverId, RaftMessage message) {}

    private final GroupLog log;
    private final List<Output> outbox = new ArrayList<>();
    private List<Entry> offeredEntries = List.of();
    private long firstOfferedIndex;

    MicroRaftPorts(GroupLog log) {
        this.log = log;
    }

    /** Supplies the payloads for the entries that the next call into MicroRaft may append. */
    void offerEntries(long firstIndex, List<Entry> entries) {
        firstOfferedIndex = firstIndex;
        offeredEntries = entries;
    }

    /** Ends a call into MicroRaft and returns what it has sent. */
    List<Output> takeOutputs() {
        offeredEntries = List.of();
        List<Output> outputs = List.copyOf(outbox);
        outbox.clear();
        return outputs;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Drops FlushTask, the only task that is submitted: {@code LogReplicator} reads the durable index instead. */
    @Override
    public void submit(Runnable task) {}

    /** Drops MicroRaft's timers, which {@code Election} and {@code LogReplicator} replace. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit timeUnit) {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        outbox.add(new Output(MicroRaftModel.toServerId(target), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint votedFor = state.getVotedFor();
        log.setVote(state.getTerm(), votedFor == null ? GroupLog.NO_VOTE : MicroRaftModel.toServerId(votedFor));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        LogEntry first = entries.getFirst();
        if (first.getIndex() != log.getLastIndex() + 1) {
            throw new IllegalStateException(
                    "index=%d must follow lastIndex=%d".formatted(first.getIndex(), log.getLastIndex()));
        }
        if (offeredEntries.isEmpty()) {
            log.appendEntries(List.of(new Entry(first.getTerm(), null, null)));
        } else {
            int start = (int) (first.getIndex() - firstOfferedIndex);
            log.appendEntries(offeredEntries.subList(start, start + entries.size()));
        }
    }

    @Override
    public void truncateLogEntriesFrom(long logIndexInclusive) {
        log.truncateEntriesFrom(logIndexInclusive);
    }

    @Override
    public Object getNewTermOperation() {
        return MicroRaftModel.OPAQUE_OPERATION;
    }

    /** Does nothing: {@code StateMachineDriver} applies entries from the {@link GroupLog} at its own pace. */
    @Override
    public Object runOperation(long commitIndex, Object operation) {
        return operation;
    }

    // The write-ahead log syncs by itself, the role follows from the membership, and MicroRaft's snapshots are empty:
    // they only trim its own list of terms.

    @Override
    public void flush() {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long logIndexInclusive) {}

    @Override
    public void deleteSnapshotChunks(long logIndex, int snapshotChunkCount) {}

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}
}
