package io.stitchgraph.protocol.coordinator;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.operation.OperationRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a request to the root's leader. */
public interface RootCaller {
    /** onEnd receives the answer, or null if none came within a few seconds. */
    void callRoot(OperationRequest request, Consumer<@Nullable ByteReader> onEnd);
}
