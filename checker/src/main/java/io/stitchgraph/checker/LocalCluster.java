package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Controls the processes and files of a local cluster through the launcher and cluster.json. Single-threaded. */
final class LocalCluster implements AutoCloseable {
    private final List<String> commandPrefix = new ArrayList<>();
    private final Path directory;
    private Path launcher;

    /**
     * @param serverCores the cores of the servers as taskset lists them, or null for those of this process
     * @param isConstrained whether the servers get the limits of {@link ConstrainedServers}
     */
    LocalCluster(Path launcher, @Nullable String serverCores, boolean isConstrained, Path directory) {
        if (serverCores != null) {
            // In this process's session, a command would get only a fraction of one server's share of those cores.
            commandPrefix.addAll(List.of("setsid", "--wait", "taskset", "--cpu-list", serverCores));
        }
        if (isConstrained) {
            commandPrefix.addAll(ConstrainedServers.COMMAND_PREFIX);
        }
        this.launcher = launcher;
        this.directory = directory;
    }

    /** Lets the launcher of a checkout build it, which the limits of {@link ConstrainedServers} would prevent. */
    void buildLauncher() throws IOException, InterruptedException {
        runProcess(List.of(launcher.toString(), "--version"));
    }

    /** Runs a "cluster" subcommand on this cluster's directory. */
    void runCommand(String subcommand, Object... arguments) throws IOException, InterruptedException {
        var command = new ArrayList<>(commandPrefix);
        command.addAll(List.of(launcher.toString(), "cluster", subcommand, "--directory", directory.toString()));
        Stream.of(arguments).forEach(argument -> command.add(argument.toString()));
        runProcess(command);
    }

    /** Selects the release of the later commands, and so of the servers that they start. */
    void setLauncher(Path newLauncher) {
        launcher = newLauncher;
    }

    void finalizeUpgrade(int serverId) throws IOException, InterruptedException {
        runProcess(List.of(
                launcher.toString(),
                "cluster",
                "finalize-upgrade",
                "--url",
                getUrl(serverId).toString()));
    }

    URI getUrl(int serverId) throws IOException {
        return URI.create(readServer(serverId).required("url").asText());
    }

    Path getDataDirectory(int serverId) throws IOException {
        return Path.of(readServer(serverId).required("dataDirectory").asText());
    }

    /** @throws Recorder.StallException if the server has exited by itself */
    ProcessHandle getProcess(int serverId) throws IOException {
        return ProcessHandle.of(readServer(serverId).path("pid").asLong(-1))
                .filter(LocalCluster::isRunning)
                .orElseThrow(() -> new Recorder.StallException(
                        "serverId=" + serverId + " has exited; see its server.log in " + directory));
    }

    void sendSignal(String signal, List<Integer> serverIds) throws IOException, InterruptedException {
        var processIds = new StringJoiner(" ");
        for (int serverId : serverIds) {
            processIds.add(Long.toString(getProcess(serverId).pid()));
        }
        runProcess(List.of("sh", "-c", "kill -s " + signal + " " + processIds));
    }

    void killServers(List<Integer> serverIds) throws IOException, InterruptedException {
        var processes = new ArrayList<ProcessHandle>();
        for (int serverId : serverIds) {
            processes.add(getProcess(serverId));
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        Recorder.waitUntil(
                () -> "SIGKILL did not end " + processes,
                () -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    /** Sends SIGTERM, and requires that the server ends by itself. */
    void terminateServer(int serverId) throws IOException, InterruptedException {
        ProcessHandle process = getProcess(serverId);
        process.destroy();
        Recorder.waitUntil(() -> "SIGTERM did not end serverId=" + serverId, () -> !process.isAlive());
    }

    /** Deletes the server's volatile marker, as a reboot would. */
    void deleteMarker(int serverId) throws IOException {
        Path configFile = directory.resolve("server-" + serverId).resolve("config.json");
        String clusterId = Json.parseTree(Files.readString(configFile))
                .required("clusterId")
                .asText();
        Files.delete(Path.of("/dev/shm", "stitchgraph-" + clusterId + "-" + serverId + ".marker"));
    }

    /** Flips one bit in a nonzero byte of up to fileCount state files, and returns their names. */
    List<String> flipBits(int serverId, int fileCount, RandomGenerator random) throws IOException {
        Path dataDirectory = getDataDirectory(serverId);
        List<Path> files;
        try (var paths = Files.walk(dataDirectory)) {
            files = new ArrayList<>(
                    paths.filter(path -> Files.isRegularFile(path) && !dataDirectory.equals(path.getParent()))
                            .sorted()
                            .toList());
        }
        Collections.shuffle(files, random);
        var descriptions = new ArrayList<String>();
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);
            // Preallocated space is zero, and damage there would have no effect.
            OptionalInt offset = content.length == 0
                    ? OptionalInt.empty()
                    : random.ints(1000, 0, content.length)
                            .filter(index -> content[index] != 0)
                            .findFirst();
            if (offset.isPresent()) {
                content[offset.getAsInt()] ^= (byte) (1 << random.nextInt(8));
                Files.write(file, content);
                descriptions.add(dataDirectory.relativize(file) + "@" + offset.getAsInt());
            }
            if (descriptions.size() == fileCount) {
                break;
            }
        }
        return descriptions;
    }

    static void copyDirectory(Path source, Path target) throws IOException, InterruptedException {
        runProcess(List.of("cp", "-R", source.toString(), target.toString()));
    }

    static void deleteDirectory(Path path) throws IOException, InterruptedException {
        runProcess(List.of("rm", "-rf", path.toString()));
    }

    /** Stops the servers, and keeps their files. */
    @Override
    public void close() throws IOException {
        try {
            runCommand("stop");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private JsonNode readServer(int serverId) throws IOException {
        return Json.parseTree(Files.readString(directory.resolve("cluster.json")))
                .required("servers")
                .valueStream()
                .filter(server -> server.required("id").asInt() == serverId)
                .findFirst()
                .orElseThrow();
    }

    /** A zombie is alive, but has no command. */
    private static boolean isRunning(ProcessHandle process) {
        return process.info().command().isPresent();
    }

    private static void runProcess(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new Recorder.StallException(String.join(" ", command) + " failed: " + output.strip());
        }
    }
}
