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
}
