package io.stitchgraph.protocol.loop;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions.Confirmation;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions.Waiter;
import io.stitchgraph.protocol.gateway.lookup.VersionSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms versions through the protocol loop, so that all gateways of a server share its rounds. The waiters of one
 * iteration form one request, which no later waiter joins. Owned by a gateway's loop.
 */
final class ForwardedVersions implements VersionSource {
    /** Only the gateway's loop uses waiters. */
    record Request(List<Waiter> waiters) {
        /** Returns the waiter for the protocol loop, which passes the outcome to toGateway. */
        Waiter createWaiter(Executor toGateway) {
            return new Waiter() {
                @Override
                public void handleConfirmation(Confirmation confirmation) {
                    toGateway.execute(() -> waiters.forEach(waiter -> waiter.handleConfirmation(confirmation)));
                }

                @Override
                public void handleUnavailable() {
                    toGateway.execute(() -> waiters.forEach(Waiter::handleUnavailable));
                }
            };
        }
    }

    private final Supplier<ServerSnapshot> snapshot;
    private final CoalescingTask requestTask;
    private List<Waiter> newWaiters = new ArrayList<>();

    ForwardedVersions(ServerContext context, Supplier<ServerSnapshot> snapshot, Consumer<Request> toProtocolLoop) {
        this.snapshot = snapshot;
        requestTask = new CoalescingTask(context, () -> {
            toProtocolLoop.accept(new Request(newWaiters));
            newWaiters = new ArrayList<>();
        });
    }

    @Override
    public void confirmVersion(Waiter waiter) {
        newWaiters.add(waiter);
        requestTask.runSoon();
    }

    @Override
    public @Nullable Confirmation getLastConfirmation() {
        return snapshot.get().lastConfirmation();
    }

    @Override
    public boolean isRootUnavailable() {
        return snapshot.get().isRootUnavailable();
    }
}
