package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends calls about operations in the background, as the commands do: to any server, until one answers. */
final class OperationCaller {
    static final long TIMEOUT_MILLIS = 2_000;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    /** A paused server answers late, and a stopped one never. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(TIMEOUT_MILLIS + 500);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;

    OperationCaller(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    /**
     * Repeats request until it succeeds, isObsolete is true or the answer is INVALID_ARGUMENT. After a wrong refusal the
     * operation never ends, which the caller reports.
     */
    <T> void retryCall(
            String name,
            BiConsumer<OperationService, Callback<T>> request,
            BooleanSupplier isObsolete,
            Consumer<T> onSuccess) {
        new Retries<>(name, request, isObsolete, onSuccess).sendCall();
    }

    /** Passes each state of the operation that a poll sees, up to its final one. */
    void pollOperation(String publicId, Consumer<OperationStatus> onStatus) {
        this.<Optional<OperationStatus>>retryCall(
                "getOperation " + publicId,
                (service, callback) -> service.getOperation(publicId, TIMEOUT_MILLIS, callback),
                () -> false,
                status -> {
                    checkThat(status.isPresent(), "operation %s is lost", publicId);
                    OperationRecord record = status.orElseThrow().record();
                    onStatus.accept(status.orElseThrow());
                    if (!record.isEnded()) {
                        runLater(Draws.drawMillis(random, 5, 300), () -> pollOperation(publicId, onStatus));
                    }
                });
    }

    void runLater(Duration delay, Runnable task) {
        cluster.getScheduler().schedule(delay.toNanos(), task);
    }

    private final class Retries<T> {
        private final String name;
        private final BiConsumer<OperationService, Callback<T>> request;
        private final BooleanSupplier isObsolete;
        private final Consumer<T> onSuccess;
        private int callCount;
        private boolean isFinished;

        Retries(
                String name,
                BiConsumer<OperationService, Callback<T>> request,
                BooleanSupplier isObsolete,
                Consumer<T> onSuccess) {
            this.name = name;
            this.request = request;
            this.isObsolete = isObsolete;
            this.onSuccess = onSuccess;
        }

        void sendCall() {
            int callNumber = ++callCount;
            Runnable retry = () -> {
                if (callNumber == callCount && !isFinished && !isObsolete.getAsBoolean()) {
                    sendCall();
                }
            };
            runLater(HEDGE_DELAY, retry);
            var _ = client.<T>sendUncheckedCall(
                            name,
                            drawElement(random, cluster.getServerIds()),
                            TIMEOUT_MILLIS,
                            (service, callback) -> request.accept(service.getOperations(), callback))
                    .addCompletionHandler(call -> handleCompletion(call, retry));
        }

        private void handleCompletion(Call<T> call, Runnable retry) {
            if (isFinished) {
                return;
            }
            if (call.isSuccessful()) {
                isFinished = true;
                onSuccess.accept(call.getResult());
                return;
            }
            isFinished = call.getErrorCode() == ErrorCode.INVALID_ARGUMENT;
            runLater(RETRY_INTERVAL, retry);
        }
    }
}
