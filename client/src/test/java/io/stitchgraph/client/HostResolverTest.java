package io.stitchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostResolverTest {
    private static final String HOST = "0.test";

    /** Unlike DNS and /etc/hosts, the JDK's hosts file is case-sensitive. */
    private static final String SPELLINGS = " 0.test 0.Test 0.tEst 0.TEst 0.teSt 0.TeSt 0.tESt 0.TESt"
            + " 0.tesT 0.TesT 0.tEsT 0.TEsT 0.teST 0.TeST 0.tEST 0.TEST";

    /** The hosts file is a setting of the whole JVM, so the client runs in another. */
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.2" + SPELLINGS, "# The name does not exist yet."})
    void reachesNewAddressOfHostWithinSeconds(String oldEntry, @TempDir Path directory) throws Exception {
        runMain(HostResolverTest.class, Files.writeString(directory.resolve("hosts"), oldEntry));
    }

    /** An application may override one spelling of a name, and leave the others to DNS. */
    @Test
    void keepsAddressOfCaseSensitiveOverride(@TempDir Path directory) throws Exception {
        runMain(
                OverrideMain.class,
                Files.writeString(
                        directory.resolve("hosts"),
                        "127.0.0.3 " + HOST + "\n127.0.0.2" + SPELLINGS.replace(" " + HOST, "")));
    }

    static final class OverrideMain {
        private OverrideMain() {}

        public static void main(String[] arguments) throws Exception {
            assertThat(new HostResolver().resolveHost(HOST))
                    .extracting(InetAddress::getHostAddress)
                    .containsExactly("127.0.0.3");
        }
    }

    private static void runMain(Class<?> mainClass, Path hostsFile) throws Exception {
        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Djdk.net.hosts.file=" + hostsFile,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        hostsFile.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void resolvesAddressLiterals() throws Exception {
        assertThat(new HostResolver().resolveHost("fd00::abcd").get(0).getHostAddress())
                .isEqualTo("fd00:0:0:0:0:0:0:abcd");
    }

    public static void main(String[] arguments) throws Exception {
        try (StubStreamServer server = new StubStreamServer(1, 0, null);
                StitchgraphClient client = new StitchgraphClient(new ClientOptions(List.of(URI.create(
                                "http://" + HOST + ":" + server.getUrl().getPort())))
                        .setHttpOnly(true))) {
            assertThat(client.withTimeout(Duration.ofSeconds(1)).async().readVersion())
                    .failsWithin(Duration.ofMinutes(1));
            Files.writeString(Path.of(arguments[0]), "127.0.0.1" + SPELLINGS);
            assertThat(client.withTimeout(Duration.ofSeconds(6)).writeEdges(List.of(new Edge("a", "b"))))
                    .isEqualTo(1);
        }
    }
}
