package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.root.state.RootState;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the steps of imports for one {@link RootLeader}. It logs one at a time, so it knows which of them make the cluster
 * read-only or writable. Those come with a gap in the versions, so no gateway serves a later version with the older state.
 * Owned by the event loop.
 */
final class ImportCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ImportCoordinator.class);

    private final ServerContext context;
    private final RootState state;
    private final Consumer<RootCommand> commandQueue;
    private final BooleanSupplier hasOtherWriter;
    private final BooleanSupplier cancelRemovals;
    private final IncrementTimes incrementTimes;

    /** The first is being logged. */
    private final SequencedMap<Caller, ImportStep> waiters = new LinkedHashMap<>();

    private long loggedStepCount = Long.MAX_VALUE;
    private boolean isEmpty;
    private boolean awaitsCancellation;

    /**
     * @param hasOtherWriter whether a restore, a load or a removal is in progress once the queued commands are applied
     * @param cancelRemovals returns false if no removal is unfinished, and otherwise logs an entry towards that
     */
    ImportCoordinator(
            ServerContext context,
            RootState state,
            VersionTimes times,
            Consumer<RootCommand> commandQueue,
            BooleanSupplier hasOtherWriter,
            BooleanSupplier cancelRemovals) {
        this.cancelRemovals = cancelRemovals;
        this.hasOtherWriter = hasOtherWriter;
        this.context = context;
        this.state = state;
        this.commandQueue = commandQueue;
        incrementTimes = new IncrementTimes(context, state, times);
    }

    /** A step is answered only after a commit, which shows that this leader is current. A read is answered at once. */
    void handleRequest(Caller caller, @Nullable ImportStep step) {
        if (step == null) {
            sendAnswer(caller, "");
        } else if (waiters.putIfAbsent(caller, incrementTimes.convertStep(step)) != null) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (waiters.size() == 1) {
            startFirstStep();
        }
    }

    /** Returns false if a step may change the state before a command that is queued now. */
    boolean isIdle() {
        return waiters.isEmpty();
    }

    /**
     * Returns true if a write that bypasses the reports may be queued now, and otherwise answers caller. Its gateway has
     * checked importId too, but any number of steps may have overtaken the call since.
     */
    boolean admitWriter(Caller caller, long importId) {
        ImportState imports = state.getImports();
        if (!isIdle()) {
            caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
            return false;
        }
        if (importId == ImportState.NO_IMPORT ? imports.isReadOnly() : importId != imports.importId()) {
            caller.sendRefusal(CallResponse.Status.FAILED_PRECONDITION, imports.describeWriteRefusal(importId));
            return false;
        }
        return true;
    }

    void handleApplied() {
        if (awaitsCancellation) {
            awaitsCancellation = false;
            startFirstStep();
            return;
        }
        if (state.getImportStepCount() < loggedStepCount) {
            return;
        }
        loggedStepCount = Long.MAX_VALUE;
        ImportStep step = waiters.firstEntry().getValue();
        ImportState imports = state.getImports();
        incrementTimes.handleApplied(step);
        // The caller of a Finish tells from the state whether this step or an earlier copy has applied.
        boolean isApplied = step instanceof ImportStep.Finish
                || (step instanceof ImportStep.Begin begin && begin.importId() == imports.importId());
        finishFirstStep(
                isApplied
                        ? ""
                        : Objects.requireNonNullElse(
                                imports.findRefusal(step, isEmpty),
                                step instanceof ImportStep.Begin ? "a write has preceded this step" : ""));
    }

    private void startFirstStep() {
        state.readStitcher(Stitcher::getNodeCount, nodeCount -> {
            isEmpty = nodeCount == 0 && state.getBlocks().isEmpty();
            ImportStep step = waiters.firstEntry().getValue();
            ImportState imports = state.getImports();
            boolean isReadOnly =
                    imports.applyStep(step, state.getVersion(), isEmpty).isReadOnly();
            if (isReadOnly && !imports.isReadOnly() && hasOtherWriter.getAsBoolean()) {
                finishFirstStep("this cluster has a restore, a bulk load or a removal in progress");
                return;
            }
            // A removal of an unfinished increment would take the writes that follow this step.
            if (!isReadOnly && imports.isReadOnly() && cancelRemovals.getAsBoolean()) {
                awaitsCancellation = true;
                return;
            }
            incrementTimes.discardWrongTimes();
            loggedStepCount = state.getImportStepCount() + 1;
            commandQueue.accept(new RootCommand.ChangeImport(step));
            if (isReadOnly != imports.isReadOnly()) {
                LOGGER.info("the cluster becomes {} by {}", isReadOnly ? "read-only" : "writable", step);
                commandQueue.accept(new RootCommand.SkipVersions(
                        VersionGap.createAfter(VersionGap.NOTHING_LOST, state.getVersion(), context.platform())));
            }
        });
    }

    private void finishFirstStep(String refusal) {
        sendAnswer(waiters.pollFirstEntry().getKey(), refusal);
        if (!waiters.isEmpty()) {
            startFirstStep();
        }
    }

    private void sendAnswer(Caller caller, String refusal) {
        caller.sendResult(
                state.getVersion(), incrementTimes.createAnswer(refusal).encode());
    }
}
