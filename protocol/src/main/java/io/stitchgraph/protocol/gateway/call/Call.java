package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.message.CallResponse;
import java.util.function.Consumer;

/** One operation on one group, on behalf of one or more requests. {@link Dispatcher} sends and resends it. */
public interface Call {
    /** Returns true if no request waits for the response any more. */
    boolean isAbandoned();

    /** Receives a response with the status OK, RESOLVE_AGAIN or OUTBOX_FULL. */
    void handleResponse(CallResponse response);

    void handleFailure(ErrorCode code, String message);

    /** Runs when the operation is sent again. An earlier copy may then take effect, whatever the response is. */
    default void handleResend() {}

    /** Returns the call of a single request. */
    static Call createFor(Request<?> request, Consumer<CallResponse> onResponse) {
        return new Call() {
            @Override
            public boolean isAbandoned() {
                return request.isDone();
            }

            @Override
            public void handleResponse(CallResponse response) {
                if (!request.isDone()) {
                    onResponse.accept(response);
                }
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                request.fail(code, message);
            }
        };
    }
}
