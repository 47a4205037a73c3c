package io.stitchgraph.testkit;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.VolatileMarker;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One machine: a disk, a clock, a volatile marker and at most one process. Each start yields a new {@link Platform};
 * that of a stopped process has no further effect.
 */
public final class SimulatedServer {
    private static final long MAX_CLOCK_ORIGIN_NANOS = Duration.ofDays(365).toNanos();

    /** 2027-01-01T00:00:00Z. */
    private static final long START_EPOCH_MILLIS = 1_798_761_600_000L;

    private final String clusterId;
    private final int serverId;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final SimulatedClock clock;
    private final SimulatedDisk disk;
    private final long[] markerSlots = new long[VolatileMarker.SLOT_COUNT];
    private final HeapMemory memory = new HeapMemory();
    private Consumer<Throwable> failureHandler = this::throwFailure;
    private @Nullable Incarnation process;
    private @Nullable VacatedMachine vacatedMachine;
    private long wallClockErrorMillis;
    private boolean isContainer = true;

    SimulatedServer(
            String clusterId, int serverId, Scheduler scheduler, SimulatedNetwork network, SplittableRandom random) {
        this.clusterId = clusterId;
        this.serverId = serverId;
        this.scheduler = scheduler;
        this.network = network;
        this.random = random;
        clock = new SimulatedClock(scheduler);
        disk = new SimulatedDisk(random.split(), this::getNanoTime);
        resetClock();
    }

    /** A container, which is the default, expects to lose its marker when it stops. Only {@link #losePower} clears it. */
    public void setContainer(boolean isContainer) {
        this.isContainer = isContainer;
    }

    public void setWallClockError(Duration error) {
        wallClockErrorMillis = error.toMillis();
    }

    /** Returns what a wall clock without an error shows at the scheduler's time trueNanos. */
    public static long toEpochMillis(long trueNanos) {
        return START_EPOCH_MILLIS + trueNanos / 1_000_000;
    }

    private long getEpochMillis() {
        return toEpochMillis(scheduler.getNanoTime()) + wallClockErrorMillis;
    }

    public int getServerId() {
        return serverId;
    }

    public HeapMemory getMemory() {
        return memory;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.loop.isPaused();
    }

    /** Starts a process. It receives frames once {@link #setListener} has been called. */
    public Platform start() {
        if (process != null) {
            throw new IllegalStateException("serverId=" + serverId + " is already running");
        }
        var loop = new SimulatedEventLoop(scheduler, clock, disk, random.split(), this::handleFailure);
        process = new Incarnation(loop, network.openEndpoint(serverId, loop));
        return new Platform(
                loop,
                process.endpoint,
                disk.openRoot(),
                new Marker(loop),
                memory,
                new Random(random.nextLong()),
                this::getEpochMillis,
                clusterId);
    }

    /** Starts a process, calls factory before returning, and makes its result the network listener. */
    public <T extends Network.Listener> T start(Function<Platform, T> factory) {
        T listener = factory.apply(start());
        setListener(listener);
        return listener;
    }

    public void setListener(Network.Listener listener) {
        getRunningProcess().endpoint.setListener(listener);
    }

    /** Adds an event loop to the running process. Its iterations interleave with those of the others at random. */
    public EventLoop addLoop() {
        return getRunningProcess().loop.addLoop();
    }

    /** Queues task on the event loop of the running process. */
    public void execute(Runnable task) {
        getRunningProcess().loop.execute(task);
    }

    /**
     * Sets what follows an exception that escaped a task, after it has crashed the process. The default throws it out
     * of the scheduler.
     */
    public void setFailureHandler(Consumer<Throwable> handler) {
        failureHandler = handler;
    }

    /** Kills the process, if any. Unsynced writes and the marker survive, and peers see their connections close. */
    public void crash() {
        stopProcess();
        network.closeEndpoint(serverId, /* isPoweredOn= */ true);
    }

    /** Stops the process, if any, without notice to peers. Clears the marker and loses some unsynced writes. */
    public void losePower() {
        stopProcess();
        network.closeEndpoint(serverId, /* isPoweredOn= */ false);
        disk.loseUnsyncedWrites();
        Arrays.fill(markerSlots, 0);
        resetClock();
    }

