package io.stitchgraph.simulation;

import io.stitchgraph.oracle.Removal;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus.LargeComponent;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ends a run on a healthy cluster: shows that every server makes progress, reads every version, and runs the oracle. */
final class FinalAudit {
    private static final long TIMEOUT_MILLIS = RecordingClient.DEFAULT_TIMEOUT_MILLIS;
    private static final int CONCURRENT_READ_COUNT = 64;
    private static final int MAX_KEYS_PER_READ = 1_000;
    private static final int LARGEST_COMPONENT_COUNT = 10;
    private static final int MAX_STATUS_POLL_COUNT = 100;
    private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(200);

    private final GraphCluster cluster;
    private final RecordingClient client;

    FinalAudit(GraphCluster cluster, RecordingClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    void runAudit() {
        client.waitForAllCalls();
        checkProgress();
        readEveryVersion();
        readVersionsBeforeGaps();
        // A write that failed may still have been given a version during the reads.
        ExportAnswer lastExport = readExport();
        HistoryChecker.checkHistory(client.createHistory(), lastExport, cluster::getShardId);
        checkLargestComponents(lastExport, 0);
    }

    private void checkLargestComponents(ExportAnswer export, int usedPollCount) {
        int serverId = cluster.getServerIds().getFirst();
        var mode = new ReadMode.Pinned(export.version());
        Set<LargeComponent> components = Stream.concat(
                        export.edges().stream()
                                .flatMap(stored -> Stream.of(
                                        stored.edge().source(), stored.edge().target())),
                        export.bans().stream().map(History.StoredBan::key))
                .distinct()
                .gather(Gatherers.windowFixed(MAX_KEYS_PER_READ))
                .flatMap(keys ->
                        client
                                .retryCall(() -> client.readComponents(serverId, keys, mode, TIMEOUT_MILLIS))
                                .nodes()
                                .stream())
                .map(node ->
                        new LargeComponent(Objects.requireNonNull(node.componentId()), node.size(), node.bannedCount()))
                .collect(Collectors.toSet());
        // The export's answer has no bare nodes, so components of one node are not compared.
        List<Long> expectedSizes = components.stream()
                .map(LargeComponent::size)
                .filter(size -> size > 1)
                .sorted(Comparator.reverseOrder())
                .limit(LARGEST_COMPONENT_COUNT)
                .toList();
        List<LargeComponent> listed = List.of();
        for (int pollCount = usedPollCount; pollCount < MAX_STATUS_POLL_COUNT; pollCount++) {
            listed = cluster.getStatuses().getFirst().graph().largestComponents().stream()
                    .filter(component -> component.size() > 1)
                    .toList();
            if (components.containsAll(listed)
                    && listed.stream().map(LargeComponent::size).toList().equals(expectedSizes)) {
                return;
            }
            cluster.getScheduler().runFor(STATUS_POLL_INTERVAL);
            // A write that timed out can get a version after the export.
            if (cluster.getStatuses().getFirst().version() > export.version()) {
                ExportAnswer newerExport = readExport();
                HistoryChecker.checkHistory(client.createHistory(), newerExport, cluster::getShardId);
                checkLargestComponents(newerExport, pollCount + 1);
                return;
            }
        }
        throw new ViolationError("the status has largestComponents=" + listed + ", expected sizes " + expectedSizes);
    }

    /** Checks progress, and every answer against the graph that the cluster has, whichever writes it is from. */
    void checkAnswers() {
        checkProgress();
        readEveryVersion();
        HistoryChecker.checkAnswers(client.createHistory(), readExport(), cluster::getShardId);
    }

    /** Each server takes a write for every shard, a ban and a fresh read. */
    private void checkProgress() {
        List<String> keys = IntStream.range(0, cluster.getSettings().shardCount())
                .mapToObj(shardId -> findKey(cluster, "audit", shardId))
                .toList();
        for (int serverId : cluster.getServerIds()) {
            String serverKey = "server:" + serverId;
            List<TextEdge> edges = keys.stream()
                    .map(key -> new TextEdge(key, serverKey, "audit"))
                    .toList();
            client.retryCall(() -> client.writeEdges(serverId, edges, List.of(serverKey), TIMEOUT_MILLIS));
            client.retryCall(() -> client.writeBans(serverId, List.of(serverKey), true, TIMEOUT_MILLIS));
            client.retryCall(() -> client.readComponents(serverId, keys, ReadMode.FRESH, TIMEOUT_MILLIS));
        }
    }

    /** Returns a key of the given type that belongs to shardId. */
    static String findKey(GraphCluster cluster, String type, int shardId) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> type + ":" + index)
                .filter(key -> cluster.getShardId(key) == shardId)
                .findFirst()
                .orElseThrow();
    }

    /** A {@link Retainer} has exported the version before each removal up to this one. */
    private long getOldestVersion() {
        return client.getVersions().getRequestedOldestVersion();
    }

    private ExportAnswer readExport() {
        return readExport(ReadMode.FRESH);
    }

    private ExportAnswer readExport(ReadMode mode) {
        List<ChunkedExport> attempts = new ArrayList<>();
        client.retryCall(() -> {
            attempts.add(new ChunkedExport(client, cluster.getServerIds().getFirst(), null, mode));
            return attempts.getLast().waitForLastCall();
        });
        return attempts.getLast().getAnswer();
    }

    /** Between two removals the graph only grows, so the export of the version before each removal has its predecessors. */
    private void readEveryVersion() {
        long startVersion = 0;
        for (long version : new TreeSet<>(client.createHistory().removals().stream()
                .map(Removal::getVersion)
                .toList())) {
            if (version > getOldestVersion()) {
                readVersions(readExport(new ReadMode.Pinned(version - 1)), startVersion, List.of(version - 1, version));
            }
            startVersion = version;
        }
        ExportAnswer export = readExport();
        readVersions(export, startVersion, List.of(export.version()));
    }

    /** Reads, at each version after startVersion, the nodes that it changed, and all nodes at each of fullVersions. */
    private void readVersions(ExportAnswer export, long startVersion, List<Long> fullVersions) {
        Map<Long, Set<String>> keysByVersion = new TreeMap<>();
        export.edges()
                .forEach(stored -> keysByVersion
                        .computeIfAbsent(stored.version(), _ -> new LinkedHashSet<>())
                        .addAll(List.of(stored.edge().source(), stored.edge().target())));
        export.bans()
                .forEach(ban -> keysByVersion
                        .computeIfAbsent(ban.version(), _ -> new LinkedHashSet<>())
                        .add(ban.key()));
        Set<String> allKeys = new LinkedHashSet<>();
        keysByVersion.values().forEach(allKeys::addAll);
        keysByVersion.keySet().removeIf(version -> version <= startVersion || version < getOldestVersion());
        if (getOldestVersion() > 0) {
            // The version that created or isolated a node may be deleted.
            keysByVersion.put(Math.max(startVersion, getOldestVersion()), allKeys);
        }
        fullVersions.forEach(version -> keysByVersion.put(version, allKeys));

        List<Integer> serverIds = cluster.getServerIds();
        List<Supplier<Call<Components>>> reads = new ArrayList<>();
        keysByVersion.forEach((version, keys) -> keys.stream()
                .gather(Gatherers.windowFixed(MAX_KEYS_PER_READ))
                .forEach(batch -> {
                    int serverId = serverIds.get(reads.size() % serverIds.size());
                    reads.add(
                            () -> client.readComponents(serverId, batch, new ReadMode.Pinned(version), TIMEOUT_MILLIS));
                }));
        reads.stream().gather(Gatherers.windowFixed(CONCURRENT_READ_COUNT)).forEach(this::runConcurrently);
    }

    /** A gap must leave every version readable that an answer has named, whether or not it changed the graph. */
    private void readVersionsBeforeGaps() {
        for (long version : client.getVersions().listVersionsBeforeGaps().stream()
                .filter(kept -> kept >= getOldestVersion())
                .toList()) {
            for (int serverId : cluster.getServerIds()) {
                client.retryCall(() -> client.readComponents(
                        serverId, List.of("server:" + serverId), new ReadMode.Pinned(version), TIMEOUT_MILLIS));
            }
        }
    }

    private void runConcurrently(List<Supplier<Call<Components>>> reads) {
        List<Call<Components>> calls = reads.stream().map(Supplier::get).toList();
        for (int index = 0; index < calls.size(); index++) {
            if (!client.waitForCall(calls.get(index)).isSuccessful()) {
                client.retryCall(reads.get(index));
            }
        }
    }
}
