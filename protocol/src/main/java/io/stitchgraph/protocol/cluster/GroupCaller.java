package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a request to a group, follows redirects and resends it. */
public interface GroupCaller {
    /** onEnd receives the response, or null if the call has failed. It may never run once isAbandoned is true. */
    void callGroup(
            int groupId, GroupRequest request, BooleanSupplier isAbandoned, Consumer<@Nullable CallResponse> onEnd);
}
