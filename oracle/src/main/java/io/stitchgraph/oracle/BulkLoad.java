package io.stitchgraph.oracle;

import java.util.List;

/**
 * A bulk load and what its client learned of it.
 *
 * @param edges every edge that was sent. The client finishes a part only after all its batches were acknowledged.
 * @param priorObservedVersion the highest version in any answer before the request that finished the last part
 * @param version the version that the operation reported; ignored unless state is DONE
 * @param startVersion a version from before its upload, which skips the nodes that are blocked at that time
 */
public record BulkLoad(List<Edge> edges, State state, long priorObservedVersion, long version, long startVersion) {
    /** Creates a load during which no block changes. */
    public BulkLoad(List<Edge> edges, State state, long priorObservedVersion, long version) {
        this(edges, state, priorObservedVersion, version, version);
    }

    public enum State {
        DONE,

        /** The operation reported a failure, or one of its parts was never finished. */
        FAILED,

        /** The client has not seen the operation end. */
        UNKNOWN
    }
}
