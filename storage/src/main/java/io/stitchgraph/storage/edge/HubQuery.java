package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Hub;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes that have gained the most edges after a version. It counts the edges of a {@link HubEstimator}'s
 * candidates exactly, the largest first, until none can enter the result. Its steps are like those of a {@link
 * NeighborhoodQuery}.
 */
final class HubQuery {
    /** The estimate decodes as many entries as this many reads. */
    private static final int ESTIMATE_STEP_COUNT = 32;

    /** The same for a ranking by growth, which runs once a minute and needs only the newest runs. */
    private static final int GROWTH_ESTIMATE_STEP_COUNT = 4;

    /** Beyond the limit, because an estimate can be too high. */
    private static final int SPARE_CANDIDATE_COUNT = 4096;

    /** Seeking a candidate takes about as long as decoding this many entries. */
    private static final int SEEK_COST = 256;

    private final long afterVersion;
    private final int limit;
    private final List<Hub> hubs = new ArrayList<>();
    private @Nullable List<HubEstimator.Candidate> candidates;
    private int remainingCost;

    // The progress in the last candidate. Several keys can have its hash.
    private @Nullable EdgeView position;
    private final List<Tally> tallies = new ArrayList<>();

    private static final class Tally {
        final byte[] key;
        long degree;
        long addedEdgeCount;

        Tally(byte[] key) {
            this.key = key;
        }
    }

    HubQuery(long afterVersion, int limit) {
        this.afterVersion = afterVersion;
        this.limit = limit;
    }

    /** Returns the result in {@link Hub#ORDER}, or null if another step must follow. */
    @Nullable
    List<Hub> readStep(EdgeSource source, int maxCost) {
        if (candidates == null) {
            int stepCount = afterVersion == 0 ? ESTIMATE_STEP_COUNT : GROWTH_ESTIMATE_STEP_COUNT;
            candidates = new HubEstimator(source, afterVersion, stepCount * maxCost)
                    .selectCandidates(limit + SPARE_CANDIDATE_COUNT);
            return null;
        }
        remainingCost = maxCost;
        var seeker = new SourceSeeker(source);
        while (!candidates.isEmpty()
                && (hubs.size() < limit
                        || candidates.getLast().entryCount() > hubs.getLast().addedEdgeCount())) {
            if (remainingCost <= 0 || !countEntries(seeker, candidates.getLast().sourceHash())) {
                return null;
            }
            remainingCost -= SEEK_COST;
            candidates.removeLast();
            tallies.stream()
                    .filter(tally -> tally.addedEdgeCount > 0)
                    .forEach(tally -> hubs.add(new Hub(tally.key, tally.degree, tally.addedEdgeCount)));
            hubs.sort(Hub.ORDER);
            hubs.subList(Math.min(limit, hubs.size()), hubs.size()).clear();
            tallies.clear();
            position = null;
        }
        return hubs;
    }

    /** Returns false if the step has ended first. */
    private boolean countEntries(SourceSeeker seeker, int sourceHash) {
        EdgeView start = position == null ? EdgeView.createLowerBound(sourceHash) : position;
        NodeCursor entries = seeker.openNode(start, List.of());
        for (EdgeView entry = entries.readNextEntry(); entry != null; entry = entries.readNextEntry()) {
            if (remainingCost-- == 0) {
                entries.saveProgress();
                position = Positions.copyPosition(entry);
                return false;
            }
            long firstVersion = entries.getFirstVersion();

            if (firstVersion != EdgeHistory.ABSENT) {
                Tally tally = findTally(entry);
                tally.degree++;
                tally.addedEdgeCount += firstVersion > afterVersion ? 1 : 0;
            }
        }
        return true;
    }

    private Tally findTally(EdgeView entry) {
        for (Tally tally : tallies) {
            if (entry.hasSource(tally.key, 0, tally.key.length)) {
                return tally;
            }
        }
        tallies.add(new Tally(
                Arrays.copyOfRange(entry.array, entry.sourceOffset, entry.sourceOffset + entry.sourceLength)));
        return tallies.getLast();
    }
}
