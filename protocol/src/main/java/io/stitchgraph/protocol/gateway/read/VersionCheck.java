package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.Request;

/**
 * Checks that this history has the writes up to a version, by a pinned read that reads nothing. The result holds for as long
 * as this server runs, because it joins no history that lacks a version which it knows.
 */
public final class VersionCheck {
    private VersionCheck() {}

    /** Also accepts a version that only the end of a restore has skipped. */
    public static Request<Long> createRequest(Services services, long version, Callback<Long> callback) {
        var onRead = new Callback<Long>() {
            @Override
            public void handleSuccess(Long readVersion) {
                callback.handleSuccess(version);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                if (code == ErrorCode.INVALID_ARGUMENT
                        && services.metadataBarrier().getNewestRecoveryEpochs().isRestoreVersion(version)) {
                    callback.handleSuccess(version);
                } else {
                    callback.handleFailure(code, message);
                }
            }
        };
        return new Read<>(services, new ReadMode.Pinned(version), Read::complete, onRead).allowDuringRestore();
    }

    /** Like {@link #createRequest}, but also accepts a version that a retention has passed, which keeps its writes. */
    public static Request<Long> createWritesRequest(Services services, long version, Callback<Long> callback) {
        return createRequest(services, version, new Callback<>() {
            @Override
            public void handleSuccess(Long checkedVersion) {
                callback.handleSuccess(version);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                if (code != ErrorCode.VERSION_EXPIRED) {
                    callback.handleFailure(code, message);
                } else if (services.metadataBarrier().findGap(version) == null
                        || services.metadataBarrier().getNewestRecoveryEpochs().isRestoreVersion(version)) {
                    callback.handleSuccess(version);
                } else {
                    callback.handleFailure(
                            ErrorCode.INVALID_ARGUMENT,
                            "version=%d was skipped in a recovery, or precedes this cluster".formatted(version));
                }
            }
        });
    }
}
