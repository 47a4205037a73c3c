package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the bounds of a range of versions. */
public final class RangeReads {
    /** A bound that is computed from a real version, by adding or subtracting a count, stays within this of one. */
    private static final long MAX_BOUND_DISTANCE = VersionGap.MIN_DISTANCE / 4;

    /** The largest integer of JSON. From here on, a bound stands for "no end". */
    private static final long UNBOUNDED_VERSION = (1L << 53) - 1;

    private RangeReads() {}

    /**
     * Fails if a bound is far from every version of this cluster, as a Unix time, a compact date or a version of another
     * cluster is. Such a range could match the whole graph.
     */
    public static Request<Long> createBoundsCheck(
            Services services, RemovalRequest.Versions range, Callback<Long> callback) {
        Read.Body<Long> body =
                (read, freshVersion) -> services.metadataBarrier().runWhenKnown(read, freshVersion, () -> {
                    List<RecoveryEpochs.Gap> gaps =
                            services.metadataBarrier().getNewestRecoveryEpochs().gaps();
                    String error = findError("fromVersion", range.fromVersion(), gaps, freshVersion);
                    error = error != null ? error : findError("toVersion", range.toVersion(), gaps, freshVersion);
                    if (error == null) {
                        read.complete(freshVersion);
                    } else {
                        read.fail(ErrorCode.INVALID_ARGUMENT, error + "; if it is a time, convert it to a version");
                    }
                });
        return new Read<>(services, ReadMode.FRESH, body, callback).allowDuringRestore();
    }

    static @Nullable String findError(String name, long bound, List<RecoveryEpochs.Gap> gaps, long latestVersion) {
        if (bound - latestVersion > MAX_BOUND_DISTANCE && bound < UNBOUNDED_VERSION) {
            return "%s=%d is far above the latest version %d".formatted(name, bound, latestVersion);
        }
        for (int index = 0; index < gaps.size(); index++) {
            long lastVersion = index == 0
                    ? gaps.getFirst().skipped().lastReadableVersion()
                    : gaps.get(index).lastUsedVersion();
            long nextVersion = gaps.get(index).skipped().nextVersion();
            // In the first gap, only the number that follows a version is valid, because a time can resolve to it.
            boolean isUnused = index == 0
                    ? bound - lastVersion > 1 && bound < nextVersion
                    : bound - lastVersion > MAX_BOUND_DISTANCE && nextVersion - bound > MAX_BOUND_DISTANCE;
            if (isUnused) {
                return "%s=%d is no version of this cluster, which has none between %d and %d"
                        .formatted(name, bound, lastVersion, nextVersion);
            }
        }
        return null;
    }
}
