package io.stitchgraph.workload.load;

import io.stitchgraph.workload.load.Stage.Phase;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;

/** The scheduled send times of one kind of request. Owned by one worker. */
interface Arrivals {
    /** Returns the scheduled time of the next request, which may be in the past, or {@link Stage#NEVER}. */
    long getDueNanos(long nowNanos);

    /** Consumes the next request. */
    void advance();

    /** An open loop: a Poisson process that does not depend on the responses. Its backlog takes no memory. */
    final class Poisson implements Arrivals {
        private final List<Phase> phases;
        private final ToDoubleFunction<Phase> requestRate;
        private int phaseIndex;
        private long dueNanos;

        Poisson(List<Phase> phases, ToDoubleFunction<Phase> requestRate) {
            this.phases = phases;
            this.requestRate = requestRate;
            advance();
        }

        @Override
        public long getDueNanos(long nowNanos) {
            // The backlog of a warm-up phase is dropped, so that it does not delay the measured requests.
            while (phaseIndex < phases.size()
                    && !phases.get(phaseIndex).isMeasured()
                    && nowNanos >= phases.get(phaseIndex).endNanos()) {
                dueNanos = phases.get(phaseIndex++).endNanos();
                advance();
            }
            return dueNanos;
        }

        @Override
        public void advance() {
            for (; phaseIndex < phases.size(); phaseIndex++) {
                Phase phase = phases.get(phaseIndex);
                double intervalNanos =
                        ThreadLocalRandom.current().nextExponential() * 1e9 / requestRate.applyAsDouble(phase);
                if (intervalNanos < (double) (phase.endNanos() - dueNanos)) {
                    dueNanos += (long) intervalNanos;
                    return;
                }
                dueNanos = phase.endNanos();
            }
            dueNanos = Stage.NEVER;
        }
    }

    /** A closed loop: a request is due whenever isReady holds, until endNanos. */
    record Conditional(long endNanos, BooleanSupplier isReady, Runnable onAdvance) implements Arrivals {
        @Override
        public long getDueNanos(long nowNanos) {
            return nowNanos < endNanos && isReady.getAsBoolean() ? nowNanos : Stage.NEVER;
        }

        @Override
        public void advance() {
            onAdvance.run();
        }
    }
}
