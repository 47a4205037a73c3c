package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Labels;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.ball.Ball;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.message.BallCoverage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The search of a check from one key. It is a {@link PrunedSearch} once a {@link BanSearch} would become large, or from the start in
 * a heavy component where many do. That needs a ball filter which covers its degree, its edges and its bans. It waits for one for a
 * while, and otherwise is a BanSearch. Both return the same path. Owned by the event loop.
 */
final class NearestBanSearch {
    private static final long UNKNOWN_VERSION = -1;

    private final Traversal traversal;
    private final BallView balls;
    private final byte[] root;
    private final Consumer<GraphPath> onResult;

    // At most one of these is in use.
    private @Nullable BanSearch plain;
    private @Nullable PrunedSearch pruned;

    private long banVersion = UNKNOWN_VERSION;
    private long heavyLabel = Labels.NONE;
    private long bannedCount;

    NearestBanSearch(Traversal traversal, byte[] root, Consumer<GraphPath> onResult) {
        this.traversal = traversal;
        this.root = root;
        this.onResult = onResult;
        balls = traversal.services.balls();
    }

    void start(boolean isHeavy) {
        if (!isHeavy) {
            startPlain(this::tryPruning);
        } else if (!balls.startsPruned(traversal.limits.maxDegree()) || !tryPruning()) {
            startPlain(() -> {
                balls.recordLargeSample();
                return tryPruning();
            });
        }
    }

    /**
     * Call it once, before or after {@link #start}.
     *
     * @param newHeavyLabel the label of the root's component at version if that is known to be heavy, or NONE
     * @param newBannedCount that component's count at version
     */
    void setBanVersion(long version, long newHeavyLabel, long newBannedCount) {
        banVersion = version;
        heavyLabel = newHeavyLabel;
        bannedCount = newBannedCount;
        PrunedSearch search = pruned;
        Ball ball = search == null ? null : search.getBall();
        if (plain != null) {
            plain.setBanVersion(version);
        } else if (search != null && ball != null) {
            if (coversBans(ball)) {
                search.setBanVersion(version);
            } else {
                search.stop(() -> awaitBall(search));
            }
        }
    }

    /** Returns false if the filter cannot serve this search. */
    private boolean tryPruning() {
        balls.recordDemand(traversal.limits.maxDegree());
        if (!balls.servesDegree(traversal.limits.maxDegree())) {
            traversal.getContext().addCount(Counter.UNPRUNED_SEARCHES, 1);
            return false;
        }
        plain = null;
        var search = new PrunedSearch(traversal, root, path -> {
            traversal.getContext().addCount(Counter.PRUNED_SEARCHES, 1);
            onResult.accept(path);
        });
        pruned = search;
        // This read also makes the shards ship through the version.
        search.readRoot(() -> awaitBall(search));
        return true;
    }

    private void awaitBall(PrunedSearch search) {
        balls.awaitBall(traversal.request, ball -> isExcluded(ball) || isCovered(ball), ball -> {
            if (ball == null || isExcluded(ball)) {
                traversal.getContext().addCount(Counter.UNPRUNED_SEARCHES, 1);
                pruned = null;
                startPlain(null);
                return;
            }
            search.start(ball);
            if (banVersion != UNKNOWN_VERSION) {
                search.setBanVersion(banVersion);
            }
        });
    }

    /** Returns true if no later state of ball will cover this search either. */
    private boolean isExcluded(Ball ball) {
        BallCoverage coverage = ball.coverage();
        return traversal.limits.maxDegree() > coverage.maxDegree() || traversal.version < coverage.minVersion();
    }

    private boolean isCovered(Ball ball) {
        return traversal.version <= ball.coverage().edgeVersion()
                && (banVersion == UNKNOWN_VERSION || coversBans(ball));
    }

    private boolean coversBans(Ball ball) {
        return balls.coversBans(ball, banVersion, heavyLabel, bannedCount);
    }

    private void startPlain(BanSearch.@Nullable Successor successor) {
        var search = new BanSearch(traversal, List.of(root), successor, onResult);
        plain = search;
        if (banVersion != UNKNOWN_VERSION) {
            search.setBanVersion(banVersion);
        }
        search.advanceSearch();
    }
}
