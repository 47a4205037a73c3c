package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Requests with a known set of shards. Each probe key is a component by itself, so its summary is on its own shard.
 *
 * @param keys one key for each shard, by shard id
 */
record Probes(List<String> keys) {
    private static final int CANDIDATES_PER_SHARD = 30;

    /** Writes candidate keys, and learns their shards from the exports of single shards. */
    static Probes discoverKeys(Recorder recorder, int shardCount) throws InterruptedException {
        List<String> candidates = IntStream.range(0, shardCount * CANDIDATES_PER_SHARD)
                .mapToObj(index -> "probe:" + index)
                .toList();
        for (int index = 0; index < candidates.size(); index += 1000) {
            recorder.sendUntilSuccess(
                    createRequest(candidates.subList(index, Math.min(index + 1000, candidates.size())), true));
        }
        var keys = new ArrayList<String>();
        for (int shardId = 0; shardId < shardCount; shardId++) {
            Exchange export =
                    recorder.sendUntilSuccess(Request.createGet(Request.EXPORT).withParameter("shard", shardId));
            keys.add(Edge.parseJson(
                            Json.parseTree(export.response().lines().findFirst().orElseThrow()))
                    .source());
        }
        return new Probes(keys);
    }

    Request createGapProbe(boolean isWrite) {
        return createRequest(keys, isWrite).withPurpose(Purpose.GAP_PROBE);
    }

    Request createShardProbe(int shardId, boolean isWrite) {
        return createRequest(List.of(keys.get(shardId)), isWrite)
                .withPurpose(Purpose.SHARD_PROBE)
                .withParameter("timeoutMillis", 3000);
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