    /** Returns a task that kills the process, if any, and puts the current disk and marker back, which no start detects. */
    public Runnable createRollback() {
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        long[] savedSlots = markerSlots.clone();
        return () -> {
            crash();
            disk.restoreSnapshot(snapshot);
            Arrays.setAll(markerSlots, index -> savedSlots[index]);
        };
    }

    /**
     * Kills the process, if any, and moves the server to its other machine. The machine that it leaves is not rebooted,
     * so the next move finds its disk and its marker as they are now. The first move copies the disk, without a marker.
     */
    public void moveToOtherMachine() {
        crash();
        VacatedMachine target = vacatedMachine;
        vacatedMachine = new VacatedMachine(
                disk.takeSnapshot(), Arrays.stream(markerSlots).boxed().toList());
        Arrays.setAll(
                markerSlots, index -> target == null ? 0 : target.markerSlots().get(index));
        if (target != null) {
            disk.restoreSnapshot(target.disk());
        }
        resetClock();
    }

    /** Crashes in the middle of a task, once operationCount more changes to the disk or the marker have been made. */
    public void crashAfterOperations(int operationCount) {
        disk.setInterruption(operationCount, this::crash);
    }

    /** Like {@link #crashAfterOperations}, with {@link #losePower}. */
    public void losePowerAfterOperations(int operationCount) {
        disk.setInterruption(operationCount, this::losePower);
    }

    /** Suspends the event loop and the workers, as SIGSTOP does. Frames queue up and the clock keeps running. */
    public void pause() {
        getRunningProcess().loop.getProcessLoops().forEach(loop -> loop.setPaused(true));
    }

    public void resume() {
        getRunningProcess().loop.getProcessLoops().forEach(loop -> loop.setPaused(false));
    }

    /** Returns the time on this server's clock. */
    public long getNanoTime() {
        return clock.getNanoTime();
    }

    /** Sets the clock's speed relative to true time: 1.001 gains a millisecond each second. */
    public void setClockRate(double rate) {
        clock.setRate(rate);
        rescheduleTimers();
    }

    /** Makes the clock jump forward. */
    public void advanceClock(Duration jump) {
        clock.setNanoTime(clock.getNanoTime() + jump.toNanos());
        rescheduleTimers();
    }

    private void rescheduleTimers() {
        if (process != null) {
            process.loop.getProcessLoops().forEach(SimulatedEventLoop::scheduleIteration);
        }
    }

    /** The origin may be negative, as that of System.nanoTime may. */
    private void resetClock() {
        clock.setNanoTime(random.nextLong(-MAX_CLOCK_ORIGIN_NANOS, MAX_CLOCK_ORIGIN_NANOS));
    }

    private Incarnation getRunningProcess() {
        if (process == null) {
            throw new IllegalStateException("serverId=" + serverId + " is not running");
        }
        return process;
    }

    private void stopProcess() {
        if (process != null) {
            process.loop.getProcessLoops().forEach(SimulatedEventLoop::stop);
            process = null;
        }
        disk.closeHandles();
    }

    private void handleFailure(Throwable failure) {
        crash();
        failureHandler.accept(failure);
    }

    private void throwFailure(Throwable failure) {
        throw new IllegalStateException(
                "serverId=%d failed at nanoTime=%d: %s".formatted(serverId, scheduler.getNanoTime(), failure), failure);
    }

    private record Incarnation(SimulatedEventLoop loop, SimulatedNetwork.Endpoint endpoint) {}

    private record VacatedMachine(SimulatedDisk.Snapshot disk, List<Long> markerSlots) {}

    private final class Marker implements VolatileMarker {
        private final SimulatedEventLoop loop;

        Marker(SimulatedEventLoop loop) {
            this.loop = loop;
        }

        @Override
        public long getSlot(int index) {
            return markerSlots[index];
        }

        @Override
        public void setSlot(int index, long value) {
            if (loop.isStopped()) {
                throw new ProcessStoppedError();
            }
            disk.countOperation();
            markerSlots[index] = value;
        }

        @Override
        public boolean outlivesProcess() {
            return !isContainer;
        }
    }
}
