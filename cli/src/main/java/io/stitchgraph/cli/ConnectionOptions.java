package io.stitchgraph.cli;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that tell a command how to reach a cluster. Use it as a picocli mixin. */
public final class ConnectionOptions {
    public static final String TOKEN_VARIABLE = "STITCHGRAPH_TOKEN";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:STITCHGRAPH_URL}",
            description = "Base URL of a server. Repeat it, or separate URLs with commas, for failover."
                    + " Default: the variable STITCHGRAPH_URL.")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "File with the bearer token. Default: the token in the variable " + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM file with the cluster's CA certificate. Default: the JDK's trust store.")
    private @Nullable Path caFile;

    @Option(
            names = "--allow-clear-text-token",
            description = "Send the token also to an http URL that is not on loopback.")
    private boolean allowsClearTextToken;

    /** All clients of one command call the same cluster. */
    private ClusterBinding clusterBinding = new ClusterBinding();

    /** Returns the options of a command that calls several clusters, and so names them with options of its own. */
    public static ConnectionOptions create(
            CommandSpec command,
            List<URI> urls,
            @Nullable Path tokenFile,
            @Nullable Path caFile,
            boolean allowsClearTextToken) {
        var options = new ConnectionOptions();
        options.command = command;
        options.urls = urls;
        options.tokenFile = tokenFile;
        options.caFile = caFile;
        options.allowsClearTextToken = allowsClearTextToken;
        return options;
    }

    /** Makes the clients that are created from now on call only the cluster with clusterId. */
    public void bindToCluster(String clusterId) {
        clusterBinding = new ClusterBinding(clusterId);
    }

    /** Returns the server's URL, or nothing if it is malformed, which releases before 0.5.0 accepted. */
    public static Stream<URI> parseAdvertisedUrl(ClusterStatus.Server server) {
        try {
            return Stream.of(ClientOptions.normalizeUrl(URI.create(server.url())));
        } catch (IllegalArgumentException _) {
            return Stream.empty();
        }
    }

    /** Returns the URLs as scheme://host:port. */
    public List<URI> getUrls() {
        if (urls.isEmpty()) {
            throw new ParameterException(command.commandLine(), "Missing required option: '--url=URL'");
        }
        return urls.stream().map(ClientOptions::normalizeUrl).distinct().toList();
    }

    /**
     * Returns all servers' URLs, so that a long command with one --url survives the loss of that server. Behind a proxy
     * or a tunnel, where a given URL is not one that the cluster advertises, it returns only the given URLs.
     */
    public List<URI> discoverUrls(ClientOptions options) {
        try (var client = new StitchgraphClient(options)) {
            List<URI> advertisedUrls = client.getStatus().servers().stream()
                    .flatMap(ConnectionOptions::parseAdvertisedUrl)
                    .toList();
            return advertisedUrls.containsAll(getUrls()) ? advertisedUrls : getUrls();
        }
    }

    public static @Nullable String readEnvironmentToken() {
        String token = System.getenv(TOKEN_VARIABLE);
        return token == null || token.isBlank() ? null : token.strip();
    }

    /** Returns the token from --token-file or else from the environment, or null if there is none. */
    private @Nullable String readToken() {
        if (tokenFile == null) {
            return readEnvironmentToken();
        }
        try {
            return Files.readString(tokenFile).strip();
        } catch (IOException e) {
            throw new IllegalArgumentException("--token-file " + tokenFile + " must be a readable text file", e);
        }
    }

    /** Returns client options with the token and CA file, for the given servers of the same cluster. */
    public ClientOptions createClientOptions(List<URI> serverUrls) {
        return new ClientOptions(serverUrls)
                .setToken(readTokenFor(serverUrls))
                .setClusterBinding(clusterBinding)
                .setCaFile(caFile)
                .setAllowClearTextToken(allowsClearTextToken);
    }

    /** Throws a usage error if the token would go to one of serverUrls in clear text. */
    public @Nullable String readTokenFor(List<URI> serverUrls) {
        String token = readToken();
        for (URI url : serverUrls) {
            if (token != null && !allowsClearTextToken && ClientOptions.isClearText(url)) {
                throw new ParameterException(
                        command.commandLine(),
                        url + " would get the token in clear text; use https, or pass --allow-clear-text-token");
            }
        }
        return token;
    }

    public @Nullable Path getCaFile() {
        return caFile;
    }

    /** Returns the options with which a shell command reaches the same cluster, without a token. */
    public String formatArguments() {
        return "--url " + quoteArgument(getUrls().getFirst().toString())
                + (caFile == null ? "" : " --ca-file " + quoteArgument(caFile.toString()));
    }

    /** Returns text as one word of a shell. */
    public static String quoteArgument(String text) {
        return text.matches("[\\w./:,=-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }

    public boolean allowsClearTextToken() {
        return allowsClearTextToken;
    }

    /** Returns client options that the caller can adjust. */
    public ClientOptions createClientOptions() {
        return createClientOptions(getUrls());
    }

    public StitchgraphClient createClient() {
        return new StitchgraphClient(createClientOptions());
    }
}
