package io.stitchgraph.tools;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.workload.load.ServerResources;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The servers in a local cluster's cluster.json, which is read anew each time because a restart changes a pid. */
final class LocalServers implements ServerResources {
    private final ObjectMapper mapper = new ObjectMapper();
    private final Path clusterFile;

    /** Keeps the last reading of a process that has ended, so that the sum never decreases. */
    private final Map<Long, Long> cpuNanosByPid = new HashMap<>();

    /** path is the cluster's directory or its cluster.json. */
    LocalServers(Path path) {
        clusterFile = Files.isDirectory(path) ? path.resolve("cluster.json") : path;
    }

    List<URI> readUrls() {
        return readServers()
                .map(server -> ClientOptions.normalizeUrl(
                        URI.create(server.required("url").asText())))
                .toList();
    }

    @Override
    public double readCpuSeconds() {
        findProcesses()
                .forEach(process -> process.info()
                        .totalCpuDuration()
                        .ifPresent(duration -> cpuNanosByPid.put(process.pid(), duration.toNanos())));
        return (double) cpuNanosByPid.values().stream()
                        .mapToLong(Long::longValue)
                        .sum()
                / 1e9;
    }

    @Override
    public long readMemoryBytes() {
        return findProcesses().mapToLong(LocalServers::readResidentBytes).sum();
    }

    @Override
    public long readDiskBytes() {
        return readServers()
                .filter(server -> server.hasNonNull("dataDirectory"))
                .mapToLong(server ->
                        sumFileLengths(new File(server.get("dataDirectory").asText())))
                .sum();
    }

    private Stream<JsonNode> readServers() {
        try {
            JsonNode servers = mapper.readTree(Files.readAllBytes(clusterFile)).path("servers");
            if (!servers.isArray()) {
                throw new IOException(clusterFile + " is not a cluster.json: it has no array 'servers'");
            }
            return servers.valueStream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Stream<ProcessHandle> findProcesses() {
        return readServers()
                .filter(server -> server.path("pid").asLong() > 0)
                .flatMap(server -> ProcessHandle.of(server.get("pid").asLong()).stream());
    }

    private static long readResidentBytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0; // The process has ended, or this system has no /proc.
        }
    }

    /** Unlike Files.walk, File tolerates files that the server deletes meanwhile. */
    private static long sumFileLengths(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(LocalServers::sumFileLengths)
                        .sum();
    }
}
