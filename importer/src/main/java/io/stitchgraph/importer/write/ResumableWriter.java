package io.stitchgraph.importer.write;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sends edges and records the acknowledged prefix in a checkpoint file. A resumed import reads its input again from the
 * start, which also works for pipes and gzip, and sends only what follows that prefix. It refuses to skip edges that
 * differ from those of the first run, or that the cluster does not have. Owned by the parsing thread.
 */
public final class ResumableWriter implements RecordSink.EdgeConsumer {
    private static final int EDGES_PER_CHECKPOINT = 10_000;
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterWriter writer;
    private final Path file;
    private final Checkpoint start;
    /** Checkpoints whose edges were sent and may not be acknowledged yet. The writer's backpressure bounds it. */
    private final ArrayDeque<Checkpoint> pendingCheckpoints = new ArrayDeque<>();

    /** The indexes in the input of the edges with a blocked node that acknowledged does not count yet. */
    private final Queue<Long> blockedIndexes = new PriorityBlockingQueue<>();

    /** The samples of the earlier edges that the cluster lacks, perhaps for a blocked node. */
    private final List<Edge> missingSamples = new ArrayList<>();

    /** Whether edges have been removed since the first run began. */
    private final boolean followsRemoval;

    private Checkpoint acknowledged;
    private long edgeCount;
    private long digest;
    private long lastSaveNanos = System.nanoTime();

    public ResumableWriter(ClusterWriter writer, Path file) throws IOException {
        this.writer = writer;
        this.file = file;
        Checkpoint stored = Checkpoint.read(file);
        if (stored.startVersion() == null) {
            this.start = stored.withStartVersion(writer.readVersion());
        } else {
            writer.pinBasedOnVersion(stored.startVersion());
            this.start = stored;
        }
        followsRemoval = stored.edgeCount() > 0
                && writer.findRemovalOfEdges(Objects.requireNonNullElse(stored.startVersion(), 0L))
                        .isPresent();
        this.acknowledged = start;
        writer.setSkipListener(index -> blockedIndexes.add(stored.edgeCount() + index));
        start.write(file);
    }

    public long getSkippedCount() {
        return start.edgeCount();
    }

    /** Returns how many edges of earlier runs the cluster has not stored, because they name a blocked node. */
    public long getEarlierBlockedCount() {
        return start.blockedCount();
    }

    @Override
    public void beginExport() {
        writer.beginExport();
    }

    @Override
    public void endExport() {
        writer.endExport();
    }

    @Override
    public void acceptEdge(Edge edge) throws IOException {
        digest = Checkpoint.extendDigest(digest, edge);
        if (++edgeCount <= start.edgeCount()) {
            verifySkippedEdge(edge);
            return;
        }
        writer.acceptEdge(edge);
        if (edgeCount % EDGES_PER_CHECKPOINT == 0) {
            pendingCheckpoints.add(
                    new Checkpoint(edgeCount, digest, writer.getSession().getRestoreId(), 0, start.startVersion(), 0));
            advanceAcknowledged();
            if (System.nanoTime() - lastSaveNanos >= SAVE_INTERVAL_NANOS) {
                saveCheckpoint();
            }
        }
    }

    /** Throws if the input ended inside the skipped prefix, whose digest was then never compared. */
    public void verifyEndOfInput() {
        if (edgeCount < start.edgeCount()) {
            throw createMismatchError("the input has only " + edgeCount + " edges");
        }
    }

    public void saveCheckpoint() throws IOException {
        advanceAcknowledged();
        acknowledged.write(file);
        lastSaveNanos = System.nanoTime();
    }

    private void advanceAcknowledged() {
        long acknowledgedCount = start.edgeCount() + writer.getAcknowledgedCount();
        Long version = writer.findCheckpointVersion();
        while (version != null
                && !pendingCheckpoints.isEmpty()
                && pendingCheckpoints.element().edgeCount() <= acknowledgedCount) {
            Checkpoint next = pendingCheckpoints.remove();
            long blockedCount = acknowledged.blockedCount();
            while (!blockedIndexes.isEmpty() && blockedIndexes.element() < next.edgeCount()) {
                blockedIndexes.remove();
                blockedCount++;
            }
            acknowledged = next.withResult(version, blockedCount);
        }
    }

    private void verifySkippedEdge(Edge edge) throws IOException {
        long remainingCount = start.edgeCount() - edgeCount;
        if (remainingCount == 0 && digest != start.digest()) {
            throw createMismatchError("the input or the options have changed");
        }
        if (remainingCount % Math.ceilDiv(start.edgeCount(), MAX_SAMPLE_COUNT) == 0 && !isStored(edge)) {
            missingSamples.add(edge);
            if (missingSamples.size() > start.blockedCount()
                    || writer.getSession().getRestoreId() != RestoreSession.NO_RESTORE) {
                throw createMismatchError("edge " + edgeCount + " of the input is not in this cluster");
            }
        }
        if (remainingCount == 0 && start.version() > 0 && !writer.hasVersion(start.version())) {
            throw createMismatchError("this cluster lacks version " + start.version() + ", which acknowledged them");
        } else if (remainingCount == 0) {
            writer.observeVersion(start.version());
            if (!missingSamples.isEmpty()) {
                verifyMissingSamples();
            }
        }
    }

    /** Only a write shows that an edge has a blocked node. If it stores the edge, that sample proves nothing in a later run. */
    private void verifyMissingSamples() throws IOException {
        acknowledged = new Checkpoint(0, 0, RestoreSession.NO_RESTORE, 0, start.startVersion(), 0);
        acknowledged.write(file);
        if (!missingSamples.stream().allMatch(writer::writeAndCheckSkipped)) {
            throw new IllegalStateException(
                    "cannot skip the " + start.edgeCount() + " edges of --checkpoint " + file
                            + ": this cluster lacks some of them; run the same command to import everything again, which is safe");
        }
        acknowledged = start;
        acknowledged.write(file);
    }

    /** A restore refuses reads, but its id shows that the edges went to this cluster. */
    private boolean isStored(Edge edge) {
        return writer.getSession().getRestoreId() == RestoreSession.NO_RESTORE
                ? writer.isConnected(edge) && (!followsRemoval || writer.hasEdge(edge))
                : writer.getSession().getRestoreId() == start.restoreId();
    }

    private IllegalStateException createMismatchError(String reason) {
        return new IllegalStateException("cannot skip the " + start.edgeCount() + " edges of --checkpoint " + file
                + ": " + reason + "; delete that file to import everything again, which is safe");
    }
}
