package io.stitchgraph.workload.search;

import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.check.WrongAnswerException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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

/** Uniform samples of the searches that found a ban and of those that did not, for a {@link ReferenceSearch}. Thread-safe. */
public final class SearchSample {
    private static final int RESERVOIR_SIZE = 1000;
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

    private final Reservoir positives = new Reservoir();
    private final Reservoir negatives = new Reservoir();

    public void offerAnswer(SearchAnswer answer) {
        (answer.isFound() ? positives : negatives).offerAnswer(answer);
    }

    /** Verifies as many answers of both kinds as VERIFICATION_TIMEOUT allows, and returns their count. */
    public long verifyAnswers(StitchgraphClient client, SearchLimits limits, Consumer<String> wrongAnswerListener)
            throws InterruptedException, ExecutionException {
        List<Callable<Boolean>> tasks = IntStream.range(0, RESERVOIR_SIZE)
                .boxed()
                .flatMap(index -> Stream.of(positives.answers.get(index), negatives.answers.get(index)))
                .filter(Objects::nonNull)
                .<Callable<Boolean>>map(answer -> () -> {
                    try {
                        new ReferenceSearch(client, limits, answer).verifyAnswer();
                    } catch (WrongAnswerException e) {
                        wrongAnswerListener.accept(String.valueOf(e.getMessage()));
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
