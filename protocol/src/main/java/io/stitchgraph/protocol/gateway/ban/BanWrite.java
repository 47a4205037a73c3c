package io.stitchgraph.protocol.gateway.ban;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Blocks;
import io.stitchgraph.protocol.gateway.lookup.FencedKeys;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.VersionCheck;
import io.stitchgraph.protocol.gateway.read.WriteFence;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.WriteBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A write of bans: one part for each shard, which keeps its writeId across retries and so takes effect once. The gateway
 * supplies each node's label and summary, and the shard's leader decides which nodes change and which are skipped.
 */
public final class BanWrite extends Request<BanResult> {
    private final Services services;
    private final List<byte[]> keys;
    private final boolean banned;
    private final OptionalLong basedOnVersion;
    private final long requestHash;
    private final BanNote note;

    private final Set<ByteBuffer> skippedKeys = new HashSet<>();
    private final Set<ByteBuffer> blockedKeys = new HashSet<>();
    /** The parts that may have a position in their leader's queue. */
    private final Set<Part> queuedParts = new LinkedHashSet<>();

    private int pendingPartCount;
    private long version;

    /** keys are distinct keys of request. Without any, the result has version 0. */
    public BanWrite(Services services, List<byte[]> keys, BanRequest request, Callback<BanResult> callback) {
        super(callback);
        this.services = services;
        this.keys = keys;
        banned = request.banned();
        basedOnVersion = request.basedOnVersion();
        requestHash = hashRequest(request);
        note = request.note();
    }

    /** The shards store it, so it must not change between releases. */
    private static long hashRequest(BanRequest request) {
        return request.idempotencyKey().isEmpty() || request.basedOnVersion().isEmpty()
                ? BanGroupRequest.NO_REQUEST_HASH
                : Hashing.komihash5_0(request.basedOnVersion().getAsLong()).hashCharsToLong(request.idempotencyKey())
                        | 1;
    }

    @Override
    protected boolean selectsVersion() {
        return basedOnVersion.isEmpty();
    }

    /** basedOnVersion is checked by a pinned read that reads nothing. */
    @Override
    public void start() {
        if (keys.isEmpty()) {
            complete(new BanResult(0, List.of()));
            return;
        }
        if (basedOnVersion.isEmpty()) {
            startParts();
            return;
        }
        var onChecked = new Callback<Long>() {
            @Override
            public void handleSuccess(Long checkedVersion) {
                startParts();
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                if (code == ErrorCode.INVALID_ARGUMENT && isOrderedAlthoughSkipped(basedOnVersion.getAsLong())) {
                    startParts();
                } else {
                    fail(code, message);
                }
            }
        };
        VersionCheck.createRequest(services, basedOnVersion.getAsLong(), onChecked)
                .start();
    }

    /** An attempt without targets replaces a part's earlier one, which would otherwise block its keys until it expires. */
    @Override
    public void handleDone() {
        queuedParts.forEach(part -> part.startCall(List.of(), BanGroupRequest.NO_TICKET));
    }

    /** An unused version 1 precedes every request, like version 0, so it is safe whichever history issued it. */
    private boolean isOrderedAlthoughSkipped(long skippedVersion) {
        return skippedVersion == 1
                && services.metadataBarrier().getNewestRecoveryEpochs().isUnused(1);
    }

    private void startParts() {
        if (isDone()) {
            return;
        }
        Map<Integer, List<byte[]>> keysByShard =
                services.context().partitioner().groupByShard(keys);
        pendingPartCount = keysByShard.size();
        keysByShard.forEach((shardId, shardKeys) -> new Part(shardId).resolveKeys(shardKeys, 0));
    }

    private void finishPart(long partVersion) {
        version = Math.max(version, partVersion);
        services.context().view().observeVersion(version);
        if (--pendingPartCount == 0) {
            complete(new BanResult(version, selectKeys(skippedKeys), selectKeys(blockedKeys)));
        }
    }

    private List<byte[]> selectKeys(Set<ByteBuffer> selection) {
        return keys.stream()
                .filter(key -> selection.contains(ByteBuffer.wrap(key)))
                .toList();
    }

    private final class Part implements Lookups.Listener {
        private final int shardId;
        private final long writeId = services.context().platform().random().nextLong();
        private List<byte[]> shardKeys = List.of();
        private long[] labels = {};
        private BanGroupRequest.Target[] resolvedTargets = {};
        private Lookups.At at = Lookups.At.ANY_VERSION;
        private long firstResolvedVersion = WriteBatch.NO_LOOKUPS;
        private long resolvedVersion;
        private int pendingKeyCount;
        private boolean hasFencedKey;

        Part(int shardId) {
            this.shardId = shardId;
        }

