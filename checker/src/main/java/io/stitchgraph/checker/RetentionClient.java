package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Runs retentions, and reads the exports that define the graph before a retention deletes them. One thread at a time uses it. */
final class RetentionClient {
    private record ShardExport(long version, int shardId) {}

    private final RecordingClient client;
    private final RequestGenerator generator;
    private final OperationClient operations;
    private final Probes probes;
    private final Set<ShardExport> finishedExports = new HashSet<>();
    private final List<Request> requests = new ArrayList<>();

    RetentionClient(RecordingClient client, RequestGenerator generator, OperationClient operations, Probes probes) {
        this.client = client;
        this.generator = generator;
        this.operations = operations;
        this.probes = probes;
    }

    /** Deletes the versions before the last of removalVersions, which must have every removal so far. */
    void startRetention(RandomGenerator random, String requestId, List<Long> removalVersions)
            throws InterruptedException {
        if (removalVersions.isEmpty()) {
            return;
        }
        for (long removalVersion : removalVersions) {
            exportShards(random, removalVersion - 1);
        }
        long oldestVersion = removalVersions.getLast();
        generator.setOldestVersion(oldestVersion);
        probes.version().set(oldestVersion);
        requests.add(
                Request.createPost(Request.RETENTION, Map.of("oldestVersion", oldestVersion, "requestId", requestId)));
        operations.sendUntilVerdict(random, requests.getLast());
    }

    /** Waits for each retention, and then asks every server for a deleted version. */
    void finishRetentions(RandomGenerator random) throws InterruptedException {
        for (Request request : requests) {
            Exchange start = operations.sendUntilVerdict(random, request);
            if (start.succeeded()) {
                operations.waitForEnd(
                        random, start.parseResponse().required("operationId").asText(), Purpose.OPERATION);
            }
            for (int serverId : client.getServerIds()) {
                client.sendRequest(
                        serverId,
                        generator
                                .createBatchRead(random, 1)
                                .withParameter("version", Json.getLong(request.parseBody(), "oldestVersion") - 1));
            }
        }
    }

    /** Reads each shard's export of version for the {@link FinalExport}, unless an earlier call has. */
    void exportShards(RandomGenerator random, long version) throws InterruptedException {
        for (int shardId = 0; shardId < client.getShardCount(); shardId++) {
            if (!finishedExports.contains(new ShardExport(version, shardId))) {
                Recorder.sendUntil(
                        client,
                        () -> client.chooseServerId(random),
                        Request.createGet(Request.EXPORT)
                                .withParameter("shard", shardId)
                                .withParameter("version", version)
                                .withPurpose(Purpose.FINAL_EXPORT),
                        Recorder.OPERATION_TIMEOUT,
                        exchange -> exchange.succeeded() && exchange.parseVersion() >= 0);
                finishedExports.add(new ShardExport(version, shardId));
            }
        }
    }
}
