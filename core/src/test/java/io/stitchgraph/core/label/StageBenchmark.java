package io.stitchgraph.core.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.CoreBenchmark;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;

/**
 * Times each step that a stage takes on a replica's event loop: chunks, the cleanup after a drop, and the activation.
 * The arguments are the numbers of hidden nodes, of deferred links and of their targets.
 * journal/staged-labels.md has the results.
 */
public final class StageBenchmark {
    private static final int NODES_PER_LABEL = 4;

    /** A prime, which spreads the links over the labels without a repeat. */
    private static final long LINK_STRIDE = 1_000_003;

    private final LabelIndex index;
    private final LongArrayList stepNanos = new LongArrayList();
    private long version;

    private StageBenchmark(Memory memory) {
        index = new LabelIndex(new Partitioner(1, 1), 0, 65_536, memory);
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        int nodeCount = Integer.parseInt(arguments[0]);
        int labelCount = nodeCount / NODES_PER_LABEL;
        var benchmark = new StageBenchmark(CoreBenchmark.createNativeMemory());
        benchmark.stageRecords(1, labelCount, 0, 1);
        benchmark.dropStage();
        benchmark.stageRecords(
                1 + labelCount, labelCount, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        benchmark.activateStage();
    }

    private void stageRecords(int firstSequence, int labelCount, int linkCount, int targetCount) {
        applyDelta(new StageDelta.Reserve(firstSequence, labelCount));
        var random = new SplittableRandom(1);
        var writer = new ChunkWriter();
        var shards = new MutableShardSet();
        shards.addShard(0);
        for (int node = 0; node < labelCount * NODES_PER_LABEL; node++) {
            byte[] key = ("account:" + (1_000_000_000L + node)).getBytes(UTF_8);
            long label = Labels.createLabel(0, firstSequence + (node < labelCount ? node : random.nextInt(labelCount)));
            writer.addNode(label, key, 0, key.length);
            applyChunks(writer, 1 << 20);
        }
        for (int sequence = firstSequence; sequence < firstSequence + labelCount; sequence++) {
            writer.addHiddenSummary(Labels.createLabel(0, sequence), NODES_PER_LABEL, shards);
        }
        IntToLongFunction scatteredLabels =
                ordinal -> Labels.createLabel(0, firstSequence + (int) (ordinal * LINK_STRIDE % labelCount));
        for (int link = 0; link < linkCount; link++) {
            writer.addLink(
                    scatteredLabels.applyAsLong(targetCount + link),
                    scatteredLabels.applyAsLong(random.nextInt(targetCount)));
        }
        applyChunks(writer, 0);
        printSteps("chunks");
    }

    private void applyChunks(ChunkWriter writer, int minByteCount) {
        if (writer.getByteCount() >= minByteCount) {
            writer.drainChunks()
                    .forEach(chunk -> timeStep(() -> index.getStage().applyChunk(chunk)));
        }
    }

    private void dropStage() {
        timeStep(() -> applyDelta(new StageDelta.Drop()));
        while (index.getStage().needsCleanup()) {
            timeStep(index.getStage()::runCleanupStep);
        }
        printSteps("drop");
    }

    private void activateStage() {
        LabelStage stage = index.getStage();
        var activate = new StageDelta.Activate(stage.getStageId(), 1, stage.getChunkCount());
        for (boolean isDone = false; !isDone; ) {
            long startNanos = System.nanoTime();
            isDone = stage.runActivationStep(version + 1, activate);
            stepNanos.add(System.nanoTime() - startNanos);
        }
        applyDelta(activate);
        printSteps("activation");
    }

    private void applyDelta(StageDelta delta) {
        index.applyDeltas(++version, new ByteReader(delta.encodeDeltas()));
    }

    private void timeStep(Runnable step) {
        long startNanos = System.nanoTime();
        step.run();
        stepNanos.add(System.nanoTime() - startNanos);
    }

    private void printSteps(String name) {
        long[] sorted = stepNanos.longStream().sorted().toArray();
        System.out.printf(
                "%s: stepCount=%d totalMillis=%.1f p50Millis=%.2f p99Millis=%.2f maxMillis=%.2f indexMebibytes=%d%n",
                name,
                sorted.length,
                Arrays.stream(sorted).sum() / 1e6,
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length * 99 / 100] / 1e6,
                sorted[sorted.length - 1] / 1e6,
                index.getMemoryBytes() >> 20);
        stepNanos.clear();
    }
}
