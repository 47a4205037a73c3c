package io.stitchgraph.protocol.gateway.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.call.StepTimer;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.placement.Placement;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read: it selects a version as its mode says, reads at exactly that version, and stamps the result. */
public final class Read<T> extends Request<T> implements ReadVersions.Waiter {
    /** Reads at version, and ends with {@link Read#finish} or {@link Request#fail}. */
    public interface Body<T> {
        void readAt(Read<T> read, long version);

        /** Begins the work of a fresh read that does not need its version. */
        default void startFresh(Read<T> read) {}
    }

    private final Services services;
    private final StepTimer<T> timer;
    private final ReadMode mode;
    private final Body<T> body;
    private boolean isRefusedDuringRestore = true;
    private long version;
    private long confirmedNanos;
    private boolean hasNewConfirmation;

    /** The lag with which a stale read of a standby has selected its version, or null. */
    private StandbyLag.@Nullable Sample standbySample;

    public Read(Services services, ReadMode mode, Body<T> body, Callback<T> callback) {
        var stepTimer = new StepTimer<>(services.context().platform(), services.clock(), callback);
        super(stepTimer);
        timer = stepTimer;
        this.services = services;
        this.mode = mode;
        this.body = body;
    }

    @Override
    protected boolean selectsVersion() {
        return !(mode instanceof ReadMode.Pinned);
    }

    /** For a read that only selects or checks a version, or lists keys, and so shows no component and no ban. A standby answers it too. */
    public Read<T> allowDuringRestore() {
        isRefusedDuringRestore = false;
        return this;
    }

    @Override
    public void start() {
        if (findRestore() == null) {
            selectVersion();
            return;
        }
        // This server's metadata may be older than the end of the restore, so only a confirmed version can refuse.
        services.readVersions().confirmVersion(new ReadVersions.Waiter() {
            @Override
            public void handleConfirmation(ReadVersions.Confirmation confirmation) {
                services.metadataBarrier().runWhenKnown(Read.this, confirmation.version(), () -> {
                    if (!isDone() && !refuseDuringRestore()) {
                        selectVersion();
                    }
                });
            }

            @Override
            public void handleUnavailable() {
                failForRoot();
            }
        });
    }

    private void selectVersion() {
        ServerContext context = services.context();
        ReadVersions.Confirmation last = services.readVersions().getLastConfirmation();
        if (mode instanceof ReadMode.Pinned(long pinnedVersion)
                && pinnedVersion <= context.view().getLatestVersion()) {
            readPinned(pinnedVersion);
        } else if (last != null && isWithinLag(last, services.readVersions().isRootUnavailable() ? 100 : 90)) {
            handleConfirmation(last);
        } else {
            confirmVersion();
            if (mode instanceof ReadMode.Fresh) {
                body.startFresh(this);
            }
        }
    }

