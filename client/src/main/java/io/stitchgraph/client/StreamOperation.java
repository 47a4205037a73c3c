package io.stitchgraph.client;

import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import org.jspecify.annotations.Nullable;

/** An operation that exists in both protocols. */
interface StreamOperation<T> extends Operation<T> {
    /**
     * Returns true if the operation may use a stream. A large one would delay the checks behind it, and HTTP words the
     * refusal of an argument that the schema cannot represent.
     */
    boolean isStreamable();

    /** Returns the key whose shard should get the call, or null for any server. */
    @Nullable
    String findRoutingKey();

    /** Returns the work of a server for this operation, in multiples of that for a payment. */
    default int getWeight() {
        return 1;
    }

    /** Writes the field of a Request that is its call. */
    void encodeMessage(ProtobufWriter writer);

    T decodeMessage(Response response);
}
