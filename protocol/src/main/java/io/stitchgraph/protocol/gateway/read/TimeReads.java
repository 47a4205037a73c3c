package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.placement.Placement;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** The reads that convert between times and versions, which the root's leader answers. */
public final class TimeReads {
    private TimeReads() {}

    /** The fresh version that it first confirms keeps a deposed leader from answering. */
    public static Request<VersionTime> createVersionRead(
            Services services, long epochMillis, Callback<VersionTime> callback) {
        Read.Body<VersionTime> body = (read, freshVersion) -> services.dispatcher()
                .startCall(
                        Placement.ROOT,
                        new TimeRequest.FindVersion(freshVersion, epochMillis),
                        Call.createFor(read, response -> {
                            List<VersionTime> found =
                                    response.payload().openReader().readList(VersionTime::decode);
                            if (found.isEmpty()) {
                                read.fail(
                                        ErrorCode.VERSION_EXPIRED,
                                        "time=%s is before %s, the first time that this cluster has recorded"
                                                .formatted(
                                                        Instant.ofEpochMilli(epochMillis),
                                                        Instant.ofEpochMilli(response.value())));
                            } else {
                                services.metadataBarrier()
                                        .runIfReadable(
                                                read,
                                                Math.min(found.getFirst().version(), freshVersion),
                                                () -> read.finish(_ -> found.getFirst()));
                            }
                        }));
        return new Read<>(services, ReadMode.FRESH, body, callback);
    }

    /** Reads the start of the last period before which every version is older than epochMillis. It answers during a restore. */
    public static Request<Long> createPeriodRead(Services services, long epochMillis, Callback<Long> callback) {
        Read.Body<Long> body = (read, freshVersion) -> services.dispatcher()
                .startCall(
                        Placement.ROOT,
                        new TimeRequest.FindPeriod(freshVersion, epochMillis),
                        Call.createFor(read, response -> read.complete(response.value())));
        return new Read<>(services, ReadMode.FRESH, body, callback).allowDuringRestore();
    }

    /** Reads the time of the version that mode selects. */
    public static Request<VersionTime> createTimeRead(
            Services services, ReadMode mode, Callback<VersionTime> callback) {
        Read.Body<VersionTime> body = (read, version) -> findTimes(
                services,
                read,
                List.of(version),
                times -> read.finish(_ -> new VersionTime(version, times.getFirst())));
        return new Read<>(services, mode, body, callback);
    }

    /** Passes the times of committed versions in epoch milliseconds, or fails request. */
    public static void findTimes(
            Services services, Request<?> request, List<Long> versions, Consumer<List<Long>> onFound) {
        if (versions.isEmpty()) {
            onFound.accept(List.of());
            return;
        }
        services.dispatcher()
                .startCall(
                        Placement.ROOT,
                        new TimeRequest.FindTimes(versions),
                        Call.createFor(
                                request,
                                response -> onFound.accept(
                                        response.payload().openReader().readList(ByteReader::readVarint))));
    }
}
