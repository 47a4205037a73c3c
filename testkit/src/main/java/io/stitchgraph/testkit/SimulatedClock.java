package io.stitchgraph.testkit;

/** A server's monotonic clock: it has an arbitrary origin, may run fast or slow, and may jump forward. */
final class SimulatedClock {
    private final Scheduler scheduler;
    private long baseTrueNanos;
    private long baseLocalNanos;
    private double rate = 1;

    SimulatedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    long getNanoTime() {
        return baseLocalNanos + (long) ((scheduler.getNanoTime() - baseTrueNanos) * rate);
    }

    void setNanoTime(long localNanos) {
        baseTrueNanos = scheduler.getNanoTime();
        baseLocalNanos = localNanos;
    }

    void setRate(double newRate) {
        setNanoTime(getNanoTime());
        rate = newRate;
    }

    /** Returns the true time that passes before this clock has reached localNanos. */
    long computeDelayNanos(long localNanos) {
        return Math.max(0, (long) ((localNanos - getNanoTime()) / rate) + 2);
    }
}
