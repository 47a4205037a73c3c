package io.stitchgraph.oracle;

import java.util.List;

/**
 * A bulk load and what its client learned of it.
 *
 * @param edges every edge that was sent. The client finishes a part only after all its batches were acknowledged.
 * @param priorObservedVersion the highest version in any answer before the request that finished the last part
 * @param version the version that the operation reported; ignored unless state is DONE
 */
public record BulkLoad(List<Edge> edges, State state, long priorObservedVersion, long version) {
    public enum State {
        DONE,

        /** The operation reported a failure, or one of its parts was never finished. */
        FAILED,

        /** The client has not seen the operation end. */
        UNKNOWN
    }
}
