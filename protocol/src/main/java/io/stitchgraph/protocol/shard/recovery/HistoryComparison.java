package io.stitchgraph.protocol.shard.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReplicaMessage.ChecksumAnswer;
import io.stitchgraph.protocol.message.ReplicaMessage.ChecksumQuery;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the delta history that a replica has loaded with the voters'. A peer's checkpoint replaces a log from an abandoned
 * run, but not the labels, so the log's checksums do not cover them. Owned by the event loop.
 *
 * <p>Until a majority agrees, the replica neither answers, nor takes or serves deltas. Elections do not wait, so a voter can answer as
 * soon as it has loaded its labels. If a majority differs, the whole server is diverged.
 */
public final class HistoryComparison {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryComparison.class);
    private static final long PERIOD_NANOS = 100 * MILLISECOND;

    /** The rounds for which a silent voter may still overrule those that have only a prefix. */
    private static final int LATE_VOTER_ROUND_COUNT = 5;

    private enum Result {
        EQUAL,
        /** One of the two has only reached an earlier version, up to which they agree. */
        EQUAL_PREFIX,
        /** Damage or a retention hides a checksum. */
        UNKNOWN,
        DIFFERENT
    }

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final DeltaFollower follower;
    private final LabelStore labels;
    private final CoalescingTask task;
    private final Map<Integer, Result> resultsByServer = new HashMap<>();

    /** The newest block of the history as it was loaded, or 0 while no comparison is in progress. */
    private long loadedVersion;

    private int prefixRoundCount;

    /** Once the labels are in use, only a difference stops that, and a change of the voters does not. */
    private boolean wasPlausible;

    public HistoryComparison(ServerContext context, int shardId, Replica replica, DeltaFollower follower) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.follower = follower;
        labels = follower.getLabels();
        task = new CoalescingTask(context, this::runRound);
    }

    /** Call it when the labels are loaded, before they take a delta. */
    public void start() {
        loadedVersion = labels.getNewestBlock().version();
        if (loadedVersion > 0) {
            resultsByServer.put(context.serverId(), Result.EQUAL);
            runRound();
        }
    }

    public void close() {
        loadedVersion = 0;
        task.close();
    }

    public void handleQuery(int senderId, ChecksumQuery query) {
        if (!labels.isLoaded()) {
            return;
        }
        long version = Math.min(query.version(), labels.getVersion());
        labels.computeChecksum(
                version,
                checksum -> context.send(
                        senderId,
                        new ChecksumAnswer(
                                shardId,
                                version,
                                checksum.map(HistoryChecksum::value).orElse(null))));
        if (loadedVersion > 0 && !resultsByServer.containsKey(senderId)) {
            // The sender may have been loading its labels at the last round.
            sendQuery(senderId);
        }
    }

    public void handleAnswer(int senderId, ChecksumAnswer answer) {
        if (loadedVersion == 0 || answer.version() > getComparableVersion()) {
            return;
        }
        labels.computeChecksum(answer.version(), checksum -> {
            if (loadedVersion > 0) {
                resultsByServer.put(senderId, compareChecksums(checksum, answer));
                evaluateResults();
            }
        });
    }

    private Result compareChecksums(Optional<HistoryChecksum> own, ChecksumAnswer answer) {
        Long checksum = answer.checksum();
        if (own.isEmpty() || checksum == null) {
            return Result.UNKNOWN;
        }
        if (own.get().value() != checksum) {
            return Result.DIFFERENT;
        }
        return answer.version() == loadedVersion ? Result.EQUAL : Result.EQUAL_PREFIX;
    }

    /** A gap can keep the labels behind their own history. */
    private long getComparableVersion() {
        return Math.min(loadedVersion, labels.getVersion());
    }

    private void sendQuery(int serverId) {
        context.send(serverId, new ChecksumQuery(shardId, getComparableVersion()));
    }

    private void runRound() {
        if (loadedVersion == 0) {
            return;
        }
        if (isMajority(listVoters(Result.EQUAL, Result.EQUAL_PREFIX, Result.UNKNOWN))) {
            prefixRoundCount++;
        }
        evaluateResults();
        if (loadedVersion > 0) {
            List<Integer> equalIds = listVoters(Result.EQUAL);
            replica.getVoters().stream().filter(id -> !equalIds.contains(id)).forEach(this::sendQuery);
            task.runWithin(PERIOD_NANOS * (prefixRoundCount > LATE_VOTER_ROUND_COUNT ? 10 : 1));
        }
    }

    private void evaluateResults() {
        List<Integer> differingIds = listVoters(Result.DIFFERENT);
        List<Integer> agreeingIds = listVoters(Result.EQUAL, Result.EQUAL_PREFIX, Result.UNKNOWN);
        boolean hasWaited = prefixRoundCount > LATE_VOTER_ROUND_COUNT
                || agreeingIds.size() == replica.getVoters().size();
        boolean isPlausible = differingIds.isEmpty() && isMajority(agreeingIds) && hasWaited;
        if (isMajority(listVoters(Result.EQUAL))
                || (isPlausible && listVoters(Result.EQUAL_PREFIX).isEmpty())) {
            loadedVersion = 0;
            follower.setComparisonWait(null);
        } else if (isPlausible || (wasPlausible && differingIds.isEmpty())) {
            wasPlausible = true;
            follower.setComparisonWait(null);
        } else if (differingIds.isEmpty()) {
            follower.setComparisonWait("comparing its labels with those of the other voters");
        } else {
            String reason =
                    ("servers %s have other labels of shard %d for the same versions, so one side has data directories"
                                    + " from an abandoned run")
                            .formatted(differingIds, shardId);
            follower.setComparisonWait("unverified: " + reason + ". Save and empty those");
            if (isMajority(differingIds) && context.view().getDivergence() == null) {
                context.view()
                        .setDivergence(
                                "diverged: " + reason
                                        + ". Save this server's data directory, which may hold the only copy of acknowledged writes, and then empty it");
                LOGGER.error("{}", context.view().getDivergence());
            }
        }
    }

    private List<Integer> listVoters(Result... results) {
        return replica.getVoters().stream()
                .filter(id ->
                        resultsByServer.containsKey(id) && List.of(results).contains(resultsByServer.get(id)))
                .toList();
    }

    private boolean isMajority(List<Integer> voterIds) {
        return voterIds.size() > replica.getVoters().size() / 2;
    }
}
