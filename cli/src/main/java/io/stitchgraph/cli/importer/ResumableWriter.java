package io.stitchgraph.cli.importer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Sends edges and records the acknowledged prefix in a checkpoint file. A resumed import reads its input again from the
 * start, which also works for pipes and gzip, and sends only what follows that prefix. It refuses to skip edges that
 * differ from those of the first run, or that the cluster does not have. Owned by the parsing thread.
 */
final class ResumableWriter implements RecordSink.EdgeConsumer {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int EDGES_PER_CHECKPOINT = 10_000;
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EdgeWriter writer;
    private final Predicate<Edge> isStored;
    private final Path file;
    private final Checkpoint start;
    /** Checkpoints whose edges were sent and may not be acknowledged yet. The writer's backpressure bounds it. */
    private final ArrayDeque<Checkpoint> pendingCheckpoints = new ArrayDeque<>();

    private Checkpoint acknowledged;
    private long edgeCount;
    private long digest;
    private long lastSaveNanos = System.nanoTime();

    /** isStored tells whether the cluster has connected an edge's nodes. */
    ResumableWriter(EdgeWriter writer, Predicate<Edge> isStored, Path file) throws IOException {
        this.writer = writer;
        this.isStored = isStored;
        this.file = file;
        this.start = Checkpoint.read(file);
        this.acknowledged = start;
        start.write(file);
    }

    long getSkippedCount() {
        return start.edgeCount();
    }

    @Override
    public void acceptEdge(Edge edge) throws IOException {
        digest = HASHER.hashLongLongLongToLong(
                digest,
                HASHER.hashLongLongToLong(HASHER.hashCharsToLong(edge.source()), HASHER.hashCharsToLong(edge.target())),
                HASHER.hashCharsToLong(edge.type()));
        if (++edgeCount <= start.edgeCount()) {
            verifySkippedEdge(edge);
            return;
        }
        writer.write(edge);
        if (edgeCount % EDGES_PER_CHECKPOINT == 0) {
            pendingCheckpoints.add(new Checkpoint(edgeCount, digest));
            advanceAcknowledged();
            if (System.nanoTime() - lastSaveNanos >= SAVE_INTERVAL_NANOS) {
                saveCheckpoint();
            }
        }
    }

    /** Throws if the input ended inside the skipped prefix, whose digest was then never compared. */
    void verifyEndOfInput() {
        if (edgeCount < start.edgeCount()) {
            throw createMismatchError("the input has only " + edgeCount + " edges");
        }
    }

    void saveCheckpoint() throws IOException {
        advanceAcknowledged();
        acknowledged.write(file);
        lastSaveNanos = System.nanoTime();
    }

    private void advanceAcknowledged() {
        long acknowledgedCount = start.edgeCount() + writer.getAcknowledgedCount();
        while (!pendingCheckpoints.isEmpty() && pendingCheckpoints.element().edgeCount() <= acknowledgedCount) {
            acknowledged = pendingCheckpoints.remove();
        }
    }

    private void verifySkippedEdge(Edge edge) {
        long remainingCount = start.edgeCount() - edgeCount;
        if (remainingCount == 0 && digest != start.digest()) {
            throw createMismatchError("the input or the options have changed");
        }
        if (remainingCount % Math.ceilDiv(start.edgeCount(), MAX_SAMPLE_COUNT) == 0 && !isStored.test(edge)) {
            throw createMismatchError("edge " + edgeCount + " of the input is not in this cluster");
        }
    }

    private IllegalStateException createMismatchError(String reason) {
        return new IllegalStateException("cannot skip the " + start.edgeCount() + " edges of --checkpoint " + file
                + ": " + reason + "; delete that file to import everything again, which is safe");
    }
}
