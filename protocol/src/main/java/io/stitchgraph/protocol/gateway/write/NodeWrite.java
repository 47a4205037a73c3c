package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Blocks;
import io.stitchgraph.protocol.gateway.lookup.FencedKeys;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.WriteFence;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the absent nodes among some keys unless they are blocked: the root gets a pair of each with itself. */
final class NodeWrite extends Request<Long> implements ReadVersions.Waiter {
    private final Services services;
    private final List<byte[]> keys;
    private int pendingPartCount;
    private long version;

    /** The lowest version at which this attempt has found or created one of the nodes. */
    private long firstVersion;

    NodeWrite(Services services, List<byte[]> keys, Callback<Long> callback) {
        super(callback);
        this.services = services;
        this.keys = keys;
    }

    /** An older lookup could find a node whose removal was done before this write began. */
    @Override
    protected boolean selectsVersion() {
        return true;
    }

    @Override
    public void start() {
        firstVersion = Long.MAX_VALUE;
        services.readVersions().confirmVersion(this);
    }

    @Override
    public void handleConfirmation(ReadVersions.Confirmation confirmation) {
        if (isDone()) {
            return;
        }
        Map<Integer, List<byte[]>> keysByShard =
                services.context().partitioner().groupByShard(keys);
        pendingPartCount = keysByShard.size();
        keysByShard.forEach((shardId, shardKeys) -> startPart(shardId, shardKeys, confirmation.version()));
    }

    private void startPart(int shardId, List<byte[]> shardKeys, long minVersion) {
        Blocks blocks = services.blocks();
        if (shardKeys.stream().noneMatch(blocks::isBlocked)) {
            new Part(shardId, shardKeys).resolveKeys(minVersion);
            return;
        }
        blocks.runWhenCurrent(this, currentVersion -> {
            List<byte[]> allowedKeys =
                    shardKeys.stream().filter(key -> !blocks.isBlocked(key)).toList();
            if (allowedKeys.isEmpty()) {
                finishPart(currentVersion);
            } else {
                new Part(shardId, allowedKeys).resolveKeys(Math.max(minVersion, currentVersion));
            }
        });
    }

    private void finishPart(long partVersion) {
        version = Math.max(version, partVersion);
        services.context().view().observeVersion(version);
        if (--pendingPartCount == 0) {
            services.recentChanges().testForRemoval(this, firstVersion, version, mayHaveRemoval -> {
                if (mayHaveRemoval) {
                    start();
                } else {
                    complete(version);
                }
            });
        }
    }

    @Override
    public void handleUnavailable() {
        fail(ErrorCode.UNAVAILABLE, services.dispatcher().describeUnavailable(Placement.ROOT));
    }

    /** One attempt on one shard. */
    private final class Part implements Lookups.Listener {
        private final int shardId;
        private final List<byte[]> shardKeys;
        private final ByteWriter changes = new ByteWriter();
        private long resolvedVersion = WriteBatch.NO_LOOKUPS;
        private int resolvedCount;
        private boolean hasFencedKey;

        Part(int shardId, List<byte[]> shardKeys) {
            this.shardId = shardId;
            this.shardKeys = shardKeys;
        }

        void resolveKeys(long minVersion) {
            var at = new Lookups.At(
                    Math.max(minVersion, services.context().view().getLatestVersion()), true);
            services.lookups().findNodes(shardKeys, at, this);
        }

        @Override
        public Request<?> getRequest() {
            return NodeWrite.this;
        }

        @Override
        public void handleFencedKey() {
            hasFencedKey = true;
        }

        @Override
        public void handleNode(int index, long label, boolean banned, long readVersion) {
            version = Math.max(version, readVersion);
            if (label == Labels.NONE) {
                var node = new Endpoint(shardKeys.get(index), Labels.NONE, null);
                GraphChanges.writePair(changes, node, node);
                resolvedVersion = Math.min(resolvedVersion, readVersion);
            } else {
                firstVersion = Math.min(firstVersion, readVersion);
            }
            if (++resolvedCount < shardKeys.size()) {
                return;
            }
            if (hasFencedKey) {
                FencedKeys.scheduleLookup(
                        services.context(), NodeWrite.this, () -> startPart(shardId, shardKeys, readVersion));
            } else {
                WriteFence.runIfAdmitted(services, NodeWrite.this, () -> appendChanges(readVersion));
            }
        }

        private void appendChanges(long readVersion) {
            if (changes.getLength() == 0) {
                finishPart(readVersion);
            } else {
                markPossiblyStored();
                var batch = new WriteBatch(resolvedVersion, Bytes.wrap(changes), Bytes.EMPTY, null);
                services.dispatcher()
                        .startCall(
                                shardId,
                                new GroupRequest.Append(batch),
                                Call.createFor(NodeWrite.this, this::handleAssignment));
            }
        }

        @Override
        public void handleSummary(int index, @Nullable Summary summary, long readVersion) {
            throw new IllegalStateException("a write of nodes looks up no summary");
        }

        private void handleAssignment(CallResponse response) {
            if (response.status() == CallResponse.Status.OK) {
                firstVersion = Math.min(firstVersion, response.value());
                finishPart(response.value());
            } else {
                services.blocks().requireVersion(response.value());
                startPart(shardId, shardKeys, response.value());
            }
        }
    }
}
