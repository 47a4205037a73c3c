package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.MetadataBarrier;
import io.stitchgraph.protocol.gateway.call.Request;

/**
 * Checks that this history has the writes up to a version, by a pinned read that reads nothing. The result holds for as long
 * as this server runs, because it joins no history that lacks a version which it knows.
 */
public final class VersionCheck {
    private VersionCheck() {}

    /** Also accepts a version that only the end of a restore has skipped, or that a retention has passed. */
    public static Request<Long> createRequest(Services services, long version, Callback<Long> callback) {
        var onRead = new Callback<Long>() {
            @Override
            public void handleSuccess(Long readVersion) {
                callback.handleSuccess(version);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                MetadataBarrier barrier = services.metadataBarrier();
                if (code != ErrorCode.INVALID_ARGUMENT && code != ErrorCode.VERSION_EXPIRED) {
                    callback.handleFailure(code, message);
                } else if (barrier.getNewestRecoveryEpochs().isRestoreVersion(version)
                        || (code == ErrorCode.VERSION_EXPIRED && barrier.findGap(version) == null)) {
                    callback.handleSuccess(version);
                } else {
                    callback.handleFailure(
                            ErrorCode.INVALID_ARGUMENT,
                            code == ErrorCode.INVALID_ARGUMENT
                                    ? message
                                    : "version=%d was skipped in a recovery, or precedes this cluster"
                                            .formatted(version));
                }
            }
        };
        return new Read<>(services, new ReadMode.Pinned(version), Read::complete, onRead).allowDuringRestore();
    }
}
