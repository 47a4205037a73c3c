package io.stitchgraph.protocol.gateway.lookup;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.block.BlockPage;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * This server's copy of the root's {@link BlockList}. A write may ignore a block that the copy lacks, because the root
 * then expires it. It may skip a key only after {@link #runWhenCurrent}. Owned by the event loop.
 */
public final class Blocks {
    private static final long RETRY_NANOS = 20 * MILLISECOND;

    private record Waiter(Request<?> request, long version, Runnable onKnown) {}

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final VersionSource readVersions;
    private final CoalescingTask fetchTask;
    private final BlockHasher hasher = new BlockHasher();

    /** Each belongs to an admitted request. */
    private final List<Waiter> waiters = new ArrayList<>();

    private BlockList list = BlockList.EMPTY;

    /** list has every change up to this version. */
    private long knownVersion;

    /** The fetches end when knownVersion has reached this version. */
    private long requiredVersion;

    private boolean isFetching;

    public Blocks(ServerContext context, Dispatcher dispatcher, VersionSource readVersions) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.readVersions = readVersions;
        fetchTask = new CoalescingTask(context, this::fetchPage);
    }

    public BlockList getList() {
        return list;
    }

    public boolean isBlocked(byte[] key) {
        return list.containsKey(key, hasher);
    }

    public boolean namesBlockedNode(Edge edge) {
        return isBlocked(edge.source()) || isBlocked(edge.target());
    }

    /**
     * Fails request if one of absentKeys is blocked in a version from fromVersion to toVersion, and otherwise runs onUnblocked. The
     * edges of a blocked key are not stored, so a search that finds no ban from it would not mean that none is near.
     */
    public void refuseBlockedKeys(
            Request<?> request, List<byte[]> absentKeys, long fromVersion, long toVersion, Runnable onUnblocked) {
        if (absentKeys.isEmpty()) {
            onUnblocked.run();
            return;
        }
        runWhenKnown(request, toVersion, () -> {
            if (toVersion < list.getPurgedVersion()) {
                request.fail(ErrorCode.VERSION_EXPIRED, Request.EXPIRED_MESSAGE);
            } else if (absentKeys.stream().anyMatch(key -> list.containsKey(key, fromVersion, toVersion, hasher))) {
                request.fail(
                        ErrorCode.FAILED_PRECONDITION,
                        "a start node of the search is blocked, so its edges are not stored, and its distance to a ban is unknown");
            } else {
                onUnblocked.run();
            }
        });
    }

    /** blockVersion is the version of the root's list at version. */
    public void handleVersionUpdate(long version, long blockVersion) {
        if (version <= knownVersion) {
            return;
        }
        if (blockVersion == list.getVersion()) {
            knownVersion = version;
            resumeWaiters();
        } else {
            requireVersion(version);
        }
    }

    /** Fetches the changes up to version, unless the root's stream shows first that there are none. */
    public void requireVersion(long version) {
        requiredVersion = Math.max(requiredVersion, version);
        if (knownVersion < requiredVersion) {
            fetchTask.runSoon();
        }
    }

    /** Runs onKnown once the list has every change up to version, possibly before this returns. */
    public void runWhenKnown(Request<?> request, long version, Runnable onKnown) {
        if (version <= knownVersion) {
            onKnown.run();
            return;
        }
        if (Integer.bitCount(waiters.size()) == 1) {
            waiters.removeIf(waiter -> waiter.request().isDone());
        }
        waiters.add(new Waiter(request, version, onKnown));
        requireVersion(version);
    }

    /**
     * Runs onCurrent once the list has every change that was committed before this call, or else fails request.
     *
     * @param onCurrent receives a version with that list and with every write that was acknowledged before this call
     */
    public void runWhenCurrent(Request<?> request, LongConsumer onCurrent) {
        readVersions.confirmVersion(new ReadVersions.Waiter() {
            @Override
            public void handleConfirmation(ReadVersions.Confirmation confirmation) {
                if (!request.isDone()) {
                    long version = confirmation.version();
                    runWhenKnown(request, version, () -> onCurrent.accept(Math.max(version, list.getVersion())));
                }
            }

            @Override
            public void handleUnavailable() {
                request.fail(ErrorCode.UNAVAILABLE, dispatcher.describeUnavailable(Placement.ROOT));
            }
        });
    }

    private void fetchPage() {
        if (isFetching || knownVersion >= requiredVersion) {
            return;
        }
        isFetching = true;
        BlockList copy = list;
        var request = new OperationRequest.ReadBlocks(copy.getEntries().size(), copy.getVersion());
        dispatcher.startCall(Placement.ROOT, new GroupRequest.ManageOperations(request), new Call() {
            @Override
            public boolean isAbandoned() {
                return false;
            }

            @Override
            public void handleResponse(CallResponse response) {
                isFetching = false;
                BlockPage page = BlockPage.decode(response.payload().openReader());
                // A deposed leader may know less than this server.
                if (page.rootVersion() <= knownVersion) {
                    fetchTask.runWithin(RETRY_NANOS);
                    return;
                }
                BlockList newList = page.applyTo(copy);
                list = newList == null ? BlockList.EMPTY : newList;
                knownVersion = newList == null ? 0 : page.getCompleteVersion();
                context.view().observeVersion(knownVersion);
                fetchTask.runSoon();
                resumeWaiters();
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                isFetching = false;
                fetchTask.runWithin(RETRY_NANOS);
            }
        });
    }

    private void resumeWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> previousWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : previousWaiters) {
            if (!waiter.request().isDone()) {
                runWhenKnown(waiter.request(), waiter.version(), waiter.onKnown());
            }
        }
    }
}
