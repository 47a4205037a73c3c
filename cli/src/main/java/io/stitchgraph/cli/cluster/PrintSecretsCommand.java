package io.stitchgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.cli.cluster.ClusterDirectory.SharedConfig;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.server.JsonFiles;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster print-secrets} command. Its names and paths are those of the Helm chart in deploy/helm. */
@Command(
        name = "print-secrets",
        description = {
            "Print the Kubernetes Secrets that the Helm chart needs, for 'kubectl apply --server-side -f -'.",
            "Each host of the directory must be " + PrintSecretsCommand.HOST_SYNTAX + ". The output has private keys."
        })
final class PrintSecretsCommand implements Callable<Integer> {
    static final String HOST_SYNTAX = "RELEASE-ORDINAL.RELEASE-peers.NAMESPACE.svc";
    private static final Pattern POD_URL = Pattern.compile(
            "https://(?<pod>(?<release>[a-z0-9-]+)-(?:0|[1-9]\\d*))\\.\\k<release>-peers\\.(?<namespace>[a-z0-9-]+)\\.svc(?:\\.[a-z0-9.-]+)?:"
                    + Host.DEFAULT_PORT);
    private static final String VOLUME_PATH = "/var/lib/stitchgraph";
    private static final int MAX_SECRET_BYTES = 1 << 20;

    private record Release(String name, String namespace) {}

    private record Pod(String name, Release release) {}

    /** Jackson writes the values of data in Base64. */
    record Secret(String apiVersion, String kind, Metadata metadata, Map<String, byte[]> data) {}

    record Metadata(String name, String namespace) {}

    record SecretList(String apiVersion, String kind, List<Secret> items) {}

    @Spec
    CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path path;

    @Override
    public Integer call() throws IOException {
        var directory = new ClusterDirectory(path);
        var deployment = new Deployment(directory);
        List<ServerConfig> configs = directory.readConfigs();
        Release release = parsePod(configs.getFirst()).release();
        Map<String, byte[]> serverFiles = new TreeMap<>();
        for (ServerConfig config : configs) {
            Pod pod = parsePod(config);
            if (!pod.release().equals(release)) {
                throw new IllegalArgumentException("server %d has url=%s, which is not of release=%s in namespace=%s"
                        .formatted(config.server().id(), config.server().url(), release.name(), release.namespace()));
            }
            addServerFiles(
                    pod.name(),
                    config,
                    directory.getServerDirectory(config.server().id()),
                    serverFiles);
        }
        long byteCount = serverFiles.values().stream()
                .mapToLong(content -> content.length)
                .sum();
        if (byteCount > MAX_SECRET_BYTES) {
            throw new IllegalArgumentException("the files of %d servers have %d bytes, and a Secret holds at most %d"
                    .formatted(configs.size(), byteCount, MAX_SECRET_BYTES));
        }
        Map<String, byte[]> adminFiles = new TreeMap<>(Map.of(
                "url", configs.getFirst().server().url().getBytes(UTF_8),
                "ca.pem", Files.readAllBytes(deployment.getCaFile()),
                "admin.token", Files.readAllBytes(deployment.getTokenFile(Role.ADMIN))));
        PrintWriter output = spec.commandLine().getOut();
        output.print(JsonFiles.formatJson(new SecretList(
                "v1",
                "List",
                List.of(createSecret(release, "servers", serverFiles), createSecret(release, "admin", adminFiles)))));
        output.flush();
        return 0;
    }

    private static Pod parsePod(ServerConfig config) {
        Matcher matcher = POD_URL.matcher(config.server().url());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("server %d has url=%s, but the chart needs the host %s with port %d"
                    .formatted(config.server().id(), config.server().url(), HOST_SYNTAX, Host.DEFAULT_PORT));
        }
        return new Pod(matcher.group("pod"), new Release(matcher.group("release"), matcher.group("namespace")));
    }

    /** The founding file stays out: a Secret would offer it again to every pod that has lost its volume. */
    private static void addServerFiles(
            String podName, ServerConfig config, Path serverDirectory, Map<String, byte[]> files) throws IOException {
        ServerConfig.Security source = config.security();
        if (source == null) {
            throw new IllegalArgumentException("server " + config.server().id() + " has no security section");
        }
        var security = new ServerConfig.Security(
                podName + ".ca.pem",
                podName + ".peer.pem",
                podName + ".peer.key",
                podName + ".http.pem",
                podName + ".http.key",
                source.tokenHashes());
        Map<String, String> sourceNames = Map.of(
                security.caFile(), source.caFile(),
                security.peerCertificateFile(), source.peerCertificateFile(),
                security.peerKeyFile(), source.peerKeyFile(),
                security.httpCertificateFile(), source.httpCertificateFile(),
                security.httpKeyFile(), source.httpKeyFile());
        for (Map.Entry<String, String> name : sourceNames.entrySet()) {
            files.put(name.getKey(), Files.readAllBytes(serverDirectory.resolve(name.getValue())));
        }
        ServerConfig podConfig = new SharedConfig(
                        config.clusterId(), config.settings(), config.placeholderIds(), security)
                .configureServer(
                        config.server(),
                        config.httpBindAddress(),
                        config.peerBindAddress(),
                        VOLUME_PATH + "/server-" + config.server().id());
        files.put(podName + ".json", JsonFiles.formatJson(podConfig).getBytes(UTF_8));
    }

    private static Secret createSecret(Release release, String suffix, Map<String, byte[]> files) {
        return new Secret("v1", "Secret", new Metadata(release.name() + "-" + suffix, release.namespace()), files);
    }
}
