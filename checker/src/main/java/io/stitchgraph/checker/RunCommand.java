package io.stitchgraph.checker;

import io.stitchgraph.checker.FaultInjector.FaultType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Start a local cluster, record a history with faults, and check it.")
final class RunCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "New directory for the cluster and the history. Default: a temporary one, deleted if the check passes.")
    private @Nullable Path directory;

    @Option(names = "--short", description = "Use a light load and four faults.")
    private boolean isShort;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "The faults in order: ${COMPLETION-CANDIDATES}. Default: all but the last three, shuffled.")
    private @Nullable List<FaultType> faultTypes;

    @Option(names = "--rounds", paramLabel = "N", description = "Repetitions of the faults. Default: ${DEFAULT-VALUE}.")
    private int roundCount = 1;

    @Option(names = "--servers", paramLabel = "N", description = "3 or more. Default: ${DEFAULT-VALUE}.")
    private int serverCount = 5;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Use ports from P to below P + 4N. Default: ${DEFAULT-VALUE}.")
    private int basePort = 25_900;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the faults and the requests. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            defaultValue = "${sys:stitchgraph.launcher:-stitchgraph}",
            description = "The bin/stitchgraph to test. Default: this checkout's.")
    private Path launcher;

    @Option(
            names = "--next-launcher",
            paramLabel = "FILE",
            description = "The bin/stitchgraph of the next release, for the three faults of a rolling upgrade.")
    private @Nullable Path nextLauncher;

    @Option(
            names = "--server-cores",
            paramLabel = "LIST",
            description =
                    "Run the servers on these cores, such as 4-31, so that they cannot starve a checker on the others.")
    private @Nullable String serverCores;

    @Option(
            names = "--constrained",
            description = "Give the servers the smallest heap, 512 file descriptors, six shards each and relays.")
    private boolean isConstrained;

    @Mixin
    private LoadOptions load;

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        if (serverCount < 3) {
            throw new IllegalArgumentException("--servers=" + serverCount + " must be 3 or more");
        }
        if (nextLauncher == null && !Collections.disjoint(createSchedule(), FaultInjector.UPGRADE_STEPS)) {
            throw new IllegalArgumentException("the faults " + FaultInjector.UPGRADE_STEPS + " need --next-launcher");
        }
        Path outputDirectory =
                directory == null ? Files.createTempDirectory("stitchgraph-history") : Files.createDirectory(directory);
        Path historyFile = outputDirectory.resolve("history.jsonl.gz");
        System.out.println("Recording " + historyFile + " with seed " + seed);
        var cluster = new LocalCluster(launcher, serverCores, isConstrained, outputDirectory.resolve("cluster"));
        if (isConstrained) {
            cluster.buildLauncher();
            ConstrainedServers.writeConfigs(outputDirectory.resolve("cluster"), serverCount, basePort, seed);
        }
        try (cluster;
                var history = new HistoryFile(historyFile)) {
            cluster.runCommand("start", "--servers", serverCount, "--base-port", basePort);
            try (var client = new RecordingClient(history, cluster.getUrl(0), null, null, load.isBesideBench)) {
                var intensity = isShort ? Workload.Intensity.SHORT : Workload.Intensity.FULL;
                new Recorder(history, client, seed)
                        .setStartsWithRetention(isConstrained)
                        .recordHistory(load.applyTo(intensity), runner -> {
                            var injector = new FaultInjector(
                                    cluster,
                                    outputDirectory.resolve("older-disk"),
                                    runner,
                                    seed,
                                    launcher,
                                    Objects.requireNonNullElse(nextLauncher, launcher));
                            for (FaultType type : createSchedule()) {
                                injector.injectFault(type);
                            }
                        });
            }
        }
        int exitCode = CheckHistoryCommand.printReport(HistoryChecker.checkHistory(historyFile, List.of()));
        if (exitCode == 0 && directory == null) {
            cluster.runCommand("stop", "--delete");
            LocalCluster.deleteDirectory(outputDirectory);
        }
        return exitCode;
    }

    private List<FaultType> createSchedule() {
        var random = new SplittableRandom(seed);
        var schedule = new ArrayList<FaultType>();
        for (int round = 0; round < roundCount; round++) {
            var allTypes = new ArrayList<>(List.of(FaultType.values()));
            allTypes.removeAll(FaultInjector.UPGRADE_STEPS);
            Collections.shuffle(allTypes, random);
            schedule.addAll(Objects.requireNonNullElse(faultTypes, isShort ? FaultInjector.SHORT_SCHEDULE : allTypes));
        }
        return schedule;
    }
}
