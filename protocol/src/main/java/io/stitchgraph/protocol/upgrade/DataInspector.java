package io.stitchgraph.protocol.upgrade;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MigrationMessage.Digest;
import io.stitchgraph.protocol.message.MigrationMessage.Inventory;
import io.stitchgraph.protocol.message.MigrationMessage.Probe;
import io.stitchgraph.protocol.message.MigrationMessage.ReplicaExtent;
import io.stitchgraph.protocol.message.MigrationMessage.TermRange;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardDigests;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Describes this server's data for the migration, and computes its digests. The data does not change meanwhile, because the
 * replicas get no message. Owned by the event loop.
 */
final class DataInspector {
    /** A read error may be transient, so the inventory of a damaged server is taken again after this time. */
    private static final long RETRY_NANOS = 1000 * MILLISECOND;

    /** The entries of a log from firstIndex. A checkpoint during the migration releases them in the log itself. */
    private record LogSuffix(long firstIndex, List<Entry> entries) {}

    private final ServerContext context;
    private final LocalData data;
    private final Map<Integer, LogSuffix> logs = new HashMap<>();
    private final Map<Probe, Long> digests = new HashMap<>();
    private final Set<Probe> requestedProbes = new HashSet<>();
    private @Nullable Inventory inventory;
    private @Nullable Long failureNanos;
    private long inventoryId;
    private int inventoryHash;
    private String problem = "";
    private boolean isCheckingLabels;
    private boolean hasCheckedLabels;

    DataInspector(ServerContext context, LocalData data) {
        this.context = context;
        this.data = data;
    }

    /** Returns why this server cannot take part, whatever the others hold, or an empty string. */
    String getProblem() {
        return problem;
    }

    Inventory createEmptyInventory() {
        return new Inventory(0, 0, 0, 0, RecoveryEpochs.INITIAL, List.of());
    }

    /** Returns null until the replicas have applied their committed entries and loaded their labels. */
    @Nullable
    Inventory findInventory() {
        ReplicationHost host = data.getHost();
        if (failureNanos != null && context.getNanoTime() - failureNanos > RETRY_NANOS) {
            releaseData();
        }
        if (inventory == null
                && data.hasLoadedVersions()
                && host.getStoredGroupIds().stream().noneMatch(host::isReplaying)
                && hasCheckedLabels()) {
            inventory = takeInventory();
        }
        return inventory;
    }

    /** Returns the digests of probes that are finished, and starts to compute the others. */
    List<Digest> requestDigests(List<Probe> probes) {
        probes.stream()
                .filter(requestedProbes::add)
                .collect(Collectors.groupingBy(Probe::groupId, TreeMap::new, Collectors.toList()))
                .forEach(this::computeDigests);
        return probes.stream()
                .filter(digests::containsKey)
                .map(probe -> new Digest(probe, Objects.requireNonNull(digests.get(probe))))
                .toList();
    }

    /** Forgets the inventory and its digests. */
    void releaseData() {
        inventory = null;
        failureNanos = null;
        logs.clear();
        digests.clear();
        requestedProbes.clear();
    }

    private Inventory takeInventory() {
        Announcement announcement = data.createAnnouncement();
        var placement = new ByteWriter();
        announcement.placement().encode(placement);
        RootReplica root = data.getRoot();
        List<ReplicaExtent> replicas = data.getHost().getStoredGroupIds().stream()
                .map(this::measureReplica)
                .toList();
        if (replicas.stream().anyMatch(replica -> !replica.damage().isEmpty())) {
            failureNanos = context.getNanoTime();
        }
        // An inventory that a retry has changed gets a new id, so that no query for the old one is answered.
        int contentHash = replicas.hashCode();
        if (inventoryId == 0 || contentHash != inventoryHash) {
            inventoryId = context.platform().random().nextLong() | 1;
            inventoryHash = contentHash;
        }
        return new Inventory(
                inventoryId,
                announcement.placement().epoch(),
                CheckedFiles.computeChecksum(placement.getArray(), 0, placement.getLength()),
                root == null ? 0 : root.findLoggedPlacementEpoch(data.getHost().getStoredLog(Placement.ROOT)),
                announcement.recoveryEpochs(),
                replicas);
    }

