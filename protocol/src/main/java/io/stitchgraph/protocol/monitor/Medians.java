package io.stitchgraph.protocol.monitor;

import io.stitchgraph.protocol.message.Latencies;
import java.util.Collection;
import java.util.List;

final class Medians {
    private Medians() {}

    /** Ignores the values that are {@link Latencies#UNKNOWN}. The result is unknown unless minCount values remain. */
    static long computeLowerMedian(Collection<Long> micros, int minCount) {
        List<Long> known = micros.stream()
                .filter(value -> value != Latencies.UNKNOWN)
                .sorted()
                .toList();
        return known.size() < minCount ? Latencies.UNKNOWN : known.get((known.size() - 1) / 2);
    }
}