    @Override
    public void handleConfirmation(ReadVersions.Confirmation confirmation) {
        if (isDone()) {
            return;
        }
        confirmedNanos = confirmation.sentNanos();
        if (!(mode instanceof ReadMode.Pinned(long pinnedVersion))) {
            standbySample = null;
            if (mode instanceof ReadMode.Stale(long maxLagMillis) && isRefusedAsStandby()) {
                services.standbyLag().selectSample(maxLagMillis, sample -> readStandby(confirmation.version(), sample));
            } else {
                readAt(confirmation.version());
            }
        } else if (pinnedVersion <= confirmation.version()) {
            readPinned(pinnedVersion);
        } else {
            fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "version=" + pinnedVersion + " is above the latest version " + confirmation.version());
        }
    }

    private void readStandby(long confirmedVersion, StandbyLag.@Nullable Sample sample) {
        standbySample = sample;
        if (sample != null && !isDone()) {
            readAt(Math.max(confirmedVersion, sample.status().version()));
        } else if (isRefusedAsStandby()) {
            fail(ErrorCode.UNAVAILABLE, "this standby's lag is unknown until the root answers");
        } else if (!isDone()) {
            confirmVersion();
        }
    }

    @Override
    public void handleUnavailable() {
        ReadVersions.Confirmation last = services.readVersions().getLastConfirmation();
        if (last != null
                && isWithinLag(last, 100)
                && !services.metadataBarrier().isSkipped(last.version())) {
            handleConfirmation(last);
        } else {
            failForRoot();
        }
    }

    private void failForRoot() {
        fail(ErrorCode.UNAVAILABLE, services.dispatcher().describeUnavailable(Placement.ROOT));
    }

    /** Returns whether this read is stale, and confirmation is younger than percent of its maxLagMillis. */
    private boolean isWithinLag(ReadVersions.Confirmation confirmation, int percent) {
        return mode instanceof ReadMode.Stale(long maxLagMillis)
                && confirmation.version() >= services.context().view().getOldestVersion()
                && services.context().getNanoTime() - confirmation.sentNanos()
                        < maxLagMillis * MILLISECOND * percent / 100;
    }

    /** Only a fresh read may have read a later version than the selected one. */
    void finishAt(long readVersion, Function<ReadStamp, T> createResult) {
        version = readVersion;
        finish(createResult);
    }

    public void finish(Function<ReadStamp, T> createResult) {
        services.metadataBarrier().runWhenKnown(this, version, () -> sendResult(createResult));
    }

    private void sendResult(Function<ReadStamp, T> createResult) {
        if (refuseDuringRestore()) {
            return;
        }
        if (services.metadataBarrier().isSkipped(version)) {
            // A restore has ended since the version was selected, or a retention has begun.
            if (mode instanceof ReadMode.Stale) {
                confirmVersion();
            } else {
                selectVersion();
            }
            return;
        }
        if (!(mode instanceof ReadMode.Pinned) && (standbySample != null || isRefusedAsStandby())) {
            sendStandbyResult(createResult);
            return;
        }
        switch (mode) {
            case ReadMode.Fresh _ -> complete(createResult.apply(new ReadStamp(version, 0)));
            case ReadMode.Pinned _ -> complete(createResult.apply(new ReadStamp(version, ReadStamp.NO_LAG)));
            case ReadMode.Stale(long maxLagMillis) -> {
                long lagMillis = Math.ceilDiv(services.context().getNanoTime() - confirmedNanos, MILLISECOND);
                if (lagMillis <= maxLagMillis) {
                    complete(createResult.apply(new ReadStamp(version, lagMillis)));
                } else if (hasNewConfirmation && timer.isAbandoned()) {
                    fail(
                            ErrorCode.INVALID_ARGUMENT,
                            "the read took " + lagMillis + " ms, above maxLagMillis=" + maxLagMillis
                                    + ", and is not repeated because its connection is closed");
                } else {
                    // Only the timeout ends the attempts: UNAVAILABLE would claim that a majority is lost.
                    confirmVersion();
                }
            }
        }
    }

    private boolean isRefusedAsStandby() {
        return isRefusedDuringRestore
                && services.context().view().getMetadata().imports().isReadOnly();
    }

    /** The lag also counts from the confirmation, because a promotion may have followed it. */
    private void sendStandbyResult(Function<ReadStamp, T> createResult) {
        ServerContext context = services.context();
        if (!(mode instanceof ReadMode.Stale(long maxLagMillis))) {
            fail(
                    ErrorCode.FAILED_PRECONDITION,
                    context.view().getMetadata().imports().describeReadOnly() + ", and answers no fresh read");
        } else if (standbySample == null) {
            confirmVersion();
        } else if (!standbySample.hasIncrement()) {
            fail(
                    ErrorCode.UNAVAILABLE,
                    standbySample.status().state().describeReadOnly()
                            + ", and its lag is unknown until 'stitchgraph replicate' has stored an increment");
        } else {
            long lagMillis = Math.max(
                    standbySample.computeLagMillis(context.getNanoTime()),
                    Math.ceilDiv(context.getNanoTime() - confirmedNanos, MILLISECOND));
            if (lagMillis <= maxLagMillis) {
                complete(createResult.apply(new ReadStamp(version, lagMillis)));
            } else {
                fail(
                        ErrorCode.UNAVAILABLE,
                        "this standby has lagMillis=%d, above maxLagMillis=%d".formatted(lagMillis, maxLagMillis));
            }
        }
    }

    private @Nullable RestoreState findRestore() {
        return isRefusedDuringRestore
                ? services.context().view().getMetadata().content().restore()
                : null;
    }

    /** Returns true if it has failed this read. */
    private boolean refuseDuringRestore() {
        RestoreState restore = findRestore();
        if (restore != null) {
            fail(ErrorCode.UNAVAILABLE, restore.createStatus().description());
        }
        return restore != null;
    }

    private void confirmVersion() {
        hasNewConfirmation = true;
        timer.startStep(TimedStep.READ_VERSION);
        services.readVersions().confirmVersion(this);
    }

    private void readPinned(long pinnedVersion) {
        services.metadataBarrier().runIfReadable(this, pinnedVersion, () -> readAt(pinnedVersion));
    }

    private void readAt(long selectedVersion) {
        version = selectedVersion;
        timer.startStep(body instanceof PointRead ? TimedStep.LOOKUP : TimedStep.SCAN);
        body.readAt(this, selectedVersion);
    }
}
