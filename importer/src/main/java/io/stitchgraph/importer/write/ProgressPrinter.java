package io.stitchgraph.importer.write;

import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.platform.TerminalText;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints the progress of a running operation every few seconds, and the reason for each new attempt. */
public final class ProgressPrinter implements Consumer<OperationStatus> {
    public static final long INTERVAL_SECONDS = 2;

    private final PrintWriter writer;
    private long printedNanos = System.nanoTime();
    private int attempt = 1;

    public ProgressPrinter(PrintWriter writer) {
        this.writer = writer;
    }

    @Override
    public void accept(OperationStatus status) {
        if (status.attempt() > attempt) {
            attempt = status.attempt();
            writer.println("attempt " + attempt + " follows, because the last one ended: "
                    + TerminalText.escapeText(String.valueOf(status.error())));
        }
        if (System.nanoTime() - printedNanos >= TimeUnit.SECONDS.toNanos(INTERVAL_SECONDS)) {
            printedNanos = System.nanoTime();
            writer.println(describeProgress(status));
        }
    }

    /** Returns, for example, ", 40%, about 2 min 5 s left". remainingMillis is negative if it is unknown. */
    public static String formatShare(int percent, long remainingMillis) {
        long seconds = Math.ceilDiv(remainingMillis, 1000);
        String duration = (seconds < 60 ? "" : seconds / 60 + " min ") + seconds % 60 + " s";
        return ", " + percent + "%" + (remainingMillis < 0 ? "" : ", about " + duration + " left");
    }

    /** status must be RUNNING. */
    public static String describeProgress(OperationStatus status) {
        OperationStatus.Progress progress = Objects.requireNonNull(status.progress());
        String parts = status.finishedParts().size() < status.partCount()
                ? ", " + status.finishedParts().size() + " of " + status.partCount() + " parts finished"
                : "";
        return TerminalText.escapeText(progress.phase())
                + parts
                + formatShare(progress.percent(), Objects.requireNonNullElse(progress.remainingMillis(), -1L));
    }
}
