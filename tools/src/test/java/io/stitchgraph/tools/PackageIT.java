package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked outside the checkout. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PackageIT {
    private static final String RELEASE = System.getProperty("stitchgraph.version");
    private static final Pattern RELATIVE_LINK = Pattern.compile("\\]\\(([^):#\\s]*)(?:#([^)\\s]*))?\\)");

    @TempDir
    Path path;

    @Test
    void runsDemoFromDirectoryWithSpace() throws Exception {
        Path home = unpackArchive();
        assertThat(home.resolve("deploy/Dockerfile")).exists();
        String launcher = home.resolve("bin/stitchgraph").toString();
        assertThat(runProcess(new ProcessBuilder(launcher, "--version"))).isEqualTo("stitchgraph " + RELEASE + "\n");

        Path temporaryDirectory = Files.createDirectory(path.resolve("temporary files"));
        var demo = new ProcessBuilder(launcher, "demo").directory(path.toFile());
        demo.environment().put("TMPDIR", temporaryDirectory.toString());
        assertThat(runProcess(demo)).contains(" is banned", temporaryDirectory + "/stitchgraph-demo-");
    }

    @Test
    void startsServerWithCollectorAndLoggingFromJavaToolOptions() throws Exception {
        String launcher = unpackArchive().resolve("bin/stitchgraph").toString();
        for (String options : List.of("-Xlog:gc", "-XX:+UseG1GC -Xlog:gc")) {
            var help = new ProcessBuilder(launcher, "server", "--help");
            var version = new ProcessBuilder(launcher, "--version");
            help.environment().put("JAVA_TOOL_OPTIONS", options);
            version.environment().put("JAVA_TOOL_OPTIONS", options);
            assertThat(runProcess(help)).contains("--config");
            assertThat(runProcess(version)).contains("stitchgraph " + RELEASE);
        }
    }

    /** A signal handler runs too late: by then the parser can have taken the producer's death for the end of the input. */
    @Test
    void leavesTerminationSignalsOfImportToKernel() throws Exception {
        String launcher = unpackArchive().resolve("bin/stitchgraph").toString();
        Process process = new ProcessBuilder(launcher, "import", "--dry-run").start();
        try {
            // This exceeds the pipe's capacity, so it returns only after the JVM has begun to read.
            process.getOutputStream().write("a:1,b:1\n".repeat(500_000).getBytes(StandardCharsets.UTF_8));
            String caughtSignals = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("SigCgt:"))
                    .findFirst()
                    .orElseThrow();

            long signalMask = Long.parseUnsignedLong(
                    caughtSignals.substring("SigCgt:".length()).strip(), 16);
            assertThat(List.of(1, 2, 15)).noneMatch(signal -> ((signalMask >> (signal - 1)) & 1) == 1);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void keepsToolingOffTheClassPathOfServers() throws Exception {
        Path home = unpackArchive();
        URL[] classPath = {home.resolve("lib/stitchgraph-server.jar").toUri().toURL()};
        try (var loader = new URLClassLoader(classPath, null)) {
            assertThat(List.of("io/stitchgraph/server/Server", "org/slf4j/simple/SimpleLogger"))
                    .allMatch(name -> loader.findResource(name + ".class") != null);
            assertThat(List.of(
                            "io/stitchgraph/workload/load/Benchmark",
                            "io/stitchgraph/tools/BenchCommand",
                            "io/stitchgraph/cli/importer/ImportCommand",
                            "com/fasterxml/jackson/dataformat/csv/CsvParser"))
                    .allMatch(name -> loader.findResource(name + ".class") == null);
        }
        assertThat(runProcess(new ProcessBuilder(home.resolve("bin/stitchgraph").toString(), "--help")))
                .contains("bench-report", "cluster");
    }

    @Test
    void hasClientJarThatNeedsNoOtherJar() throws Exception {
        Path jar = unpackArchive().resolve("client/stitchgraph-client-" + RELEASE + ".jar");
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
            Object client = loader.loadClass("io.stitchgraph.client.StitchgraphClient")
                    .getMethod("create", String[].class)
                    .invoke(null, (Object) new String[] {"http://127.0.0.1:7400"});
            ((AutoCloseable) client).close();
            assertThat(loader.findResource("io/netty/channel/Channel.class")).isNull();
        }
    }

    @Test
    void hasSourcesAndJavadocOfClient() throws Exception {
        String prefix =
                unpackArchive().resolve("client/stitchgraph-client-" + RELEASE).toString();
        try (var sources = new ZipFile(prefix + "-sources.jar");
                var javadoc = new ZipFile(prefix + "-javadoc.jar")) {
            assertThat(sources.getEntry("io/stitchgraph/client/StitchgraphClient.java"))
                    .isNotNull();
            assertThat(javadoc.getEntry("io/stitchgraph/client/StitchgraphClient.html"))
                    .isNotNull();
        }
    }

    @Test
    void hasChangelogAndNoDeadLink() throws Exception {
        Path home = unpackArchive();
        List<Path> pages;
        try (Stream<Path> files = Files.walk(home)) {
            pages = files.filter(file -> file.toString().endsWith(".md")).toList();
        }
        assertThat(pages).contains(home.resolve("CHANGELOG.md"), home.resolve("docs/deployment.md"));
        List<String> deadLinks = new ArrayList<>();
        for (Path page : pages) {
            for (var link :
                    RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    deadLinks.add(home.relativize(page) + " " + link.group());
                }
            }
        }
        assertThat(deadLinks).isEmpty();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceFirst("#+ ", "")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    /** Runs a process to its end, and returns its standard output and error. */
    private static String runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = process.inputReader(StandardCharsets.UTF_8).readAllAsString();
        assertThat(process.waitFor()).as("%s", output).isZero();
        return output;
    }

    private Path unpackArchive() throws IOException, InterruptedException {
        String name = "stitchgraph-" + RELEASE;
        runProcess(new ProcessBuilder("tar", "-xzf", "../cli/target/" + name + ".tar.gz", "-C", path.toString()));
        return Files.move(path.resolve(name), path.resolve("unpacked archive"));
    }
}
