package io.stitchgraph.workload.graph;

/** One of count independent edge streams. Each has its own small components; all of them grow the same giant. */
public record Slice(int index, int count) {
    public static final int MAX_COUNT = 1024;
    public static final Slice WHOLE = new Slice(0, 1);

    public Slice {
        if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "slice %d/%d must be K/N with 0 <= K < N <= %d".formatted(index, count, MAX_COUNT));
        }
    }

    /** Parses K/N, where K counts from 0. */
    public static Slice parse(String text) {
        if (!text.matches("\\d{1,4}/\\d{1,4}")) {
            throw new IllegalArgumentException("slice '%s' must have the form K/N, such as 0/4".formatted(text));
        }
        int separatorIndex = text.indexOf('/');
        return new Slice(
                Integer.parseInt(text.substring(0, separatorIndex)),
                Integer.parseInt(text.substring(separatorIndex + 1)));
    }

    /** Returns the length in payments, rounded up to whole rounds, of each slice of a graph of totalEdgeCount edges. */
    public long countPayments(long totalEdgeCount) {
        return Math.ceilDiv(totalEdgeCount, (long) count * SyntheticGraph.ROUND_EDGES) * SyntheticGraph.ROUND_PAYMENTS;
    }

    /** Returns the edge count of the whole graph when each slice has paymentCount payments, in whole rounds. */
    public long countTotalEdges(long paymentCount) {
        return paymentCount / SyntheticGraph.ROUND_PAYMENTS * SyntheticGraph.ROUND_EDGES * count;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
