package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ComparisonMessage;
import io.stitchgraph.protocol.message.ComparisonMessage.Abstention;
import io.stitchgraph.protocol.message.ComparisonMessage.Checksum;
import io.stitchgraph.protocol.message.ComparisonMessage.Query;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted replica from answering, and from appending deltas, until a majority of the voters, itself included, has the same
 * checksum for its delta history. Two histories that no gap separates can have equal terms and versions, so only their content differs. If
 * a majority has other deltas, the whole server is diverged, because all of its files come from that history. It deletes
 * nothing. Owned by the event loop.
 */
public final class HistoryComparison {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryComparison.class);
    private static final long QUERY_PERIOD_NANOS = 100 * MILLISECOND;

    /** The result of comparing the blocks up to version with one peer. A version of 0 compares nothing. */
    private record Result(long version, boolean isEqual) {}

    private final ServerContext context;
    private final int shardId;
    private final LabelStore labels;
    private final Runnable onPassed;
    private final CoalescingTask queryTask;
    private final Map<Integer, Result> resultsByServer = new HashMap<>();
    private final Set<Integer> abstainingIds = new HashSet<>();
    private Supplier<List<Integer>> voters;
    private IntPredicate isRequiredVoter = _ -> false;
    private boolean requiresStalledVoters;
    private long loadedVersion;
    private boolean hasPassed;
    private boolean isFinished;
    private boolean hasLoggedConflict;
    private boolean hasLoggedStall;

    /** Whether a caller may have deferred work because of {@link #isUnconfirmed} since onPassed last ran. */
    private boolean hasDeferredWork;

    HistoryComparison(ServerContext context, int shardId, LabelStore labels, Runnable onPassed) {
        this.onPassed = onPassed;
        this.context = context;
        this.shardId = shardId;
        this.labels = labels;
        voters = () -> context.view().getHosts(shardId);
        queryTask = new CoalescingTask(context, this::sendQueries);
    }

    /** Replaces the placement's hosts, which may include servers that have never started. */
    public void setVoters(Supplier<List<Integer>> voters) {
        this.voters = voters;
    }

    /**
     * While a voter that matches isRequiredVoter has neither answered nor abstained, a prefix confirms nothing.
     *
     * @param requiresStalledVoters whether only a diverged voter can abstain
     */
    public void setRequiredVoters(IntPredicate isRequiredVoter, boolean requiresStalledVoters) {
        this.requiresStalledVoters = requiresStalledVoters;
        this.isRequiredVoter = isRequiredVoter;
    }

    /** Call it once the labels are loaded, before they follow the stream. */
    void start() {
        loadedVersion = labels.getLastBlock().version();
        resultsByServer.put(context.serverId(), new Result(loadedVersion, true));
        hasPassed = loadedVersion == 0;
        isFinished = hasPassed;
        hasDeferredWork = !hasPassed;
        sendQueries();
    }

    void close() {
        isFinished = true;
        queryTask.close();
    }

    /**
     * Returns true if the labels are loaded, and may not be served because too few voters have confirmed them. Until
     * {@link #isFinished}, it can become true again: the heartbeat that verifies a replica also makes its sender required.
     */
    public boolean isUnconfirmed() {
        boolean isUnconfirmed = loadedVersion > 0 && (!hasPassed || (!isFinished && lacksRequiredAnswer()));
        hasDeferredWork |= isUnconfirmed;
        return isUnconfirmed;
    }

    /** Returns true once no further answer can change the result. */
    public boolean isFinished() {
        return isFinished;
    }

    public boolean needsConfirmationFrom(int peerId) {
        return !isFinished
                && voters.get().contains(peerId)
                && !hasResult(peerId, Result::isEqual)
                && !abstainingIds.contains(peerId);
    }

    public void handleMessage(int senderId, ComparisonMessage message, boolean isDiskStalled) {
        if (message instanceof Query && context.view().isPermanentlyDiverged()) {
            context.send(senderId, new Abstention(shardId, /* isDiverged= */ true));
            return;
        }
        if (message instanceof Query && isDiskStalled) {
            context.send(senderId, new Abstention(shardId, /* isDiverged= */ false));
        }
        if (!labels.isLoaded()) {
            return;
        }
        switch (message) {
            case Query query -> readChecksum(query.version(), own -> context.send(senderId, own));
            case Checksum peer
            when !isFinished ->
                readChecksum(peer.version(), own -> {
                    resultsByServer.put(
                            senderId,
                            own.version() == peer.version()
                                    ? new Result(own.version(), own.matchesChecksum(peer))
                                    : new Result(0, true));
                    evaluateResults();
                });
            case Checksum _ -> {}
            case Abstention abstention when requiresStalledVoters && !abstention.isDiverged() -> logStall(senderId);
            case Abstention abstention -> {
                abstainingIds.add(senderId);
                if (abstention.isDiverged()) {
                    resultsByServer.remove(senderId);
                }
                evaluateResults();
            }
        }
    }

    /** A lost version is left to the {@link HistoryGuard}, and says nothing about another replica. */
    private void readChecksum(long version, Consumer<Checksum> onDone) {
        DeltaBlock lastBlock = labels.getLastBlock();
        if (version == 0 || context.view().getRecoveryEpochs().isUnused(version)) {
            computeChecksum(LabelStore.NO_BLOCK, onDone);
        } else if (version == lastBlock.version() || version > labels.getVersion()) {
            computeChecksum(lastBlock, onDone);
        } else {
            labels.readUpdate(version - 1, 1, update -> {
                if (update == null) {
                    computeChecksum(LabelStore.NO_BLOCK, onDone);
                } else if (update.blocks().isEmpty()
                        || update.blocks().getFirst().version() != version) {
                    onDone.accept(new Checksum(shardId, version, Checksum.NO_BLOCK, Checksum.UNKNOWN));
                } else {
                    computeChecksum(update.blocks().getFirst(), onDone);
                }
            });
        }
    }

    private void computeChecksum(DeltaBlock block, Consumer<Checksum> onDone) {
        // The replica may have been closed during the read of block.
        if (labels.isLoaded()) {
            labels.computeChecksum(
                    block.version(),
                    history -> onDone.accept(new Checksum(
                            shardId,
                            block.version(),
                            Integer.toUnsignedLong(block.computeChecksum()),
                            history.map(HistoryChecksum::value).orElse(Checksum.UNKNOWN))));
        }
    }

    /** A voter that is behind confirms only a prefix, so it counts unless another voter differs after that prefix. */
    private void evaluateResults() {
        if (isFinished) {
            return;
        }
        long conflictVersion = resultsByServer.values().stream()
                .filter(result -> !result.isEqual())
                .mapToLong(Result::version)
                .max()
                .orElse(0);
        hasPassed = hasMajority(result -> result.isEqual() && result.version() >= conflictVersion);
        isFinished = hasMajority(this::confirmsWholeHistory);
        if (hasMajority(result -> !result.isEqual())) {
            isFinished = true;
            String reason =
                    ("diverged: this replica of shard %d has other deltas at version=%d than a majority of servers %s,"
                                    + " so its data directory is from another history of this cluster. Save that directory, which may"
                                    + " hold the only copy of acknowledged writes, and then empty it")
                            .formatted(shardId, conflictVersion, voters.get());
            LOGGER.error("{}", reason);
            context.view().setPermanentDivergence(reason);
        } else if (isUnconfirmed()) {
            logConflict();
        } else if (hasDeferredWork) {
            hasDeferredWork = false;
            onPassed.run();
        }
    }

    private void logConflict() {
        List<Integer> differingIds = voters.get().stream()
                .filter(id -> hasResult(id, result -> !result.isEqual()))
                .toList();
        if (!differingIds.isEmpty() && !hasLoggedConflict) {
            hasLoggedConflict = true;
            LOGGER.warn(
                    "servers {} have other deltas of shard {} than this server, and neither history has a majority yet."
                            + " If the shard stays unavailable while all servers run, save the data directory that is from"
                            + " an abandoned history, empty it, and start its server",
                    differingIds,
                    shardId);
        }
    }

    private void logStall(int stalledId) {
        if (hasPassed && isUnconfirmed() && !hasLoggedStall) {
            hasLoggedStall = true;
            LOGGER.warn(
                    "shard {} waits for server {}, whose disk has stalled, to confirm this server's deltas. If this server's"
                            + " data directory is not from an abandoned history, stopping that server ends the wait",
                    shardId,
                    stalledId);
        }
    }

    private boolean lacksRequiredAnswer() {
        return voters.get().stream()
                .anyMatch(id ->
                        !resultsByServer.containsKey(id) && !abstainingIds.contains(id) && isRequiredVoter.test(id));
    }

    private boolean confirmsWholeHistory(Result result) {
        return result.isEqual() && result.version() == loadedVersion;
    }

    private boolean hasMajority(Predicate<Result> condition) {
        List<Integer> voterIds = voters.get();
        return voterIds.stream().filter(id -> hasResult(id, condition)).count() > voterIds.size() / 2;
    }

    private boolean hasResult(int serverId, Predicate<Result> condition) {
        Result result = resultsByServer.get(serverId);
        return result != null && condition.test(result);
    }

    /** A voter that differs is asked again, because it may become diverged or be emptied. */
    private void sendQueries() {
        evaluateResults();
        if (!isFinished) {
            voters.get().stream()
                    .filter(id -> !hasResult(id, this::confirmsWholeHistory))
                    .forEach(id -> context.send(id, new Query(shardId, loadedVersion)));
            queryTask.runWithin(QUERY_PERIOD_NANOS);
        }
    }
}
