package io.stitchgraph.tools;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.server.platform.PinnedThreadFactory;
import io.stitchgraph.workload.load.Benchmark;
import io.stitchgraph.workload.load.BenchmarkSettings;
import io.stitchgraph.workload.load.ClusterAccess;
import io.stitchgraph.workload.load.LoadThreads;
import io.stitchgraph.workload.load.ServerResources;
import io.stitchgraph.workload.report.BenchmarkReport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The bench command. */
@Command(
        name = "bench",
        sortOptions = false,
        abbreviateSynopsis = true,
        modelTransformer = BenchCommand.OptionalUrl.class,
        description = {
            "Measure a cluster under mixed load, and check every answer.",
            "It writes a synthetic graph: use a test cluster."
        })
public final class BenchCommand implements Callable<Integer> {
    /** Lets --cluster take the place of --url. */
    static final class OptionalUrl implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec commandSpec) {
            OptionSpec url = commandSpec.findOption("--url");
            return commandSpec
                    .remove(url)
                    .addOption(url.toBuilder().required(false).build());
        }
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--cluster",
            paramLabel = "PATH",
            description = "Instead of --url: a local cluster's directory or cluster.json. The report then has the"
                    + " servers' CPU time, memory and disk.")
    private @Nullable Path clusterPath;

    @Option(names = "--discover", description = "Send load to every server that the status of --url lists.")
    private boolean discoversServers;

    @Option(
            names = "--pin-threads",
            description = "Give each event loop one of this process's processors to poll on, and the other threads the"
                    + " rest. Use it under taskset, on processors that nothing else uses. Needs Linux.")
    private boolean pinsThreads;

    @Mixin
    private LoadOptions loadOptions;

    @Mixin
    private GraphOptions graphOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!graphOptions.hasNamespace()
                && (graphOptions.getPosition() > 0 || graphOptions.getSlice().count() > 1)) {
            throw new ParameterException(spec.commandLine(), "--position and --slice need --namespace");
        }
        String newNamespace =
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        BenchmarkSettings settings = loadOptions.createSettings(
                graphOptions.createParameters(newNamespace), graphOptions.getSlice(), graphOptions.getPosition());
        LocalServers localServers = clusterPath == null ? null : new LocalServers(clusterPath);
        List<URI> urls = localServers == null ? connection.getUrls() : localServers.readUrls();
        if (urls.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--url or --cluster must name at least one server");
        }
        ClientOptions clientOptions = connection.createClientOptions(urls);
        List<URI> loadUrls =
                discoversServers ? discoverUrls(clientOptions, urls.getFirst().getScheme()) : urls;
        var access = new ClusterAccess(
                loadUrls, connection.readTokenFor(loadUrls), connection.getCaFile(), connection.allowsClearTextToken());
        BenchmarkReport report = Benchmark.run(
                settings,
                access,
                localServers == null ? ServerResources.UNKNOWN : localServers,
                spec.commandLine().getErr()::println,
                pinsThreads
                        ? new LoadThreads(new PinnedThreadFactory("load", settings.threadCount()), true)
                        : LoadThreads.createSleeping());
        reportOptions.publishReport(report, spec.commandLine().getOut());
        return 0;
    }

    /** The token goes to every URL, so each must have the scheme that the user chose. */
    private static List<URI> discoverUrls(ClientOptions options, String scheme) throws IOException {
        try (StitchgraphClient client = new StitchgraphClient(options)) {
            List<URI> urls = client.getStatus().servers().stream()
                    .map(server -> ClientOptions.normalizeUrl(URI.create(server.url())))
                    .toList();
            if (urls.isEmpty() || !urls.stream().allMatch(url -> url.getScheme().equals(scheme))) {
                throw new IOException(
                        "the status must list servers with %s URLs, but lists %s".formatted(scheme, urls));
            }
            return urls;
        }
    }
}
