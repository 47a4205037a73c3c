package io.stitchgraph.checker;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "record", description = "Record a history on a running, empty cluster whose faults come from outside.")
final class RecordCommand implements Callable<Integer> {
    @Option(
            names = "--url",
            required = true,
            paramLabel = "URL",
            description = "Any server. Its status names the others.")
    private URI url;

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "New file for the history.")
    private Path historyFile;

    @Option(names = "--ca-file", paramLabel = "FILE", description = "PEM file with the cluster's CA certificate.")
    private @Nullable Path caFile;

    @Option(names = "--token-file", paramLabel = "FILE", description = "File with the write token.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--duration-seconds",
            paramLabel = "N",
            description = "Duration of the load. All faults must be repaired by then. Default: ${DEFAULT-VALUE}.")
    private long durationSeconds = 600;

    @Option(names = "--stop-file", paramLabel = "FILE", description = "End the load early once this file exists.")
    private @Nullable Path stopFile;

    @Option(
            names = "--fault-directory",
            paramLabel = "DIR",
            description = "Probe the cluster during and after each fault that DIR/fault.json announces.")
    private @Nullable Path faultDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the requests. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Mixin
    private LoadOptions load;

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        String token = tokenFile == null ? null : Files.readString(tokenFile).strip();
        try (var history = new HistoryFile(historyFile);
                var client = new RecordingClient(history, url, caFile, token, load.isBesideBench)) {
            var intensity = load.applyTo(Workload.Intensity.FULL);
            new Recorder(history, client, seed).recordHistory(intensity, runner -> {
                System.out.println("The load is running; inject faults now.");
                long endMicros = history.getTimeMicros() + TimeUnit.SECONDS.toMicros(durationSeconds);
                while (history.getTimeMicros() < endMicros && (stopFile == null || !Files.exists(stopFile))) {
                    if (faultDirectory != null) {
                        new FaultDirectory(faultDirectory).runAnnouncedFault(runner);
                    }
                    Thread.sleep(200);
                }
            });
        }
        System.out.println("Recorded " + historyFile);
        return 0;
    }
}
