package io.stitchgraph.protocol.gateway.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.placement.Placement;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A gateway's calls about the {@link ImportState}. Owned by the event loop. */
public final class ImportCalls implements ImportService {
    private static final int MAX_REQUEST_COUNT = 1024;

    private final Services services;
    private final Admission admission;

    public ImportCalls(Services services) {
        this.services = services;
        admission = new Admission(services.context(), "calls about imports");
    }

    @Override
    public void readState(long timeoutMillis, Callback<ImportState.Status> callback) {
        startRequest(
                timeoutMillis,
                callback,
                request -> WriteFence.confirmVersion(
                        services,
                        request,
                        version -> WriteFence.readState(services, request, version, request::complete)));
    }

    @Override
    public void changeState(ImportStep step, long timeoutMillis, Callback<ImportState.Status> callback) {
        startRequest(
                timeoutMillis,
                callback,
                request -> services.dispatcher()
                        .startCall(Placement.ROOT, new ImportRequest(step), Call.createFor(request, response -> {
                            ImportRequest.Answer answer = ImportRequest.Answer.decode(
                                    response.payload().openReader());
                            if (answer.refusal().isEmpty()) {
                                request.complete(
                                        new ImportState.Status(answer.state(), response.value(), answer.timeMillis()));
                            } else {
                                request.fail(ErrorCode.FAILED_PRECONDITION, answer.refusal());
                            }
                        })));
    }

    /** Runs start, which begins an operation that changes the graph and answers callback, if the {@link WriteFence} admits it.
     * start receives the rest of timeoutMillis. */
    public void runIfAdmitted(long timeoutMillis, Callback<?> callback, LongConsumer start) {
        runAfterFence(
                timeoutMillis, callback, start, (request, next) -> WriteFence.runIfAdmitted(services, request, next));
    }

    /** Like {@link #runIfAdmitted}, for a call that does not change the graph by itself. */
    public void runIfWritable(long timeoutMillis, Callback<?> callback, LongConsumer start) {
        runAfterFence(
                timeoutMillis, callback, start, (request, next) -> WriteFence.runIfWritable(services, request, next));
    }

    private void runAfterFence(
            long timeoutMillis, Callback<?> callback, LongConsumer start, BiConsumer<Request<?>, Runnable> fence) {
        var onChecked = new Callback<Long>() {
            @Override
            public void handleSuccess(Long remainingMillis) {
                start.accept(remainingMillis);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                callback.handleFailure(code, message);
            }

            @Override
            public long getImportId() {
                return callback.getImportId();
            }

            @Override
            public long getRestoreId() {
                return callback.getRestoreId();
            }
        };
        startRequest(
                timeoutMillis,
                onChecked,
                request -> fence.accept(
                        request,
                        () -> request.complete(Math.max(
                                1,
                                request.computeRemainingNanos(services.context().getNanoTime()) / MILLISECOND))));
    }

    private <T> void startRequest(long timeoutMillis, Callback<T> callback, Consumer<Request<T>> body) {
        var request = new Request<>(callback) {
            @Override
            public void start() {
                body.accept(this);
            }
        };
        admission.startRequest(request, 1, MAX_REQUEST_COUNT, timeoutMillis);
    }
}
