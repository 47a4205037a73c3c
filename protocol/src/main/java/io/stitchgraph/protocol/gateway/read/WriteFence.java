package io.stitchgraph.protocol.gateway.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.placement.Placement;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the {@link ImportState} admits a write. A write asks after each of its lookups. If a step of an import
 * follows those, the root expires the write, which then asks again. So a delayed write of an earlier increment cannot
 * bring back what a later one has removed. Owned by the event loop.
 */
public final class WriteFence {
    private static final long RETRY_NANOS = 10 * MILLISECOND;

    private WriteFence() {}

    /** Returns true if {@link #runIfAdmitted} would admit request at once. */
    public static boolean isOpen(Services services, Request<?> request) {
        return isWritable(services, request) && findExactRestore(services, request) == null;
    }

    /** Runs onAdmitted, possibly before this returns, or fails request. A write from outside a restore first ends that one's exactness. */
    public static void runIfAdmitted(Services services, Request<?> request, Runnable onAdmitted) {
        runIfWritable(services, request, () -> {
            RestoreState restore = findExactRestore(services, request);
            if (restore == null) {
                onAdmitted.run();
            } else {
                services.dispatcher()
                        .startCall(
                                Placement.ROOT,
                                new GroupRequest.ChangeRestore(restore.createOtherWriteStep()),
                                Call.createFor(request, _ -> onAdmitted.run()));
            }
        });
    }

    /** Returns the restore in progress if it may still give an exact copy, and request is not part of it. */
    private static @Nullable RestoreState findExactRestore(Services services, Request<?> request) {
        RestoreState restore = services.context().view().getMetadata().content().restore();
        return restore != null && restore.id() != request.getRestoreId() && restore.mayBeExact() ? restore : null;
    }

    /** Returns true if request is an ordinary write, and the cluster is writable at every version that this gateway has seen. */
    private static boolean isWritable(Services services, Request<?> request) {
        ClusterView view = services.context().view();
        StreamMessage.Metadata metadata = view.getMetadata();
        return request.getImportId() == ImportState.NO_IMPORT
                && metadata.coversVersion(view.getLatestVersion())
                && !metadata.imports().isReadOnly();
    }

    /** Like {@link #runIfAdmitted}, for a call that does not change the graph by itself. */
    public static void runIfWritable(Services services, Request<?> request, Runnable onAdmitted) {
        if (request.isDone()) {
            return; // Another part has been refused, and the client may have been told that nothing is stored.
        }
        ClusterView view = services.context().view();
        if (isWritable(services, request)) {
            onAdmitted.run();
        } else if (request.getImportId() != ImportState.NO_IMPORT) {
            readState(services, request, view.getLatestVersion(), status -> {
                if (status.state().importId() == request.getImportId()) {
                    onAdmitted.run();
                } else {
                    refuseWrite(request, status.state());
                }
            });
        } else if (!view.getMetadata().coversVersion(view.getLatestVersion())) {
            services.metadataBarrier()
                    .runWhenKnown(request, view.getLatestVersion(), () -> runIfWritable(services, request, onAdmitted));
        } else {
            // This server's copy may precede a promotion, so only a confirmed version can refuse.
            confirmVersion(
                    services,
                    request,
                    version -> services.metadataBarrier().runWhenKnown(request, version, () -> {
                        if (view.getMetadata().imports().isReadOnly()) {
                            refuseWrite(request, view.getMetadata().imports());
                        } else {
                            runIfWritable(services, request, onAdmitted);
                        }
                    }));
        }
    }

    /** Passes the root's state at minVersion or later. A deposed leader may have an earlier one. */
    static void readState(Services services, Request<?> request, long minVersion, Consumer<ImportState.Status> onRead) {
        readState(services.context(), services.dispatcher(), request, minVersion, onRead);
    }

    static void readState(
            ServerContext context,
            Dispatcher dispatcher,
            Request<?> request,
            long minVersion,
            Consumer<ImportState.Status> onRead) {
        dispatcher.startCall(Placement.ROOT, new ImportRequest(null), Call.createFor(request, response -> {
            if (response.value() >= minVersion) {
                ImportRequest.Answer answer =
                        ImportRequest.Answer.decode(response.payload().openReader());
                onRead.accept(new ImportState.Status(answer.state(), response.value(), answer.timeMillis()));
            } else if (!request.isDone()) {
                context.platform()
                        .loop()
                        .schedule(RETRY_NANOS, () -> readState(context, dispatcher, request, minVersion, onRead));
            }
        }));
    }

    static void confirmVersion(Services services, Request<?> request, LongConsumer onConfirmed) {
        services.readVersions().confirmVersion(new ReadVersions.Waiter() {
            @Override
            public void handleConfirmation(ReadVersions.Confirmation confirmation) {
                if (!request.isDone()) {
                    onConfirmed.accept(confirmation.version());
                }
            }

            @Override
            public void handleUnavailable() {
                request.fail(ErrorCode.UNAVAILABLE, services.dispatcher().describeUnavailable(Placement.ROOT));
            }
        });
    }

    private static void refuseWrite(Request<?> request, ImportState state) {
        request.fail(ErrorCode.FAILED_PRECONDITION, state.describeWriteRefusal(request.getImportId()));
    }
}