        void resolveKeys(List<byte[]> unresolvedKeys, long minVersion) {
            Blocks blocks = services.blocks();
            blocks.requireVersion(minVersion);
            if (!banned || unresolvedKeys.stream().noneMatch(blocks::isBlocked)) {
                lookUpKeys(unresolvedKeys, minVersion);
                return;
            }
            blocks.runWhenCurrent(BanWrite.this, currentVersion -> {
                Map<Boolean, List<byte[]>> keysByBlock =
                        unresolvedKeys.stream().collect(Collectors.partitioningBy(blocks::isBlocked));
                keysByBlock.getOrDefault(true, List.of()).forEach(key -> blockedKeys.add(ByteBuffer.wrap(key)));
                skippedKeys.addAll(blockedKeys);
                lookUpKeys(keysByBlock.getOrDefault(false, List.of()), Math.max(minVersion, currentVersion));
            });
        }

        private void lookUpKeys(List<byte[]> unresolvedKeys, long minVersion) {
            at = new Lookups.At(Math.max(minVersion, services.context().view().getLatestVersion()), true);
            shardKeys = unresolvedKeys;
            labels = new long[shardKeys.size()];
            resolvedTargets = new BanGroupRequest.Target[shardKeys.size()];
            resolvedVersion = WriteBatch.NO_LOOKUPS;
            pendingKeyCount = shardKeys.size();
            hasFencedKey = false;
            if (shardKeys.isEmpty()) {
                sendAttempt(List.of(), BanGroupRequest.NO_TICKET);
            }
            services.lookups().findNodes(shardKeys, at, this);
        }

        @Override
        public Request<?> getRequest() {
            return BanWrite.this;
        }

        @Override
        public void handleFencedKey() {
            hasFencedKey = true;
        }

        @Override
        public void handleNode(int index, long label, boolean wasBanned, long readVersion) {
            resolvedVersion = Math.min(resolvedVersion, readVersion);
            labels[index] = label;
            if (label == Labels.NONE || services.heavyCache().isHeavy(label)) {
                handleSummary(index, null, readVersion);
            } else {
                services.lookups().findSummary(label, at, this, index);
            }
        }

        @Override
        public void handleSummary(int index, @Nullable Summary summary, long readVersion) {
            resolvedVersion = Math.min(resolvedVersion, readVersion);
            byte[] key = shardKeys.get(index);
            var change = new ByteWriter(32 + key.length);
            GraphChanges.writeBanChange(change, new Endpoint(key, labels[index], summary), banned);
            resolvedTargets[index] = new BanGroupRequest.Target(key, change.toByteArray());
            if (--pendingKeyCount > 0) {
                return;
            }
            if (hasFencedKey) {
                FencedKeys.scheduleLookup(
                        services.context(), BanWrite.this, () -> resolveKeys(shardKeys, at.version()));
            } else {
                firstResolvedVersion = Math.min(firstResolvedVersion, resolvedVersion);
                WriteFence.runIfAdmitted(
                        services,
                        BanWrite.this,
                        () -> sendAttempt(Arrays.asList(resolvedTargets), BanGroupRequest.NO_TICKET));
            }
        }

        private void sendAttempt(List<BanGroupRequest.Target> targets, long ticket) {
            // After a pause of this process, a response can be handled before the timer that fails the request.
            if (computeRemainingNanos(services.context().getNanoTime()) <= 0) {
                failForTimeout();
                return;
            }
            markPossiblyStored();
            queuedParts.add(this);
            startCall(targets, ticket);
        }

        private void startCall(List<BanGroupRequest.Target> targets, long ticket) {
            var attempt = new BanGroupRequest(
                    writeId,
                    requestHash,
                    firstResolvedVersion,
                    resolvedVersion,
                    targets.isEmpty() ? 0 : services.recentChanges().boundLastRemoval(resolvedVersion),
                    banned,
                    basedOnVersion,
                    note,
                    /* clearsNote= */ getImportId() != ImportState.NO_IMPORT,
                    ticket,
                    targets);
            services.dispatcher()
                    .startCall(
                            shardId,
                            attempt,
                            Call.createFor(BanWrite.this, response -> handleResponse(targets, response)));
        }

        private void handleResponse(List<BanGroupRequest.Target> targets, CallResponse response) {
            if (response.status() == CallResponse.Status.OK) {
                queuedParts.remove(this);
                finishPart(response.value());
            } else if (response.payload().length() == 0) {
                resolveKeys(targets.stream().map(BanGroupRequest.Target::key).toList(), response.value());
            } else {
                handleRefusal(targets, BanGroupRequest.Refusal.decode(response.payload()));
            }
        }

        private void handleRefusal(List<BanGroupRequest.Target> targets, BanGroupRequest.Refusal refusal) {
            refusal.skippedIndexes()
                    .forEach(index ->
                            skippedKeys.add(ByteBuffer.wrap(targets.get(index).key())));
            // An attempt without targets is still logged, so that the request gets a fresh version.
            sendAttempt(
                    targets.stream()
                            .filter(target -> !skippedKeys.contains(ByteBuffer.wrap(target.key())))
                            .toList(),
                    refusal.ticket());
        }
    }
}
