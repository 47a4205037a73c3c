package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the bounds of a range of versions. */
public final class RangeReads {
    private RangeReads() {}

    /**
     * Fails if a bound is in the cluster's first gap, as a Unix time, a compact date or a version of an older cluster
     * is. A range from there would match the whole graph. The first number of the gap is valid: it follows a version.
     */
    public static Request<Long> createBoundsCheck(
            Services services, RemovalRequest.Versions range, Callback<Long> callback) {
        Read.Body<Long> body =
                (read, freshVersion) -> services.metadataBarrier().runWhenKnown(read, freshVersion, () -> {
                    List<VersionGap> gaps =
                            services.context().view().getMetadata().content().gaps();
                    String error = gaps.isEmpty() ? null : findError(range, gaps.getFirst());
                    if (error == null) {
                        read.complete(freshVersion);
                    } else {
                        read.fail(ErrorCode.INVALID_ARGUMENT, error);
                    }
                });
        return new Read<>(services, ReadMode.FRESH, body, callback).allowDuringRestore();
    }

    private static @Nullable String findError(RemovalRequest.Versions range, VersionGap gap) {
        String bound = isInside(range.fromVersion(), gap)
                ? "fromVersion=" + range.fromVersion()
                : isInside(range.toVersion(), gap) ? "toVersion=" + range.toVersion() : null;
        return bound == null
                ? null
                : "%s is no version of this cluster, which has none between %d and %d; if it is a time, convert it to a version"
                        .formatted(bound, gap.lastReadableVersion(), gap.nextVersion());
    }

    private static boolean isInside(long version, VersionGap gap) {
        return gap.contains(version) && gap.contains(version - 1);
    }
}
