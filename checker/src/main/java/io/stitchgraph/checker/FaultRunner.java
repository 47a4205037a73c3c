package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Fault;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the cluster through one fault, whoever injects it. The fault stays in force until every remaining server has
 * answered for each group without a majority and has served each other shard. It is over once every server is ready and
 * has served every shard. Single-threaded.
 */
record FaultRunner(HistoryFile history, RecordingClient client, Recorder recorder, Workload workload, Probes probes) {
    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private static final Duration FOCUS_DURATION = Duration.ofSeconds(1);
    static final Duration MINORITY_FAULT_DURATION = Duration.ofSeconds(3);
    /** The 2 s until reads are refused, plus the timeout of a shard probe and a margin. */
    private static final Duration MAJORITY_FAULT_DURATION = Duration.ofSeconds(6);

    /** serverIds, sides and isSigterm are as in {@link Fault}. */
    void runFault(
            String name,
            List<Integer> serverIds,
            @Nullable List<List<Integer>> sides,
            boolean isSigterm,
            Action injection,
            Action repair)
            throws IOException, InterruptedException {
        Placement placement = client.getPlacement();
        workload.setFocus(placement.findShardsOn(serverIds));
        Thread.sleep(FOCUS_DURATION);
        printStep(name + " " + Fault.formatServerIds(serverIds));
        long startMicros = history.getTimeMicros();
        injection.run();
        long activeMicros = history.getTimeMicros();
        long repairMicros;
        try {
            probeSides(placement, Objects.requireNonNullElse(sides, List.of(client.getServerIds())), activeMicros);
        } finally {
            repairMicros = history.getTimeMicros();
            printStep("  repair");
            repair.run();
        }
        try {
            recorder.waitUntilReady();
            printStep("  ready");
            recorder.waitForService(probes);
        } finally {
            history.appendEvent(new Fault(
                    name,
                    startMicros,
                    activeMicros,
                    repairMicros,
                    history.getTimeMicros(),
                    serverIds,
                    sides,
                    isSigterm));
        }
    }

    private void probeSides(Placement placement, List<List<Integer>> sides, long activeMicros)
            throws InterruptedException {
        if (sides.stream().allMatch(List::isEmpty)) {
            return;
        }
        List<Sweeps.Task> refusalTasks = sides.stream()
                .flatMap(side -> Sweeps.planRefusalSweep(placement, side, probes).stream())
                .toList();
        sleepUntil(activeMicros, Duration.of(MajorityChecker.REFUSAL_DELAY_MICROS + 1, ChronoUnit.MICROS));
        recorder.waitForVerdicts(refusalTasks);
        sleepUntil(activeMicros, refusalTasks.isEmpty() ? MINORITY_FAULT_DURATION : MAJORITY_FAULT_DURATION);
        for (List<Integer> side : sides) {
            recorder.waitForSuccesses(Sweeps.planServiceSweep(placement, side, probes));
        }
    }

    private void sleepUntil(long originMicros, Duration delay) throws InterruptedException {
        Thread.sleep(delay.minus(history.getTimeMicros() - originMicros, ChronoUnit.MICROS));
    }

    private static void printStep(String description) {
        System.out.println(LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS) + " " + description);
    }
}
