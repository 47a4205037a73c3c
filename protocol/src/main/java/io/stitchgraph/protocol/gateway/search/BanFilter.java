package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.ball.BallTable;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One server's set of the short hashes of the keys that have ever been banned, so that a search looks up few of the nodes that it visits.
 * It is loaded from the shards for the server's first search, and then follows the ban hashes in the root's stream. It grows in place.
 *
 * <p>Invariant: it has every key that is banned at loadedVersion, and every ban change in (streamStartVersion, lastVersion].
 * After a gap in the stream, or a version whose hashes are unknown, searches look up every node until it has loaded what the shards
 * have added. So they do once it has exceeded its memory. Owned by the protocol loop, except where noted.
 */
public final class BanFilter {
    private static final long NOT_LOADED = -1;
    private static final long LOAD_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long RETRY_NANOS = 200 * MILLISECOND;
    private static final int MAX_RETRY_COUNT = 5;
    private static final int PAGE_LIMIT = 512;

    /** All servers load at the same time, so this bounds the share of the cluster that checks lose. */
    private static final int MAX_PARALLEL_SHARDS = 64;

    /** The low bits of a hash take the role of the table's shard, which keeps its buckets short. A power of two. */
    private static final int PARTITION_COUNT = 64;

    /** The filter has every key that is banned at one of these versions. */
    private record VersionRange(long firstVersion, long lastVersion) {}

    private final ServerContext context;
    private final GroupCaller caller;
    /** For each shard, the version through which the filter has its ban changes. Versions are never reused. */
    private final long[] shardVersions;

    /** Has each hash at distance 0. */
    private final BallTable hashes = new BallTable(PARTITION_COUNT);

    /** Null unless it ends at lastVersion. */
    private volatile @Nullable VersionRange completeRange;

    private boolean hasStarted;
    private long streamStartVersion;
    private long lastVersion;
    private long loadedVersion = NOT_LOADED;
    private long nextLoadNanos;
    private @Nullable Load load;

    public BanFilter(ServerContext context, GroupCaller caller) {
        this.context = context;
        this.caller = caller;
        shardVersions = new long[context.settings().shardCount()];
        nextLoadNanos = context.getNanoTime();
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        if (update.version() <= lastVersion) {
            return;
        }
        Bytes banHashes = update.banHashes();
        if (!hasStarted || isFull() || update.previousVersion() != lastVersion || banHashes == null) {
            if (isCurrent()) {
                Arrays.fill(shardVersions, lastVersion);
            }
            streamStartVersion = update.version();
        } else {
            for (ByteReader reader = banHashes.openReader(); reader.hasRemaining(); ) {
                addHash(reader.readInt());
            }
        }
        lastVersion = update.version();
        publishRange();
    }

    /** Starts a load in the background, unless the filter is current. */
    public void loadMissingBans() {
        if (isCurrent() || load != null || lastVersion == 0 || isFull() || context.getNanoTime() - nextLoadNanos < 0) {
            return;
        }
        hasStarted = true;
        context.addCount(Counter.BAN_FILTER_LOADS, 1);
        var newLoad = new Load(lastVersion);
        load = newLoad;
        newLoad.startShards();
    }

    /** Returns true if the filter has every key that is banned at version. Thread-safe. */
    boolean isCompleteAt(long version) {
        VersionRange range = completeRange;
        return range != null && range.firstVersion() <= version && version <= range.lastVersion();
    }

    /** Returns true if the filter is complete at the newest version that the root has published to this server. Thread-safe. */
    boolean isCurrent() {
        return completeRange != null;
    }

    /** Takes the {@link ChangeDigest#shortenHash short hash} of a key. Thread-safe. */
    boolean mayContainHash(int hash) {
        return hashes.getDistance(hash & (PARTITION_COUNT - 1), hash) == 0;
    }

    private void addHash(int hash) {
        hashes.addNode(hash & (PARTITION_COUNT - 1), hash, 0);
        hashes.flushEntries();
    }

    private boolean isFull() {
        return hashes.getByteCount() > context.platform().memory().getBudget().getBanFilterBytes();
    }

    private void publishRange() {
        completeRange = streamStartVersion <= loadedVersion ? new VersionRange(loadedVersion, lastVersion) : null;
    }

    /** Reads the ban changes of all shards up to one version. A load that fails leaves its complete shards to the next. */
    private final class Load {
        private final long version;
        private int startedShardCount;
        private int finishedShardCount;

        Load(long version) {
            this.version = version;
        }

        /** Servers begin with different shards. */
        void startShards() {
            while (startedShardCount < Math.min(shardVersions.length, finishedShardCount + MAX_PARALLEL_SHARDS)) {
                readPage((context.serverId() + startedShardCount++) % shardVersions.length, new byte[0], 0);
            }
        }

        private void readPage(int shardId, byte[] position, int retryCount) {
            var scan = new GroupRequest.Scan(
                    GroupRequest.Scan.Kind.BAN_CHANGES,
                    shardVersions[shardId],
                    version,
                    position,
                    context.getKnob("banFilterPageLimit", 1, PAGE_LIMIT));
            caller.callGroup(shardId, scan, () -> load != this, response -> {
                if (load != this) {
                    return;
                }
                if (response != null) {
                    handlePage(shardId, response);
                } else if (retryCount < MAX_RETRY_COUNT) {
                    context.platform().loop().schedule(RETRY_NANOS, () -> {
                        if (load == this) {
                            readPage(shardId, position, retryCount + 1);
                        }
                    });
                } else {
                    endLoad();
                }
            });
        }

        private void handlePage(int shardId, CallResponse response) {
            Slice<BanChange> page = GroupRequest.Scan.decodeSlice(response.payload(), BanChange::decode);
            for (BanChange change : page.items()) {
                addHash(ChangeDigest.shortenHash(context.partitioner().hashKey(change.node())));
            }
            if (isFull()) {
                endLoad();
                return;
            }
            byte[] nextPosition = page.nextPosition();
            if (nextPosition != null) {
                readPage(shardId, nextPosition, 0);
                return;
            }
            shardVersions[shardId] = version;
            if (++finishedShardCount == shardVersions.length) {
                loadedVersion = version;
                publishRange();
                endLoad();
            } else {
                startShards();
            }
        }

        private void endLoad() {
            load = null;
            nextLoadNanos = context.getNanoTime() + LOAD_INTERVAL_NANOS;
        }
    }
}
