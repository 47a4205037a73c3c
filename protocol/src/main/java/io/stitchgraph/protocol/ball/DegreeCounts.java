package io.stitchgraph.protocol.ball;

import io.stitchgraph.protocol.message.BallMessage.Demand;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.List;

/** How many searches have needed the ball filter, by their maxDegree. Owned by the event loop. */
public final class DegreeCounts {
    /** Further degrees replace the rarest. */
    private static final int MAX_DEGREE_COUNT = 64;

    /** A filter for a higher degree prunes less, so it is not built for rare searches, or for those far above the median. */
    private static final int MIN_SHARE_PERCENT = 1;

    private static final int MAX_MEDIAN_FACTOR = 4;

    private final Long2LongAVLTreeMap countsByDegree = new Long2LongAVLTreeMap();
    private long searchCount;

    public void addSearches(long maxDegree, long count) {
        countsByDegree.addTo(maxDegree, count);
        searchCount += count;
        if (countsByDegree.size() > MAX_DEGREE_COUNT) {
            long rarest = countsByDegree
                    .keySet()
                    .longStream()
                    .reduce(
                            maxDegree,
                            (first, second) ->
                                    countsByDegree.get(first) <= countsByDegree.get(second) ? first : second);
            searchCount -= countsByDegree.remove(rarest);
        }
    }

    /** Returns the counts, and resets them. */
    public List<Demand> drainDemands() {
        List<Demand> demands = countsByDegree.long2LongEntrySet().stream()
                .map(entry -> new Demand(entry.getLongKey(), entry.getLongValue()))
                .toList();
        countsByDegree.clear();
        searchCount = 0;
        return demands;
    }

    long getSearchCount() {
        return searchCount;
    }

    /** There must be a search. */
    long findMedianDegree() {
        long count = 0;
        for (var entry : countsByDegree.long2LongEntrySet()) {
            count += entry.getLongValue();
            if (2 * count > searchCount) {
                return entry.getLongKey();
            }
        }
        throw new IllegalStateException("searchCount=" + searchCount + " has no median");
    }

    /** Returns the highest degree that the filter should serve. There must be a search. */
    long selectDegree() {
        long median = findMedianDegree();
        return countsByDegree
                .keySet()
                .longStream()
                .filter(degree -> degree / MAX_MEDIAN_FACTOR <= median
                        && 100 * countsByDegree.get(degree) >= MIN_SHARE_PERCENT * searchCount)
                .reduce(median, Math::max);
    }
}
