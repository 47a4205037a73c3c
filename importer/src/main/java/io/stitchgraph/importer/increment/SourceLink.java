package io.stitchgraph.importer.increment;

import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * What a standby and its source exchange beside each increment: the standby's version, and the source's settings. The calls to the
 * source run while the increment is copied, because the source is usually far away. One thread may use it.
 */
final class SourceLink {
    private static final Duration LAST_REPORT_TIMEOUT = Duration.ofSeconds(2);

    private final StitchgraphClient source;
    private final StitchgraphClient target;
    private final Consumer<String> noteListener;
    private CompletableFuture<?> report = CompletableFuture.completedFuture(true);
    private CompletableFuture<Map<String, OptionalDouble>> settings = CompletableFuture.completedFuture(Map.of());
    private boolean isReportDenied;

    SourceLink(StitchgraphClient source, StitchgraphClient target, Consumer<String> noteListener) {
        this.source = source;
        this.target = target;
        this.noteListener = noteListener;
    }

    /**
     * Tells the source that the standby has version, which an erasure waits for. Until the next report, the standby may take only
     * increments that the source has begun before this one: a retention beyond those makes the source forget the standby.
     */
    void startReport(long version) {
        report = source.async().recordStandby(getStandbyId(), version);
    }

    /** Another token's record of this standby can only delay an erasure, so the copying continues. */
    void awaitReport() {
        try {
            awaitResult(report);
            isReportDenied = false;
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.PERMISSION_DENIED) {
                throw failure;
            }
            if (!isReportDenied) {
                noteListener.accept("the source does not learn the standby's version: " + failure.getDetail());
            }
            isReportDenied = true;
        }
    }

    void reportPromotion() {
        try {
            source.withTimeout(LAST_REPORT_TIMEOUT).recordStandby(getStandbyId(), 0);
        } catch (StitchgraphException _) {
            // The loss of the source is the usual reason for a promotion.
        }
    }

    void startSettingsRead() {
        settings = source.async().readSettings();
    }

    /** Gives the standby the source's value of each setting that both know. No edge expires on a standby before its promotion. */
    void copySettings() {
        Map<String, OptionalDouble> changes = new HashMap<>(awaitResult(settings));
        Map<String, OptionalDouble> current = target.readSettings();
        changes.entrySet()
                .removeIf(setting -> current.getOrDefault(setting.getKey(), setting.getValue())
                        .equals(setting.getValue()));
        if (!changes.isEmpty()) {
            target.changeSettings(changes);
            changes.forEach((name, value) -> noteListener.accept("the standby has the source's setting " + name + "="
                    + (value.isPresent() ? String.valueOf(value.getAsDouble()) : "null")));
        }
    }

    private String getStandbyId() {
        return Objects.requireNonNull(target.findClusterId());
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof StitchgraphException cause ? cause : failure;
        }
    }
}
