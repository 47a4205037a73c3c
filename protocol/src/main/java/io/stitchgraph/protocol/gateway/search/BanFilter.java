package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys that have ever been banned, so that a search looks up few of the nodes that it visits. It is
 * loaded from the shards for the gateway's first search, and then follows the ban hashes in the root's stream.
 *
 * <p>Invariant: it has every key that is banned at loadedVersion, and every ban change in (streamStartVersion, lastVersion].
 * After a gap in the stream, or a version whose hashes are unknown, searches look up every node until it has loaded what the shards
 * have added. Owned by the event loop.
 */
final class BanFilter {
    private static final long NOT_LOADED = -1;
    private static final long LOAD_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long RETRY_NANOS = 200 * MILLISECOND;
    private static final int MAX_RETRY_COUNT = 5;
    private static final int PAGE_LIMIT = 512;

    /** All gateways load at the same time, so this bounds the share of the cluster that checks lose. */
    private static final int MAX_PARALLEL_SHARDS = 64;

    private static final int BITS_PER_KEY = 4;
    private static final int FIRST_WORD_COUNT = 1024;
    private static final int GROWTH_FACTOR = 4;

    /** At this load, about 1 in 1,000 other keys passes the filter. */
    private static final int MAX_KEYS_PER_WORD = 2;

    private static final int BIT_INDEX_BITS = 6;

    /** 2^64 divided by the golden ratio. */
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ServerContext context;
    private final Dispatcher dispatcher;
    /** For each shard, the version through which the filter has its ban changes. Versions are never reused. */
    private final long[] shardVersions;
    /** Empty until the first load. Each key has its bits in one word. */
    private long[] words = {};

    private long keyCount;
    private long streamStartVersion;
    private long lastVersion;
    private long loadedVersion = NOT_LOADED;
    private long nextLoadNanos;
    private @Nullable Load load;

    BanFilter(ServerContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
        shardVersions = new long[context.settings().shardCount()];
        nextLoadNanos = context.getNanoTime();
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        if (update.version() <= lastVersion) {
            return;
        }
        Bytes banHashes = update.banHashes();
        if (words.length == 0 || update.previousVersion() != lastVersion || banHashes == null) {
            if (isCurrent()) {
                Arrays.fill(shardVersions, lastVersion);
            }
            streamStartVersion = update.version();
        } else {
            for (ByteReader hashes = banHashes.openReader(); hashes.hasRemaining(); ) {
                addHash(hashes.readInt());
            }
            growIfFull();
        }
        lastVersion = update.version();
    }

    /** Returns true if the filter has every key that is banned at version. */
    boolean isCompleteAt(long version) {
        return isCurrent() && loadedVersion <= version && version <= lastVersion;
    }

    /** Returns true if the filter is complete at the newest version that the root has published to this server. */
    boolean isCurrent() {
        return streamStartVersion <= loadedVersion;
    }

    /** Takes the {@link ChangeDigest#shortenHash short hash} of a key. */
    boolean mayContainHash(int hash) {
        long mask = computeMask(hash);
        return (words[hash & (words.length - 1)] & mask) == mask;
    }

    /** Starts a load in the background, unless the filter is current. */
    void loadMissingBans() {
        if (isCurrent() || load != null || lastVersion == 0 || context.getNanoTime() - nextLoadNanos < 0) {
            return;
        }
        if (words.length == 0) {
            words = new long[Integer.highestOneBit(context.getKnob("banFilterWordCount", 1, FIRST_WORD_COUNT))];
        }
        context.addCount(Counter.BAN_FILTER_LOADS, 1);
        var newLoad = new Load(lastVersion);
        load = newLoad;
        newLoad.startShards();
    }

    private void addHash(int hash) {
        keyCount += mayContainHash(hash) ? 0 : 1;
        words[hash & (words.length - 1)] |= computeMask(hash);
    }

    /** Returns true if it has replaced a full filter by a larger one, which the next load fills. */
    private boolean growIfFull() {
        long wordCount = (long) GROWTH_FACTOR * words.length;
        if (keyCount <= (long) MAX_KEYS_PER_WORD * words.length
                || wordCount * Long.BYTES
                        > context.platform().memory().getBudget().getBanFilterBytes(context.gatewayCount())) {
            return false;
        }
        words = new long[(int) wordCount];
        keyCount = 0;
        loadedVersion = NOT_LOADED;
        load = null;
        Arrays.fill(shardVersions, 0);
        return true;
    }

    private static long computeMask(int hash) {
        long bits = hash * HASH_MULTIPLIER;
        long mask = 0;
        for (int index = 1; index <= BITS_PER_KEY; index++) {
            mask |= 1L << (bits >>> (Long.SIZE - index * BIT_INDEX_BITS));
        }
        return mask;
    }

    /** Reads the ban changes of all shards up to one version. A load that fails leaves its complete shards to the next. */
    private final class Load {
        private final long version;
        private int startedShardCount;
        private int finishedShardCount;

        Load(long version) {
            this.version = version;
        }

        /** Gateways begin with different shards. */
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
            dispatcher.callGroup(shardId, scan, () -> load != this, response -> {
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
            if (growIfFull()) {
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
