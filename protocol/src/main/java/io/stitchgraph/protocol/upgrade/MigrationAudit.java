package io.stitchgraph.protocol.upgrade;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the audit that follows a migration, and logs its result. The cluster serves meanwhile. Several servers may run
 * this, because a request with the same name finds the same audit. Used on the event loop.
 */
record MigrationAudit(ServerContext context, OperationService operations, long stamp) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MigrationAudit.class);
    private static final long POLL_NANOS = 1000 * MILLISECOND;
    private static final long TIMEOUT_MILLIS = 5000;

    void scheduleRequest() {
        context.platform()
                .loop()
                .schedule(
                        POLL_NANOS,
                        () -> operations.startAudit(
                                "migration-" + Long.toHexString(stamp),
                                ReadMode.FRESH,
                                TIMEOUT_MILLIS,
                                Callback.create(this::handleStatus, (_, _) -> scheduleRequest())));
    }

    private void handleStatus(OperationStatus status) {
        OperationResult result = status.record().result();
        if (status.record().state() == OperationRecord.State.FAILED) {
            LOGGER.warn(
                    "The audit after the migration did not finish, so run 'stitchgraph audit': {}",
                    status.record().error());
        } else if (result == null) {
            scheduleRequest();
        } else if (result.counts().getOrDefault(OperationResult.MISMATCH_COUNT, 0L) > 0) {
            LOGGER.error("The audit after the migration has found wrong components: {}", result.findings());
        } else {
            LOGGER.info("The audit after the migration has confirmed every component of version {}", result.version());
        }
    }
}
