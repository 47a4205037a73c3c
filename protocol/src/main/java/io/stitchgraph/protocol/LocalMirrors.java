package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.MirrorMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.shard.label.LabelResources;
import io.stitchgraph.protocol.shard.mirror.LabelMirror;
import io.stitchgraph.protocol.shard.read.LookupServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and deletes this server's mirrors as the placement says. Their files are in {@code mirrors/SHARD/}. Mirrors take
 * only the memory and the disk that the replicas have spare, so they never cause the refusal of a write. Owned by the event
 * loop.
 */
final class LocalMirrors {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalMirrors.class);

    private static final String DIRECTORY = "mirrors";
    private static final long PERIOD_NANOS = 500 * MILLISECOND;

    /** A mirror starts only if this many times its size is spare, and is deleted below once its size. */
    private static final int START_FACTOR = 3;

    private record Running(LabelMirror mirror, String scratchName) {}

    private final ServerContext context;
    private final LocalReplicas replicas;
    private final LabelResources resources;
    private final RootLink rootLink;
    private final Supplier<Capacity> capacity;
    private final CoalescingTask updateTask;
    private final Map<Integer, Running> mirrors = new TreeMap<>();
    private final Map<Integer, Executor> workers = new HashMap<>();

    /** The shards that may have files, whether or not their mirror runs. */
    private final Set<Integer> storedShardIds = new TreeSet<>();

    private int startCount;
    private int deletionCount;

    /** capacity returns what is spare without the memory of the mirrors. */
    LocalMirrors(ServerContext context, LocalReplicas replicas, RootLink rootLink, Supplier<Capacity> capacity) {
        this.context = context;
        this.replicas = replicas;
        this.rootLink = rootLink;
        this.capacity = capacity;
        resources = replicas.getLabelResources().withDirectoryName(DIRECTORY);
        updateTask = new CoalescingTask(context, this::updateMirrors);
        if (context.platform().dataDirectory().listNames().contains(DIRECTORY)) {
            List<String> names = openDirectory().listNames();
            for (int shardId = 0; shardId < context.settings().shardCount(); shardId++) {
                if (names.contains(Integer.toString(shardId))) {
                    storedShardIds.add(shardId);
                }
            }
        }
    }

    void registerHandlers(MessageRouter router) {
        router.addHandler(MirrorMessage.Response.class, (senderId, response) -> {
            LabelMirror mirror = findMirror(response.shardId());
            if (mirror != null) {
                mirror.handleResponse(senderId, response);
            }
        });
        router.addObserver(ReplicaMessage.FetchedDeltas.class, (senderId, fetched) -> {
            LabelMirror mirror = findMirror(fetched.shardId());
            if (mirror != null) {
                mirror.handleFetchedDeltas(senderId, fetched);
            }
        });
    }

    @Nullable
    LabelMirror findMirror(int shardId) {
        Running running = mirrors.get(shardId);
        return running == null ? null : running.mirror();
    }

    /** Returns the instance of this server's replica or mirror of the shard, or null. */
    @Nullable
    LookupServer findLookups(int shardId) {
        ShardReplica shard = replicas.getShard(shardId);
        if (shard != null) {
            return shard.getLookups();
        }
        LabelMirror mirror = findMirror(shardId);
        return mirror == null ? null : mirror.getLookups();
    }

    long getMemoryBytes() {
        return streamMemoryBytes().sum();
    }

    void addGauges(Map<String, Long> gauges) {
        long readyCount = mirrors.values().stream()
                .filter(running -> running.mirror().isReady())
                .count();
        gauges.put("label_server", context.view().isLabelServer() ? 1L : 0L);
        gauges.put("label_server_target", (long)
                context.view().getPlacement().tier().targetCount());
        gauges.put("mirror_bytes", getMemoryBytes());
        gauges.put("mirrors_ready", readyCount);
        gauges.put("mirrors_not_ready", context.view().getMirroredShardIds().size() - readyCount);
    }

    /** Returns true once no mirror's file has anything that the retention of poll drops. Otherwise it must be called again. */
    boolean advancePurge(RetentionMessage.Poll poll) {
        List.copyOf(storedShardIds).stream()
                .filter(id -> !mirrors.containsKey(id))
                .forEach(this::deleteMirror);
        boolean isDone = deletionCount == 0;
        for (Running running : mirrors.values()) {
            isDone &= running.mirror().advancePurge(poll);
        }
        return isDone;
    }

    /** Called after each change of the placement. */
    void updateMirrors() {
        List<Integer> assignedIds = context.view().getMirroredShardIds();
        List.copyOf(storedShardIds).stream()
                .filter(id -> !assignedIds.contains(id))
                .forEach(this::deleteMirror);
        if (assignedIds.isEmpty()) {
            return;
        }
        updateTask.runAligned(PERIOD_NANOS);
        // All shards have about the same number of nodes.
        long mirrorBytes = LongStream.concat(
                        streamMemoryBytes(),
                        replicas.getShards().values().stream()
                                .mapToLong(shard -> shard.getLabelUsage().memoryBytes()))
                .max()
                .orElse(0);
        Capacity spare = capacity.get();
        long spareBytes = Math.min(spare.spareMemoryBytes() - mirrors.size() * mirrorBytes, spare.spareDiskBytes());
        if (spareBytes > mirrorBytes) {
            for (int shardId : assignedIds) {
                if (!mirrors.containsKey(shardId) && spareBytes > START_FACTOR * mirrorBytes) {
                    startMirror(shardId);
                    spareBytes -= mirrorBytes;
                }
            }
        } else if (!storedShardIds.isEmpty() && deletionCount == 0) {
            int shardId = storedShardIds.iterator().next();
            LOGGER.warn("Deleting the mirror of shard {} for lack of memory or disk. Add label servers", shardId);
            deleteMirror(shardId);
        }
    }

    private LongStream streamMemoryBytes() {
        return mirrors.values().stream().mapToLong(running -> running.mirror().getMemoryBytes());
    }

    private Directory openDirectory() {
        return context.platform().dataDirectory().openDirectory(DIRECTORY);
    }

    private void startMirror(int shardId) {
        String scratchName = "mirror-" + shardId + "-" + startCount++;
        var mirror = new LabelMirror(
                context,
                resources,
                shardId,
                replicas.getScratchDirectory().openScratchDirectory(scratchName),
                () -> openDirectory().openDirectory(Integer.toString(shardId)),
                getWorker(shardId),
                replicas.getScrubber(),
                this::findLookups,
                () -> deleteMirror(shardId));
        mirrors.put(shardId, new Running(mirror, scratchName));
        storedShardIds.add(shardId);
        rootLink.setMirroredShards(List.copyOf(mirrors.keySet()));
    }

    private void deleteMirror(int shardId) {
        Running running = mirrors.remove(shardId);
        if (running != null) {
            running.mirror().close();
            rootLink.setMirroredShards(List.copyOf(mirrors.keySet()));
        }
        storedShardIds.remove(shardId);
        deletionCount++;
        context.runOnWorker(
                getWorker(shardId),
                () -> {
                    if (running != null) {
                        replicas.getScratchDirectory().deleteEntry(running.scratchName());
                    }
                    Directory directory = openDirectory();
                    directory.deleteEntry(Integer.toString(shardId));
                    directory.sync();
                    return shardId;
                },
                _ -> deletionCount--);
    }

    /** One worker serves all incarnations of a mirror, which orders a deletion before the next opening. */
    private Executor getWorker(int shardId) {
        return workers.computeIfAbsent(shardId, _ -> context.platform().loop().createWorker(EventLoop.WorkerKind.SYNC));
    }
}
