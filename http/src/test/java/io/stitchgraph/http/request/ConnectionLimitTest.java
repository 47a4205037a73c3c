package io.stitchgraph.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitTest {
    /** The measured heap of an idle HTTP/2 connection with three streams and a full header table. */
    private static final long CONNECTION_BYTES = 34 << 10;

    @ParameterizedTest
    @ValueSource(longs = {320L << 20, 512L << 20, 1L << 30, 4L << 30})
    void keepsIdleConnectionsWithinThirdOfHeap(long heapBytes) {
        int countWithExcess = Limits.createForHeap(heapBytes).connectionCount() * 5 / 4;
        assertThat(countWithExcess * CONNECTION_BYTES).isLessThanOrEqualTo(heapBytes / 3);
    }
}
