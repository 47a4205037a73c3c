package io.stitchgraph.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A token bucket that limits the load of hedges and retries to a twentieth of the calls, plus a burst. Without it, a
 * slow cluster would get every call several times. Thread-safe.
 */
final class RetryBudget {
    private static final int CALLS_PER_TOKEN = 20;
    private static final int MAX_TOKENS = 256;

    /** In calls. */
    private final AtomicInteger balance = new AtomicInteger(MAX_TOKENS * CALLS_PER_TOKEN);

    void recordCall() {
        deposit(1);
    }

    void addToken() {
        deposit(CALLS_PER_TOKEN);
    }

    boolean hasToken() {
        return balance.get() >= CALLS_PER_TOKEN;
    }

    boolean tryTakeToken() {
        return balance.getAndUpdate(value -> value >= CALLS_PER_TOKEN ? value - CALLS_PER_TOKEN : value)
                >= CALLS_PER_TOKEN;
    }

    private void deposit(int amount) {
        if (balance.get() < MAX_TOKENS * CALLS_PER_TOKEN) {
            balance.addAndGet(amount);
        }
    }
}
