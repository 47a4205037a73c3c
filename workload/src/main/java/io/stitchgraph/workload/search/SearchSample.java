package io.stitchgraph.workload.search;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.workload.check.WrongAnswerException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Uniform samples of the searches for a {@link ReferenceSearch}: with and without a path, each in large and in small components.
 * Thread-safe.
 */
public final class SearchSample {
    private static final int RESERVOIR_SIZE = 1000;
    private static final int MIN_LARGE_SIZE = 1 << 16;
    private static final int THREAD_COUNT = 32;
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(10);

    private static final class Reservoir {
        final AtomicLong offeredCount = new AtomicLong();
        final AtomicReferenceArray<SearchAnswer> answers = new AtomicReferenceArray<>(RESERVOIR_SIZE);

        void offerAnswer(SearchAnswer answer) {
            long count = offeredCount.incrementAndGet();
            long index = count <= RESERVOIR_SIZE
                    ? count - 1
                    : ThreadLocalRandom.current().nextLong(count);
            if (index < RESERVOIR_SIZE) {
                answers.set((int) index, answer);
            }
        }
    }

    private final Reservoir largeNegatives = new Reservoir();
    private final Reservoir largePositives = new Reservoir();
    private final Reservoir smallNegatives = new Reservoir();
    private final Reservoir smallPositives = new Reservoir();

    /** component is that of the start. If it has no ban, {@link SearchAnswer#checkConsistency} has proved the answer. */
    public void offerAnswer(SearchAnswer answer, Component component) {
        if (component.bannedCount() == 0) {
            return;
        }
        if (component.size() >= MIN_LARGE_SIZE) {
            (answer.isFound() ? largePositives : largeNegatives).offerAnswer(answer);
        } else {
            (answer.isFound() ? smallPositives : smallNegatives).offerAnswer(answer);
        }
    }

    /** Verifies as many answers of each kind as VERIFICATION_TIMEOUT allows, and returns their count. */
    public long verifyAnswers(StitchgraphClient client, SearchLimits limits, Consumer<String> wrongAnswerListener)
            throws InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + VERIFICATION_TIMEOUT.toNanos();
        List<Callable<Boolean>> tasks = IntStream.range(0, RESERVOIR_SIZE)
                .boxed()
                .flatMap(index -> Stream.of(largeNegatives, largePositives, smallNegatives, smallPositives)
                        .map(reservoir -> reservoir.answers.get(index)))
                .filter(Objects::nonNull)
                .<Callable<Boolean>>map(answer -> () -> {
                    try {
                        new ReferenceSearch(client, limits, answer, deadlineNanos).verifyAnswer();
                    } catch (CancellationException _) {
                        return false;
                    } catch (WrongAnswerException e) {
                        wrongAnswerListener.accept(String.valueOf(e.getMessage()));
                    } catch (StitchgraphException e) {
                        if (e.getCode() != ErrorCode.VERSION_EXPIRED) {
                            throw e;
                        }
                        return false; // A retention has deleted the answer's version.
                    }
                    return true;
                })
                .toList();
        long verifiedCount = 0;
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (Future<Boolean> result :
                    executor.invokeAll(tasks, VERIFICATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                verifiedCount += !result.isCancelled() && result.get() ? 1 : 0;
            }
        }
        return verifiedCount;
    }
}