    private ReplicaExtent measureReplica(int groupId) {
        GroupLog log = data.getHost().getStoredLog(groupId);
        long firstIndex = log.getBaseIndex() + 1;
        List<Entry> entries = LongStream.rangeClosed(firstIndex, log.getLastIndex())
                .mapToObj(log::getEntry)
                .toList();
        logs.put(groupId, new LogSuffix(firstIndex, entries));
        List<TermRange> ranges = new ArrayList<>();
        for (int start = 0, end = 1; start < entries.size(); end++) {
            if (end == entries.size()
                    || entries.get(end).term() != entries.get(start).term()) {
                ranges.add(new TermRange(entries.get(start).term(), firstIndex + start, firstIndex + end - 1));
                start = end;
            }
        }
        ShardReplica replica = data.getShards().get(groupId);
        ShardDigests shard = replica == null ? null : replica.getDigests();
        String damage = data.getHost().findStateDamage(groupId);
        if (damage == null && shard != null) {
            damage = shard.findHistoryDamage();
        }
        return new ReplicaExtent(
                groupId,
                Objects.requireNonNullElse(damage, ""),
                log.createCheckpoint("", log.getCommitIndex()),
                ranges,
                shard == null ? 0 : shard.getHistoryVersion(),
                shard == null ? 0 : shard.getEdgeVersion(),
                shard == null ? 0 : shard.getBanCutIndex());
    }

    /** Each key of a history of release 0.3.0 shows its shard and hash seed, unless there is only one shard. */
    private boolean hasCheckedLabels() {
        ShardReplica shard = data.getShards().get(0);
        if (hasCheckedLabels || shard == null || context.settings().shardCount() > 1) {
            return true;
        }
        if (!isCheckingLabels) {
            isCheckingLabels = true;
            shard.getDigests().findUnconnectedEdge(edge -> {
                hasCheckedLabels = edge == null;
                if (edge != null) {
                    problem = "has files of two clusters: history/0/deltas lacks a stored edge of version="
                            + edge.version();
                }
            });
        }
        return false;
    }

    private void computeDigests(int groupId, List<Probe> probes) {
        ShardReplica shard = data.getShards().get(groupId);
        List<Probe> edgeProbes = probes.stream()
                .filter(probe -> probe.kind() == Probe.Kind.EDGES)
                .toList();
        for (Probe probe : probes) {
            Consumer<long @Nullable []> onDone =
                    createRecorder(probe.kind() == Probe.Kind.EDGES ? edgeProbes : List.of(probe));
            if (probe.kind() == Probe.Kind.LOG) {
                computeLogDigest(probe, onDone);
            } else if (shard == null) {
                onDone.accept(null);
            } else if (probe.kind() == Probe.Kind.HISTORY) {
                shard.getDigests().computeHistoryDigest(probe.last(), onDone);
            } else if (probe.kind() == Probe.Kind.BANS) {
                shard.getDigests().computeBanDigest(onDone);
            } else if (probe.equals(edgeProbes.getFirst())) {
                shard.getDigests()
                        .computeEdgeDigests(
                                edgeProbes.stream().mapToLong(Probe::last).toArray(), onDone);
            }
        }
    }

    /** After a failed read the replica knows of its damage, so the next inventory reports it. */
    private Consumer<long @Nullable []> createRecorder(List<Probe> probes) {
        Inventory probedInventory = inventory;
        return values -> {
            if (!Objects.equals(inventory, probedInventory)) {
                return;
            }
            if (values == null) {
                failureNanos = context.getNanoTime();
                return;
            }
            for (int index = 0; index < values.length; index++) {
                digests.put(probes.get(index), values[index]);
            }
        };
    }

    private void computeLogDigest(Probe probe, Consumer<long @Nullable []> onDone) {
        LogSuffix log = Objects.requireNonNull(logs.get(probe.groupId()));
        List<Entry> entries = log.entries()
                .subList((int) (probe.first() - log.firstIndex()), (int) (probe.last() - log.firstIndex() + 1));
        context.runOnWorker(
                context.platform().loop().createWorker(EventLoop.WorkerKind.BACKGROUND),
                () -> {
                    var checksum = new CRC32C();
                    var writer = new ByteWriter();
                    for (Entry entry : entries) {
                        entry.encode(writer);
                        checksum.update(writer.getArray(), 0, writer.getLength());
                        writer.truncate(0);
                    }
                    return new long[] {checksum.getValue()};
                },
                onDone);
    }
}
