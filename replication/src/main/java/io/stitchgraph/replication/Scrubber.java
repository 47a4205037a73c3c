package io.stitchgraph.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the background verification of a server's files, and keeps account of their damage. In a pass, the targets take
 * turns until each has verified all that it had at the start, at 4 MiB/s in total. Owned by the event loop.
 */
public final class Scrubber {
    /** What a step should read. */
    public static final int STEP_BYTES = 256 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
    private static final int BYTES_PER_PERIOD = 1 << 20;
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

    /** What a small read counts as. */
    private static final int MIN_STEP_BYTES = 16 << 10;

    /** The owner of some files, which verifies and repairs them. */
    public interface Target {
        /** Returns the steps that verify the files as they are now. */
        Pass startPass();
    }

    /** One verification of a target's files. */
    public interface Pass {
        /** Verifies about {@link #STEP_BYTES} on a worker, and calls listener once, on the loop. */
        void runStep(StepListener listener);
    }

    /** Learns the end of a step. */
    public interface StepListener {
        void finishStep(long byteCount, boolean isLastStep);
    }

    private final EventLoop loop;
    private final long passDelayNanos;
    private final List<Target> targets = new ArrayList<>();
    private final Deque<Pass> unfinishedPasses = new ArrayDeque<>();
    private final Set<String> damagedPaths = new HashSet<>();
    private long unpacedBytes;
    private long scrubbedBytes;
    private long passCount;
    private long damageCount;
    private long repairCount;

    /** The delay between passes is 30 s with the default checkpointBytes, and shrinks with it as other limits do. */
    public Scrubber(EventLoop loop, int checkpointBytes) {
        this.loop = loop;
        passDelayNanos = SECONDS.toNanos(Math.clamp(checkpointBytes >> 20, 1, 30));
        schedulePass();
    }

    public void addTarget(Target target) {
        targets.add(target);
    }

    /** Takes effect with the next pass. */
    public void removeTarget(Target target) {
        targets.remove(target);
    }

    /** Counts and logs damage, unless path has been reported and not yet repaired. message names the file and remedy. */
    public void reportDamage(String path, String message) {
        if (damagedPaths.add(path)) {
            damageCount++;
            LOGGER.warn("Found damage: {}", message);
        }
    }

    /** Records that path is intact, or is no longer needed. Does nothing unless its damage has been reported. */
    public void reportRepair(String path) {
        if (damagedPaths.remove(path)) {
            repairCount++;
            LOGGER.info("The damage in {} has been repaired", path);
        }
    }

    public void addMetrics(Map<String, Long> counters, Map<String, Long> gauges) {
        counters.put("scrubbed_bytes", scrubbedBytes);
        counters.put("scrub_passes", passCount);
        counters.put("damaged_files", damageCount);
        counters.put("repaired_files", repairCount);
        gauges.put("unrepaired_files", (long) damagedPaths.size());
    }

    private void schedulePass() {
        unpacedBytes = 0;
        loop.schedule(passDelayNanos + loop.getAlignedDelay(PERIOD_NANOS), () -> {
            targets.forEach(target -> unfinishedPasses.add(target.startPass()));
            runNextStep();
        });
    }

    private void runNextStep() {
        Pass pass = unfinishedPasses.poll();
        if (pass == null) {
            passCount++;
            schedulePass();
            return;
        }
        pass.runStep((byteCount, isLastStep) -> {
            if (!isLastStep) {
                unfinishedPasses.add(pass);
            }
            scrubbedBytes += byteCount;
            unpacedBytes += Math.max(byteCount, MIN_STEP_BYTES);
            loop.schedule(unpacedBytes / BYTES_PER_PERIOD * PERIOD_NANOS, this::runNextStep);
            unpacedBytes %= BYTES_PER_PERIOD;
        });
    }
}
