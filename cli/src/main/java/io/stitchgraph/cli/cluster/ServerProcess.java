package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ServerMain;
import io.stitchgraph.server.DataDirectory;
import io.stitchgraph.server.ServerConfig;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The background JVM of one server of a local cluster. A tag on its command line identifies it, so a process id that
 * the system has reused is never mistaken for it. Not thread-safe.
 */
final class ServerProcess {
    private static final String TAG_OPTION = "-Dstitchgraph.process=";

    private final ServerConfig config;
    private final Path configFile;
    private final String tag;
    private @Nullable ProcessHandle handle;
    private @Nullable Process child;

    /** @param runningServers the result of {@link #listRunningServers} */
    ServerProcess(ServerConfig config, Path configFile, List<RunningServer> runningServers) throws IOException {
        this.config = config;
        this.configFile = configFile;
        // The inode survives a rename of the cluster's directory, and differs in a copy.
        Object inode = Files.getAttribute(configFile.resolveSibling("."), "unix:ino");
        String tagValue = config.clusterId() + "-" + getId() + "-" + inode;
        tag = "java " + TAG_OPTION + tagValue + " ";
        handle = runningServers.stream()
                .filter(server -> server.commandLine().contains(tag))
                .map(RunningServer::handle)
                .findFirst()
                .orElse(null);
    }

    record RunningServer(ProcessHandle handle, String commandLine) {}

    /** Returns the servers of all local clusters on this machine. */
    static List<RunningServer> listRunningServers() {
        return ProcessHandle.allProcesses()
                .map(process -> new RunningServer(process, readCommandLine(process)))
                .filter(server -> server.commandLine().contains(TAG_OPTION))
                .toList();
    }

    int getId() {
        return config.server().id();
    }

    ServerConfig getConfig() {
        return config;
    }

    URI getUrl() {
        return URI.create(config.server().url());
    }

    Path getDataDirectory() {
        return config.resolveDataDirectory(configFile);
    }

    Path getLogFile() {
        return configFile.resolveSibling("server.log");
    }

    @Nullable
    Long getPid() {
        return handle != null && isRunning() ? Long.valueOf(handle.pid()) : null;
    }

    boolean isRunning() {
        // A zombie is alive for ProcessHandle, but has no command line. Nor has a child, briefly, during exec.
        return child != null
                ? child.isAlive()
                : handle != null && readCommandLine(handle).contains(tag);
    }

    /** Returns true once the process is gone and has released its data directory. */
    boolean hasStopped() throws IOException {
        return !isRunning() && (handle == null || !DataDirectory.isInUse(getDataDirectory()));
    }

    /** Starts the JVM in its own session, with this process's environment and CPU affinity. */
    void startProcess(List<String> jvmOptions, List<Integer> excludedIds) throws IOException {
        // Both programs replace themselves with the JVM, so the child's id is the JVM's.
        String detachProgram = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
        List<String> command = new ArrayList<>(List.of(
                detachProgram,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                tag.substring(tag.indexOf(TAG_OPTION)).strip()));
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", getAbsoluteClassPath(), ServerMain.class.getName()));
        command.addAll(List.of("server", "--config", configFile.toString(), "--id", String.valueOf(getId())));
        excludedIds.forEach(id -> command.add(MigrationOptions.EXCLUSION_OPTION + "=" + id));
        child = new ProcessBuilder(command)
                .directory(configFile.resolveSibling(".").toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
        handle = child.toHandle();
    }

    /** Sends SIGTERM, on which the server drains. */
    void terminateProcess() {
        if (handle != null && isRunning()) {
            handle.destroy();
        }
    }

    /** Sends SIGKILL, which also ends a paused process. */
    void killProcess() {
        if (handle != null && isRunning()) {
            handle.destroyForcibly();
        }
    }

    /** Returns the last message in the log, without a stack trace. */
    String readLastLogMessage() throws IOException {
        return new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                .reduce("it logged nothing", (_, line) -> line.replaceFirst("^stitchgraph: ", ""));
    }

    private static String readCommandLine(ProcessHandle process) {
        return process.info().commandLine().orElse("");
    }

    /** The launcher names the servers' class path, which lacks the other commands and their libraries. */
    private static String getAbsoluteClassPath() {
        String classPath = System.getProperty("stitchgraph.serverClassPath", System.getProperty("java.class.path"));
        return Stream.of(classPath.split(File.pathSeparator))
                .map(entry -> new File(entry).getAbsolutePath())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
