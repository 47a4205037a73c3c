package io.stitchgraph.protocol.ball;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallCoverage;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.BallMessage.Segment;
import io.stitchgraph.protocol.message.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One server's copy of the filter, with the last segments of its log. Invariant: the buckets before nextBucketIndex equal those that
 * the builder had after the last segment. Owned by the event loop.
 */
final class BallCopy {
    private static final int ANSWER_BYTES = 256 << 10;
    private static final int SEGMENT_OVERHEAD_BYTES = 160;

    /** Bounds the search for the segment of a poll. */
    private static final int MAX_SEGMENT_COUNT = 16_384;

    private final ServerContext context;
    private final BallTable table;

    /** Oldest first, and never empty. Only the id of the first one matters. */
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();

    private long segmentBytes;
    private BallCoverage coverage;
    private boolean isInsideJob;
    private int nextBucketIndex;

    private BallCopy(ServerContext context, BallTable table, long segmentId, BallCoverage coverage) {
        this.context = context;
        this.table = table;
        this.coverage = coverage;
        segments.add(new Segment(segmentId, Bytes.EMPTY, coverage));
    }

    /** Takes ownership of table. */
    static BallCopy createComplete(ServerContext context, BallTable table, BallCoverage coverage) {
        var copy = new BallCopy(context, table, context.platform().random().nextLong(), coverage);
        copy.nextBucketIndex = table.getBucketCount();
        return copy;
    }

    static BallCopy createEmpty(ServerContext context, long segmentId, BallCoverage coverage) {
        return new BallCopy(context, new BallTable(context.settings().shardCount()), segmentId, coverage);
    }

    BallTable getTable() {
        return table;
    }

    BallCoverage getCoverage() {
        return coverage;
    }

    long getSegmentId() {
        return segments.getLast().id();
    }

    int getNextBucketIndex() {
        return nextBucketIndex;
    }

    boolean isComplete() {
        return nextBucketIndex == table.getBucketCount();
    }

    /** Returns true if the table has only a part of a job's nodes. It can then prune, but no job can rely on it. */
    boolean isInsideJob() {
        return isInsideJob;
    }

    void appendSegment(Segment segment) {
        table.mergeBuckets(segment.entries().openReader());
        BallCoverage newCoverage = segment.coverage();
        isInsideJob = newCoverage == null;
        coverage = newCoverage == null ? coverage : newCoverage;
        segments.addLast(new Segment(segment.id(), segment.entries().copy(), newCoverage));
        segmentBytes += SEGMENT_OVERHEAD_BYTES + segment.entries().length();
        long maxBytes = context.platform().memory().getBudget().getBallLogBytes();
        int maxCount = context.getKnob("ballSegmentCount", 4, MAX_SEGMENT_COUNT);
        while (segments.size() > 1 && (segmentBytes > maxBytes || segments.size() > maxCount)) {
            segments.removeFirst();
            segmentBytes -=
                    SEGMENT_OVERHEAD_BYTES + segments.getFirst().entries().length();
        }
    }

    /** answer must continue this copy. */
    void applyAnswer(BallMessage.Answer answer) {
        answer.segments().forEach(this::appendSegment);
        table.mergeBuckets(answer.buckets().openReader());
        nextBucketIndex = Math.max(nextBucketIndex, answer.nextBucketIndex());
    }

    /** Returns null if this copy has the poll's segment and nothing to add to it. */
    BallMessage.@Nullable Answer answerPoll(BallMessage.Poll poll) {
        List<Segment> newer = new ArrayList<>();
        for (Segment segment : segments.reversed()) {
            if (segment.id() == poll.segmentId()) {
                return continueCopy(poll, newer.reversed());
            }
            newer.add(segment);
        }
        boolean restarts = !isInsideJob
                && coverage.getProgress() >= poll.minProgress()
                && (isComplete() || poll.minProgress() == 0);
        return restarts
                ? new BallMessage.Answer(
                        poll.number(),
                        BallMessage.Status.RESTARTED,
                        List.of(new Segment(getSegmentId(), Bytes.EMPTY, coverage)),
                        Bytes.EMPTY,
                        0)
                : createEmptyAnswer(poll, BallMessage.Status.DECLINED);
    }

    static BallMessage.Answer createEmptyAnswer(BallMessage.Poll poll, BallMessage.Status status) {
        return new BallMessage.Answer(poll.number(), status, List.of(), Bytes.EMPTY, 0);
    }

    private BallMessage.@Nullable Answer continueCopy(BallMessage.Poll poll, List<Segment> newer) {
        if (newer.isEmpty() && poll.bucketIndex() >= nextBucketIndex) {
            return null;
        }
        int maxBytes = context.getKnob("ballAnswerBytes", 64, ANSWER_BYTES);
        int count = 0;
        for (long byteCount = 0; count < newer.size() && byteCount < maxBytes; count++) {
            byteCount += 1 + newer.get(count).entries().length();
        }
        var buckets = new ByteWriter();
        int endIndex = count == newer.size()
                ? table.encodeBuckets(poll.bucketIndex(), nextBucketIndex, maxBytes, buckets)
                : poll.bucketIndex();
        return new BallMessage.Answer(
                poll.number(),
                BallMessage.Status.CONTINUED,
                List.copyOf(newer.subList(0, count)),
                Bytes.wrap(buckets),
                endIndex);
    }
}
