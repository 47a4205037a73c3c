package io.stitchgraph.tools;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Finds the capacity of a local cluster, and then measures its goodput during spikes and its recovery after them. The
 * load is open-loop, and a check is in time if it is answered within the timeout of its scheduled start. It uses only
 * the client's public API, so it also runs with the jars of an earlier release. See docs/overload.md.
 */
@Command(name = "bin/benchmark-overload", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class SpikeBenchmark implements Callable<Integer> {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int INTERVALS_PER_SECOND = 10;
    private static final int MAX_INTERVAL_COUNT = 36_000;
    private static final int RAMP_SECONDS = 3;
    private static final double RAMP_FACTOR = 1.15;
    private static final int WARM_UP_CONCURRENCY = 2048;
    private static final double NORMAL_LOAD = 0.5;

    /** Enough for the devices of 3 million accounts. */
    private static final int BAN_COUNT = 250_000;

    private static final int BANS_PER_REQUEST = 5_000;

    /** Service is normal in an interval in which this share of the checks is in time. */
    private static final double NORMAL_SHARE = 0.95;

    private enum Count {
        SCHEDULED,
        IN_TIME,
        PAYMENTS_IN_TIME,
        LATE,
        TIMEOUTS,
        ATTEMPTS,
        REFUSALS
    }

    /** The future has the size of the card's component. */
    public interface PaymentSender {
        CompletableFuture<Long> sendPayment(AsyncStitchgraph view, List<Edge> edges, String card);
    }

    /** The future of sender tells whether the answer is right. */
    private record Check(boolean isPayment, Supplier<CompletableFuture<Boolean>> sender) {}

    private record Step(int firstInterval, int seconds) {}

    @Parameters(hidden = true)
    private Path directory = Path.of("");

    @Option(names = "--multiples", split = ",", description = "The spikes' rates, in multiples of the capacity.")
    private double[] multiples = {3, 10};

    @Option(names = "--timeout-millis", description = "The timeout of each attempt.")
    private int timeoutMillis = 100;

    @Option(names = "--retries", description = "How often a caller repeats a failed check, at once.")
    private int retryCount = 3;

    @Option(names = "--seconds", description = "The duration of each spike, and of the normal load after it.")
    private int spikeSeconds = 10;

    @Option(names = "--warmup-seconds", description = "The duration of the closed loop before the first step.")
    private int warmUpSeconds = 60;

    @Option(names = "--clients", description = "Clients, each with its own connections and generator thread.")
    private int clientCount = 8;

    @Option(names = "--read-share", description = "The share of the checks that are fresh reads and not payments.")
    private double readShare = 0.25;

    @Option(names = "--http", description = "Use HTTP/1.1 instead of the stream.")
    private boolean isHttpOnly;

    @Option(
            names = "--nearest-ban",
            description = "Ban a quarter of the devices, and let each payment search the nearest ban.")
    private boolean searchesBans;

    private PaymentSender paymentSender = (view, edges, card) -> view.writeEdges(edges, List.of(card))
            .thenApply(result -> result.components().getFirst().size());

    private final long originNanos = System.nanoTime();
    /** All threads count in the same interval, so one atomic number would limit their rate. */
    private final LongAdder[] counts = Stream.generate(LongAdder::new)
            .limit((long) MAX_INTERVAL_COUNT * Count.values().length)
            .toArray(LongAdder[]::new);

    private final AtomicLong wrongAnswerCount = new AtomicLong();
    private final AtomicLong storedAccountCount = new AtomicLong();
    private final List<AsyncStitchgraph> views = new ArrayList<>();
    private volatile double checkRate;
    private volatile int activeRetryCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SpikeBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ReflectiveOperationException {
        startClients();
        int warmInterval = getInterval(System.nanoTime()) - (RAMP_SECONDS + 1) * INTERVALS_PER_SECOND;
        double closedLoopRate = Math.max(100, getRate(new Step(warmInterval, RAMP_SECONDS), Count.IN_TIME));
        double capacity = findCapacity(closedLoopRate);
        activeRetryCount = retryCount;
        List<String> results = new ArrayList<>(List.of("capacity_per_second %.0f".formatted(capacity)));
        // Without refusals as its signal, a cluster can need long to work off the last step of the ramp.
        runStep(0, RAMP_SECONDS);
        Step normal = runStep(NORMAL_LOAD * capacity, spikeSeconds);
        for (double multiple : multiples) {
            Step spike = runStep(multiple * capacity, spikeSeconds);
            Step recovery = runStep(NORMAL_LOAD * capacity, spikeSeconds);
            results.add(
                    "x%s goodput_percent %.0f payment_goodput_percent %.0f attempts_per_check %.1f recovery_seconds %.1f"
                            .formatted(
                                    multiple,
                                    100 * getRate(spike, Count.IN_TIME) / capacity,
                                    100 * getRate(spike, Count.PAYMENTS_IN_TIME) / (capacity * (1 - readShare)),
                                    getRate(spike, Count.ATTEMPTS) / getRate(spike, Count.SCHEDULED),
                                    findRecoverySeconds(recovery)));
            printSeries("spike", spike, capacity);
            printSeries("recovery", recovery, capacity);
        }
        results.add("refusals_per_second_at_half_capacity %.1f".formatted(getRate(normal, Count.REFUSALS)));
        results.add("wrong_answers " + wrongAnswerCount);
        results.forEach(System.out::println);
        return wrongAnswerCount.get() == 0 ? 0 : 1;
    }

    private void startClients() throws IOException, InterruptedException, ReflectiveOperationException {
        var options = new ClientOptions(LocalCluster.open(directory).getUrls())
                .setIoThreadCount(1)
                .setHttpOnly(isHttpOnly);
        var clients = new ArrayList<StitchgraphClient>();
        for (int index = 0; index < clientCount; index++) {
            var client = new StitchgraphClient(options);
            client.warmUp();
            clients.add(client);
            views.add(client.withTimeout(Duration.ofMillis(timeoutMillis)).async());
        }
        if (searchesBans) {
            paymentSender = Class.forName("io.stitchgraph.tools.SearchingPayments")
                    .asSubclass(PaymentSender.class)
                    .getConstructor()
                    .newInstance();
            banDevices(clients.getFirst().withTimeout(Duration.ofMinutes(1)).async());
        }
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmUpSeconds);
        for (StitchgraphClient client : clients) {
            for (int index = 0; index < WARM_UP_CONCURRENCY / clientCount; index++) {
                repeatChecks(client.async(), endNanos);
            }
        }
        TimeUnit.SECONDS.sleep(warmUpSeconds + 1);
        views.forEach(view -> Thread.ofPlatform().daemon().start(() -> generateLoad(view)));
    }

    private static void banDevices(AsyncStitchgraph view) {
        for (int firstIndex = 0; firstIndex < BAN_COUNT; firstIndex += BANS_PER_REQUEST) {
            List<String> keys = IntStream.range(firstIndex, firstIndex + BANS_PER_REQUEST)
                    .mapToObj(index -> "device:" + 4 * index)
                    .toList();
            view.writeBans(keys, true).join();
        }
    }

    private void repeatChecks(AsyncStitchgraph view, long endNanos) {
        if (System.nanoTime() - endNanos < 0) {
            createCheck(view).sender().get().whenCompleteAsync((_, failure) -> {
                addCount(System.nanoTime(), failure == null ? Count.IN_TIME : Count.REFUSALS);
                repeatChecks(view, endNanos);
            });
        }
    }

    /** Returns the highest goodput of a ramp without retries, which ends after three steps that miss a tenth of their checks. */
    private double findCapacity(double closedLoopRate) throws InterruptedException {
        double rate = 0.6 * closedLoopRate;
        double minLastRate = 2 * rate;
        double capacity = 0;
        for (int overloadedCount = 0; overloadedCount < 3 || rate < minLastRate; rate *= RAMP_FACTOR) {
            Step step = runStep(rate, RAMP_SECONDS);
            TimeUnit.MILLISECONDS.sleep(timeoutMillis);
            double goodput = getRate(step, Count.IN_TIME);
            System.err.printf(
                    "ramp: offered=%.0f/s in_time=%.0f/s refusals=%.0f/s%n",
                    rate, goodput, getRate(step, Count.REFUSALS));
            capacity = Math.max(capacity, goodput);
            overloadedCount = goodput < 0.9 * rate ? overloadedCount + 1 : 0;
        }
        return capacity;
    }

    private Step runStep(double rate, int seconds) throws InterruptedException {
        int firstInterval = getInterval(System.nanoTime()) + 1;
        sleepUntil(firstInterval);
        checkRate = rate;
        sleepUntil(firstInterval + seconds * INTERVALS_PER_SECOND);
        return new Step(firstInterval, seconds);
    }

    private void sleepUntil(int interval) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(originNanos + interval * INTERVAL_NANOS - System.nanoTime());
    }

    /** A check that this thread cannot start within its timeout counts as missed, so that no backlog extends a spike. */
    private void generateLoad(AsyncStitchgraph view) {
        long dueNanos = System.nanoTime();
        while (true) {
            double rate = checkRate / clientCount;
            if (rate == 0) {
                LockSupport.parkNanos(INTERVAL_NANOS / 10);
                dueNanos = System.nanoTime();
                continue;
            }
            dueNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
            long waitNanos = dueNanos - System.nanoTime();
            if (waitNanos > 0) {
                LockSupport.parkNanos(waitNanos);
            }
            addCount(dueNanos, Count.SCHEDULED);
            if (-waitNanos < TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
                sendCheck(createCheck(view), dueNanos, activeRetryCount);
            }
        }
    }

    /** Half of the payments repeat an earlier one. */
    private Check createCheck(AsyncStitchgraph view) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long oldAccount = random.nextLong(storedAccountCount.get() + 1);
        if (random.nextDouble() < readShare) {
            return new Check(
                    false,
                    () -> view.readComponent("card:" + oldAccount, ReadMode.FRESH)
                            .thenApply(result -> isValidSize(result.component().size())));
        }
        boolean isNew = random.nextBoolean();
        // Numbers follow the successes, so that a repeat names a stored account also while most payments fail.
        long account = isNew ? storedAccountCount.get() + random.nextInt(1000) : oldAccount;
        String card = "card:" + account;
        List<Edge> edges =
                List.of(new Edge("account:" + account, card), new Edge("account:" + account, "device:" + account / 3));
        return new Check(
                true,
                () -> paymentSender.sendPayment(view, edges, card).thenApply(size -> {
                    storedAccountCount.addAndGet(isNew ? 1 : 0);
                    return size >= 3 && isValidSize(size);
                }));
    }

    /** A component has one device and up to three accounts with their cards. */
    private static boolean isValidSize(long size) {
        return size == 0 || size == 3 || size == 5 || size == 7;
    }

    private void sendCheck(Check check, long dueNanos, int remainingRetryCount) {
        addCount(dueNanos, Count.ATTEMPTS);
        check.sender().get().whenComplete((isRight, failure) -> {
            if (failure == null) {
                wrongAnswerCount.addAndGet(isRight ? 0 : 1);
                if (System.nanoTime() - dueNanos <= TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
                    addCount(dueNanos, Count.IN_TIME);
                    if (check.isPayment()) {
                        addCount(dueNanos, Count.PAYMENTS_IN_TIME);
                    }
                } else {
                    addCount(dueNanos, Count.LATE);
                }
                return;
            }
            addCount(dueNanos, isRefusal(failure) ? Count.REFUSALS : Count.TIMEOUTS);
            if (remainingRetryCount > 0) {
                sendCheck(check, dueNanos, remainingRetryCount - 1);
            }
        });
    }

    private static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof CompletionException
                ? isRefusal(failure.getCause())
                : failure instanceof StitchgraphException known && known.getCode() == ErrorCode.RESOURCE_EXHAUSTED;
    }

    /** Returns the start of the first second of normal service, or the step's duration. */
    private double findRecoverySeconds(Step step) {
        int normalCount = 0;
        for (int offset = 0; offset < step.seconds() * INTERVALS_PER_SECOND; offset++) {
            int interval = step.firstInterval() + offset;
            boolean isNormal = getCount(interval, Count.IN_TIME) >= NORMAL_SHARE * getCount(interval, Count.SCHEDULED);
            normalCount = isNormal ? normalCount + 1 : 0;
            if (normalCount == INTERVALS_PER_SECOND) {
                return (offset + 1.0 - normalCount) / INTERVALS_PER_SECOND;
            }
        }
        return step.seconds();
    }

    private void printSeries(String name, Step step, double capacity) {
        var line = new StringBuilder(name + ", goodput in percent of the capacity by second:");
        for (int second = 0; second < step.seconds(); second++) {
            var part = new Step(step.firstInterval() + second * INTERVALS_PER_SECOND, 1);
            line.append(" %.0f".formatted(100 * getRate(part, Count.IN_TIME) / capacity));
        }
        System.err.printf(
                "%s; late=%.0f/s timeouts=%.0f/s%n", line, getRate(step, Count.LATE), getRate(step, Count.TIMEOUTS));
    }

    private double getRate(Step step, Count count) {
        long sum = 0;
        for (int offset = 0; offset < step.seconds() * INTERVALS_PER_SECOND; offset++) {
            sum += getCount(step.firstInterval() + offset, count);
        }
        return (double) sum / step.seconds();
    }

    private int getInterval(long nanos) {
        return (int) ((nanos - originNanos) / INTERVAL_NANOS);
    }

    private long getCount(int interval, Count count) {
        return counts[count.ordinal() * MAX_INTERVAL_COUNT + interval].sum();
    }

    private void addCount(long dueNanos, Count count) {
        counts[count.ordinal() * MAX_INTERVAL_COUNT + getInterval(dueNanos)].increment();
    }
}
