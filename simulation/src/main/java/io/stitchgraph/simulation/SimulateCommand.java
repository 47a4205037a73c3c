package io.stitchgraph.simulation;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The entry point of bin/simulate. */
@Command(name = "simulate", description = "Runs the whole-cluster simulation. Exits with 1 if any seed fails.")
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

    private final ConcurrentSkipListSet<Long> failedSeeds = new ConcurrentSkipListSet<>();
    private final Map<String, Coverage> coverage = new ConcurrentSkipListMap<>();

    private final AtomicLong traceHash = new AtomicLong();

    @Spec
    private CommandSpec spec;

    @Option(names = "--seeds", required = true, paramLabel = "A[..B]", description = "One seed, or A to B inclusive.")
    private String seeds;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds that run at once. Default: one per core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--verbose", description = "Log faults, elections and calls in virtual time, one seed at a time.")
    private boolean isVerbose;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // picocli reads it.
    private boolean isHelpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        Matcher range = SEED_RANGE.matcher(seeds);
        if (!range.matches()) {
            throw new ParameterException(spec.commandLine(), "--seeds must be A or A..B, but is " + seeds);
        }
        long firstSeed = Long.parseLong(range.group(1));
        long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
        if (lastSeed < firstSeed || threadCount < 1) {
            throw new ParameterException(spec.commandLine(), "--seeds needs A <= B, and --threads at least 1");
        }
        if (isVerbose) {
            System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
            System.setProperty("org.slf4j.simpleLogger.log.io.stitchgraph", "debug");
        }
        long startNanos = System.nanoTime();
        runSeeds(firstSeed, lastSeed, isVerbose ? 1 : threadCount);

        PrintWriter output = spec.commandLine().getOut();
        output.printf("%-32s %14s %8s%n", "counter (passing seeds)", "total", "seeds");
        coverage.forEach((name, counts) -> output.printf("%-32s %14d %8d%n", name, counts.total(), counts.seedCount()));
        output.printf("hash of all frames: %016x%n", traceHash.get());
        long seedCount = lastSeed - firstSeed + 1;
        output.printf(
                "%d of %d seeds passed in %.1f s%s%n",
                seedCount - failedSeeds.size(),
                seedCount,
                (System.nanoTime() - startNanos) / 1e9,
                failedSeeds.isEmpty()
                        ? ""
                        : "; failed: " + failedSeeds.stream().limit(50).toList());
        return failedSeeds.isEmpty() ? 0 : 1;
    }

    private void runSeeds(long firstSeed, long lastSeed, int workerCount)
            throws InterruptedException, ExecutionException {
        var nextSeed = new AtomicLong(firstSeed);
        Runnable worker = () -> {
            for (long seed = nextSeed.getAndIncrement(); seed <= lastSeed; seed = nextSeed.getAndIncrement()) {
                runSeed(seed);
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(workerCount)) {
            List<Callable<Object>> workers = Stream.generate(() -> Executors.callable(worker))
                    .limit(workerCount)
                    .toList();
            for (Future<Object> result : executor.invokeAll(workers)) {
                result.get();
            }
        }
    }

    private void runSeed(long seed) {
        try {
            Simulation.Result result = Simulation.runSeed(seed);
            traceHash.addAndGet(result.traceHash());
            result.counters()
                    .forEach((name, count) ->
                            coverage.merge(name, new Coverage(count, Long.signum(count)), Coverage::add));
        } catch (Simulation.SeedFailedException failure) {
            failedSeeds.add(seed);
            PrintWriter output = spec.commandLine().getOut();
            if (isVerbose) {
                failure.printStackTrace(output);
                output.flush();
            } else {
                output.println(failure.getMessage());
            }
        }
    }

    /** The sum of a counter, and the number of seeds in which it was above zero. */
    private record Coverage(long total, long seedCount) {
        Coverage add(Coverage other) {
            return new Coverage(total + other.total, seedCount + other.seedCount);
        }
    }
}
