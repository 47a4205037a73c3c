package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Edge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Requests with a known set of shards. The first key of each shard is its probe key, which is a component by itself, so
 * its summary is on its own shard. The load may use the other keys.
 *
 * @param keysByShard at least two keys for each shard
 * @param version a version that contains all keys, and that retention has not deleted
 */
record Probes(List<List<String>> keysByShard, AtomicLong version) {
    Probes(List<List<String>> keysByShard, long version) {
        this(keysByShard, new AtomicLong(version));
    }

    private static final int CANDIDATES_PER_SHARD = 30;
    private static final int CANDIDATES_PER_WRITE = 1000;

    /** Writes candidate keys, and learns their shards from the exports of single shards. */
    static Probes discoverKeys(Recorder recorder, int serverId, int shardCount) throws InterruptedException {
        List<String> candidates = IntStream.range(0, shardCount * CANDIDATES_PER_SHARD)
                .mapToObj(index -> "probe:" + index)
                .toList();
        long version = 0;
        for (int index = 0; index < candidates.size(); index += CANDIDATES_PER_WRITE) {
            List<String> keys = candidates.subList(index, Math.min(index + CANDIDATES_PER_WRITE, candidates.size()));
            version = recorder.sendUntilSuccess(() -> serverId, createRequest(keys, true))
                    .parseVersion();
        }
        var keysByShard = new ArrayList<List<String>>();
        for (int shardId = 0; shardId < shardCount; shardId++) {
            Exchange export = recorder.sendUntilSuccess(
                    () -> serverId, Request.createGet(Request.EXPORT).withParameter("shard", shardId));
            keysByShard.add(export.response()
                    .lines()
                    .map(Json::parseTree)
                    .filter(line -> !line.has("end"))
                    .map(line -> Json.parseEdge(line).source())
                    .toList());
        }
        return new Probes(keysByShard, version);
    }

    List<Integer> listShardIds() {
        return IntStream.range(0, keysByShard.size()).boxed().toList();
    }

    /** Returns a key of shardId that is not its probe key. */
    String chooseLoadKey(RandomGenerator random, int shardId) {
        List<String> keys = keysByShard.get(shardId);
        return keys.get(random.nextInt(1, keys.size()));
    }

    Request createGapProbe(boolean isWrite) {
        return createSweepProbe(listShardIds(), isWrite).withPurpose(Purpose.GAP_PROBE);
    }

    Request createSweepProbe(Collection<Integer> shardIds, boolean isWrite) {
        List<String> keys = shardIds.stream()
                .map(shardId -> keysByShard.get(shardId).getFirst())
                .toList();
        return createRequest(keys, isWrite).withPurpose(Purpose.SWEEP_PROBE);
    }

    Request createShardProbe(int shardId, boolean isWrite) {
        return createSweepProbe(List.of(shardId), isWrite)
                .withPurpose(Purpose.SHARD_PROBE)
                .withParameter("timeoutMillis", 3000);
    }

    /** Returns a read that needs shardId, but not the root group. */
    Request createPinnedProbe(int shardId) {
        return createShardProbe(shardId, false).withParameter("version", version.get());
    }

    private static Request createRequest(List<String> keys, boolean isWrite) {
        return isWrite
                ? Request.createPost(
                        Request.EDGES,
                        Map.of(
                                "edges",
                                keys.stream()
                                        .map(key -> new Edge(key, key, "link"))
                                        .toList()))
                : Request.createPost(Request.COMPONENTS, Map.of("nodes", keys));
    }
}
