package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.SourceHistory.ACCOUNTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new cluster of one real process to import into. */
@Timeout(300)
abstract class RestoreTestBase {
    @TempDir
    Path directory;

    LocalCluster cluster;
    StitchgraphClient client;
    private StitchgraphClient singleAttemptClient;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 1, 2, TestPorts.reserveRange());
        ClientOptions options = new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofSeconds(60));
        client = new StitchgraphClient(options);
        singleAttemptClient = new StitchgraphClient(options.setMaxAttempts(1).setHttpOnly(true));
        client.readVersion();
    }

    @AfterEach
    void deleteCluster() throws Exception {
        client.close();
        singleAttemptClient.close();
        cluster.delete();
    }

    void beginRestore() {
        assertThat(client.beginRestore(client.readVersion(), null, 0, true)).isPresent();
    }

    String writeFile(List<String> lines) throws IOException {
        return Files.write(Files.createTempFile(directory, "input", ".txt"), lines)
                .toString();
    }

    Result runImport(String... arguments) {
        return ClusterCommands.runCommand(cluster, prependArguments(arguments, "import"));
    }

    /** Runs import through an {@link InterceptingProxy}. */
    Result runIntercepted(Predicate<String> admitsPath, String... arguments) throws IOException {
        try (var proxy = new InterceptingProxy(cluster.getUrls().getFirst(), admitsPath)) {
            return ClusterCommands.runCommand(proxy.getUrl(), prependArguments(arguments, "import", "--no-discovery"));
        }
    }

    /** Returns once the cluster has taken a write, which unbans the first account. */
    void forceVerification() {
        do {
            ClusterCommands.runCommand(cluster, "cluster", "force-verify", "--accept-data-loss");
        } while (ClusterCommands.runCommand(cluster, "unban", ACCOUNTS.getFirst())
                                .exitCode()
                        != 0
                && !Thread.currentThread().isInterrupted());
    }

    void copyDisk() throws Exception {
        cluster.stop();
        PathUtils.copyDirectory(getData(), getCopy());
        cluster.startServer(0);
        client.readVersion();
    }

    void restoreDisk() throws Exception {
        cluster.stop();
        PathUtils.deleteDirectory(getData());
        PathUtils.copyDirectory(getCopy(), getData());
        cluster.startServer(0);
        forceVerification();
    }

    private Path getData() {
        return directory.resolve("cluster/server-0/data");
    }

    Path getCopy() {
        return directory.resolve("copy");
    }

    boolean isRestoring() {
        try {
            singleAttemptClient.readComponent(ACCOUNTS.getFirst(), ReadMode.FRESH);
            return false;
        } catch (StitchgraphException e) {
            if (!e.getMessage().contains("a restore is incomplete")) {
                throw e;
            }
            return true;
        }
    }

    Set<Edge> readEdges() {
        return ClusterCommands.readEdges(client);
    }

    List<String> readBannedAccounts() {
        return client.readComponents(ACCOUNTS, ReadMode.FRESH).components().stream()
                .filter(Component::banned)
                .map(Component::node)
                .toList();
    }

    private static String[] prependArguments(String[] arguments, String... firstArguments) {
        return Stream.concat(Stream.of(firstArguments), Stream.of(arguments)).toArray(String[]::new);
    }

    /** Replaces standard input until it is closed. */
    static final class StandardInput implements AutoCloseable {
        private final InputStream originalInput = System.in;

        StandardInput(List<String> lines) {
            System.setIn(new ByteArrayInputStream((String.join("\n", lines) + "\n").getBytes(UTF_8)));
        }

        @Override
        public void close() {
            System.setIn(originalInput);
        }
    }
}
