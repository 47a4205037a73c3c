package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.WriteBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A write of bans: one part for each shard, which keeps its writeId across retries and so takes effect once. */
final class BanWrite extends Request<Long> {
    private static final long MAX_BACKOFF_NANOS = 20 * MILLISECOND;

    private final Services services;
    private final List<byte[]> keys;
    private final boolean banned;
    private int pendingPartCount;
    private long version;

    BanWrite(Services services, List<byte[]> keys, boolean banned, Callback<Long> callback) {
        super(callback);
        this.services = services;
        this.keys = keys;
        this.banned = banned;
    }

    @Override
    void start() {
        Map<Integer, List<byte[]>> keysByShard = keys.stream()
                .map(ByteBuffer::wrap)
                .distinct()
                .map(ByteBuffer::array)
                .collect(Collectors.groupingBy(
                        services.context().partitioner()::getShard, TreeMap::new, Collectors.toList()));
        pendingPartCount = keysByShard.size();
        keysByShard.forEach((shardId, shardKeys) -> new Part(shardId, shardKeys).resolveKeys(0));
    }

    private final class Part implements Lookups.Listener {
        private final int shardId;
        private final List<byte[]> shardKeys;
        private final long writeId = services.context().platform().random().nextLong();
        private final long[] labels;
        private ByteWriter changes = new ByteWriter();
        private Lookups.At at = new Lookups.At(0, true);
        private long firstResolvedVersion = WriteBatch.NO_FACTS;
        private long resolvedVersion;
        private int pendingKeyCount;
        private int attemptCount;

        Part(int shardId, List<byte[]> shardKeys) {
            this.shardId = shardId;
            this.shardKeys = shardKeys;
            labels = new long[shardKeys.size()];
        }

        void resolveKeys(long minVersion) {
            at = new Lookups.At(Math.max(minVersion, services.context().view().getLatestVersion()), true);
            changes = new ByteWriter();
            resolvedVersion = WriteBatch.NO_FACTS;
            pendingKeyCount = shardKeys.size();
            for (int index = 0; index < shardKeys.size(); index++) {
                byte[] key = shardKeys.get(index);
                services.lookups()
                        .findNode(key, services.context().partitioner().hashKey(key), at, this, index);
            }
        }

        @Override
        public Request<?> getRequest() {
            return BanWrite.this;
        }

        @Override
        public void handleNode(int index, long label, boolean wasBanned, long readVersion) {
            resolvedVersion = Math.min(resolvedVersion, readVersion);
            labels[index] = label;
            if (wasBanned == banned) {
                finishKey();
            } else if (label == Labels.NONE || services.heavyCache().isHeavy(label)) {
                handleSummary(index, null, readVersion);
            } else {
                services.lookups().findSummary(label, at, this, index);
            }
        }

        @Override
        public void handleSummary(int index, @Nullable Summary summary, long readVersion) {
            resolvedVersion = Math.min(resolvedVersion, readVersion);
            GraphChanges.writeBanChange(changes, new Endpoint(shardKeys.get(index), labels[index], summary), banned);
            finishKey();
        }

        private void finishKey() {
            if (--pendingKeyCount > 0) {
                return;
            }
            firstResolvedVersion = Math.min(firstResolvedVersion, resolvedVersion);
            var identity = new WriteBatch.BanWrite(writeId, firstResolvedVersion, shardKeys);
            var batch = new WriteBatch(resolvedVersion, Bytes.wrap(changes), Bytes.EMPTY, identity);
            services.dispatcher()
                    .startCall(
                            shardId, new Operation.Append(batch), Call.createFor(BanWrite.this, this::handleOutcome));
        }

        private void handleOutcome(CallResponse response) {
            ServerContext context = services.context();
            if (response.status() == CallResponse.Status.RESOLVE_AGAIN) {
                long maxBackoffNanos = Math.min(
                        MAX_BACKOFF_NANOS + 2 * context.getSlackNanos(),
                        ++attemptCount * (MILLISECOND + 4 * context.getBatchNanos()));
                long backoffNanos = context.platform().random().nextLong(maxBackoffNanos);
                context.platform().loop().schedule(backoffNanos, () -> resolveKeys(response.value()));
                return;
            }
            version = Math.max(version, response.value());
            context.view().observeVersion(version);
            if (--pendingPartCount == 0) {
                complete(version);
            }
        }
    }
}
