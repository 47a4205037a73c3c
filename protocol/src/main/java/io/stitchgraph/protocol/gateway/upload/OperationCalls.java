package io.stitchgraph.protocol.gateway.upload;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.coordinator.RootCaller;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.AbsenceCheck;
import io.stitchgraph.protocol.gateway.read.ComponentReads;
import io.stitchgraph.protocol.gateway.read.ImportCalls;
import io.stitchgraph.protocol.gateway.read.RangeReads;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.TimeReads;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.PartEnd;
import io.stitchgraph.protocol.operation.RemovalDefinition;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A gateway's calls about operations, which the root's leader answers. Owned by the event loop. */
public final class OperationCalls implements OperationService, RootCaller {
    private static final int MAX_CALL_COUNT = 256;
    private static final long INTERNAL_TIMEOUT_MILLIS = 2000;

    private static final int REQUEST_TAG_MASK = (1 << 20) - 1;

    private final Services services;
    private final Admission admission;
    private final Admission internalAdmission;
    private final Uploads uploads;
    private final ImportCalls imports;

    public OperationCalls(Services services, ImportCalls imports) {
        this.imports = imports;
        this.services = services;
        admission = new Admission(services.context(), "calls about operations");
        internalAdmission = new Admission(services.context(), "calls about operations");
        uploads = new Uploads(services, this);
    }

    @Override
    public void startLoad(
            String name, int partCount, LoadPart part, long timeoutMillis, Callback<OperationStatus> callback) {
        imports.runIfWritable(
                timeoutMillis, callback, remainingMillis -> joinLoad(name, partCount, part, remainingMillis, callback));
    }

    private void joinLoad(
            String name, int partCount, LoadPart part, long timeoutMillis, Callback<OperationStatus> callback) {
        var start = new OperationChange.Start(createDefinition(OperationKind.LOAD, name, 0, partCount), part);
        startOperation(
                start,
                /* writesGraph= */ true,
                timeoutMillis,
                callback,
                status -> {
                    OperationRecord load = status.record();
                    LoadPart known = load.findPart(part.number());
                    if (load.definition().partCount() != partCount) {
                        callback.handleFailure(
                                ErrorCode.INVALID_ARGUMENT,
                                "partCount=%d differs from partCount=%d of the load with this name"
                                        .formatted(partCount, load.definition().partCount()));
                    } else if (known != null && !canJoinPart(known, part.inputId())) {
                        callback.handleFailure(ErrorCode.INVALID_ARGUMENT, describeOtherInput(load, known));
                    } else {
                        callback.handleSuccess(status);
                    }
                });
    }

    @Override
    public Partitioner getPartitioner() {
        return services.context().partitioner();
    }

    @Override
    public void stageEdges(String publicId, LoadBatch batch, long timeoutMillis, Callback<LoadReceipts> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        findRecord(
                publicId,
                timeoutMillis,
                callback,
                load -> uploads.stageEdges(load, batch, remainingMillis.getAsLong(), callback));
    }

    @Override
    public void finishPart(
            String publicId, PartEnd end, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        imports.runIfAdmitted(
                timeoutMillis, callback, remainingMillis -> logPartEnd(publicId, end, remainingMillis, callback));
    }

    private void logPartEnd(
            String publicId, PartEnd end, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        changeOperation(
                publicId,
                id -> new OperationChange.FinishPart(id, end),
                timeoutMillis,
                forwardFailure(callback, status -> {
                    LoadPart part = status.map(found -> found.record().findPart(end.partNumber()))
                            .orElse(null);
                    if (status.isPresent() && part == null) {
                        callback.handleFailure(
                                ErrorCode.INVALID_ARGUMENT, "part=" + end.partNumber() + " has not begun");
                    } else if (part != null && part.differsFrom(end)) {
                        callback.handleFailure(
                                ErrorCode.INVALID_ARGUMENT,
                                describeOtherInput(status.get().record(), part));
                    } else {
                        callback.handleSuccess(status);
                    }
                }));
    }

    @Override
    public void startAudit(String requestId, ReadMode mode, long timeoutMillis, Callback<OperationStatus> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        Callback<Components> onVersion = forwardFailure(callback, components -> {
            long version = components.stamp().version();
            var start = new OperationChange.Start(createDefinition(OperationKind.AUDIT, requestId, version, 0), null);
            startOperation(
                    start,
                    /* writesGraph= */ false,
                    remainingMillis.getAsLong(),
                    callback,
                    status -> {
                        if (mode instanceof ReadMode.Pinned
                                && status.record().definition().version() != version) {
                            refuseReusedId(status, callback);
                        } else {
                            callback.handleSuccess(status);
                        }
                    });
        });
        admission.startRequest(
                ComponentReads.createRead(services, List.of(), mode, onVersion), 1, MAX_CALL_COUNT, timeoutMillis);
    }

    @Override
    public void startRemoval(
            String requestId, RemovalRequest request, long timeoutMillis, Callback<OperationStatus> callback) {
        LongConsumer start = remainingMillis -> selectRemovalRule(requestId, request, remainingMillis, callback);
        if (request.isDryRun()) {
            start.accept(timeoutMillis);
        } else {
            imports.runIfAdmitted(timeoutMillis, callback, start);
        }
    }

    private void selectRemovalRule(
            String requestId, RemovalRequest request, long timeoutMillis, Callback<OperationStatus> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        boolean blocks = request.selector() instanceof RemovalRequest.Nodes nodes && nodes.blocks();
        Function<RemovalRule, byte[]> encodeRemoval = rule ->
                new RemovalDefinition(rule, blocks, request.removesIsolatedNodes(), request.isDryRun()).encodeBytes();
        Consumer<RemovalRule> start = rule -> {
            byte[] removal = encodeRemoval.apply(rule);
            startRemoval(
                    requestId,
                    removal,
                    getPartitioner().hashKey(removal),
                    request.isDryRun(),
                    remainingMillis.getAsLong(),
                    callback);
        };
        switch (request.selector()) {
            case RemovalRequest.Edges(List<Edge> edges) -> start.accept(new RemovalRule.Edges(edges));
            case RemovalRequest.Nodes nodes -> start.accept(new RemovalRule.Nodes(nodes.keys()));
            case RemovalRequest.Versions range -> {
                Callback<Long> onValid = forwardFailure(
                        callback,
                        _ -> start.accept(new RemovalRule.VersionRange(range.fromVersion(), range.toVersion())));
                admission.startRequest(
                        RangeReads.createBoundsCheck(services, range, onValid), 1, MAX_CALL_COUNT, timeoutMillis);
            }
            case RemovalRequest.LastSeenBefore(long epochMillis) -> {
                // A retry may find a later period for the same time.
                long requestHash =
                        getPartitioner().hashKey(encodeRemoval.apply(new RemovalRule.Expiry(Math.max(0, epochMillis))));
                Callback<Long> onPeriod = forwardFailure(
                        callback,
                        version -> startRemoval(
                                requestId,
                                encodeRemoval.apply(new RemovalRule.Expiry(version)),
                                requestHash,
                                request.isDryRun(),
                                remainingMillis.getAsLong(),
                                callback));
                admission.startRequest(
                        TimeReads.createPeriodRead(services, epochMillis, onPeriod), 1, MAX_CALL_COUNT, timeoutMillis);
            }
            case RemovalRequest.Load(String publicId) ->
                findLoadVersion(
                        publicId, remainingMillis, callback, version -> start.accept(new RemovalRule.Load(version)));
        }
    }

    @Override
    public void changeSettings(Map<Setting, OptionalDouble> changes, long timeoutMillis, Callback<Settings> callback) {
        // Revision 0 replaces nothing, so the first call is a read.
        replaceSettings(Settings.NONE, changes, startTimeout(timeoutMillis), callback);
    }

    /** Repeats the call until its answer has changes. */
    private void replaceSettings(
            Settings settings,
            Map<Setting, OptionalDouble> changes,
            LongSupplier remainingMillis,
            Callback<Settings> callback) {
        startCall(
                admission,
                new OperationChange.ReplaceSettings(settings),
                remainingMillis.getAsLong(),
                forwardFailure(callback, answer -> {
                    Settings current = Settings.decode(answer);
                    Settings next = current.withChanges(changes);
                    if (next.days().equals(current.days())) {
                        callback.handleSuccess(current);
                    } else {
                        replaceSettings(next, changes, remainingMillis, callback);
                    }
                }));
    }

    @Override
    public void recordStandby(
            String clusterId, long version, long timeoutMillis, Callback<Map<String, Long>> callback) {
        startCall(
                admission,
                new OperationChange.RecordStandby(clusterId, version),
                timeoutMillis,
                forwardFailure(callback, answer -> callback.handleSuccess(RetentionState.decodeStandbys(answer))));
    }

    @Override
    public void startRetention(
            String requestId, long oldestVersion, long timeoutMillis, Callback<OperationStatus> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        Runnable start = () -> startOperation(
                new OperationChange.Start(createDefinition(OperationKind.RETENTION, requestId, oldestVersion, 0), null),
                /* writesGraph= */ false,
                remainingMillis.getAsLong(),
                callback,
                status -> {
                    if (status.record().definition().version() == oldestVersion) {
                        callback.handleSuccess(status);
                    } else {
                        refuseReusedId(status, callback);
                    }
                });
        // A pinned read refuses a version that is in the future or was skipped.
        Callback<Components> onVersion = Callback.create(_ -> start.run(), (code, message) -> {
            if (code == ErrorCode.VERSION_EXPIRED) {
                start.run();
            } else {
                callback.handleFailure(code, message);
            }
        });
        admission.startRequest(
                ComponentReads.createRead(services, List.of(), new ReadMode.Pinned(oldestVersion), onVersion),
                1,
                MAX_CALL_COUNT,
                timeoutMillis);
    }

    @Override
    public void unblockNodes(
            String requestId, List<byte[]> keys, long timeoutMillis, Callback<OperationStatus> callback) {
        byte[] request = new ByteWriter()
                .writeList(keys, (key, out) -> out.writeBytes(key))
                .toByteArray();
        endBlocks(
                createBlockDefinition(
                        OperationKind.UNBLOCK, requestId, 0, getPartitioner().hashKey(request)),
                blocks -> blocks.createUnblock(keys),
                timeoutMillis,
                callback);
    }

    /** An increment is applied to an exact copy, in which it has removed the nodes. A server of 0.6.0 cannot check their absence. */
    @Override
    public void addBlocks(
            String requestId,
            BlockGroup group,
            long basedOnVersion,
            long timeoutMillis,
            Callback<OperationStatus> callback) {
        int clusterVersion = services.context().view().getClusterVersion();
        if (callback.getImportId() == ImportState.NO_IMPORT && clusterVersion >= ClusterVersionRange.RELEASE_070) {
            imports.runIfAdmitted(
                    timeoutMillis,
                    callback,
                    remainingMillis -> blockAbsentNodes(requestId, group, 0, remainingMillis, callback));
        } else if (callback.getImportId() == ImportState.NO_IMPORT && clusterVersion == 0) {
            callback.handleFailure(ErrorCode.UNAVAILABLE, "this server has not yet heard from the root group");
        } else {
            // The importer recognizes this text.
            String refusal = "a version after basedOnVersion=" + basedOnVersion + " may have created one of the nodes";
            changeBlocks(
                    createBlockDefinition(OperationKind.BLOCK, requestId, basedOnVersion, group.hashCode()),
                    _ -> new BlockChange(true, List.of(group)),
                    timeoutMillis,
                    callback,
                    _ -> callback.handleFailure(ErrorCode.FAILED_PRECONDITION, refusal));
        }
    }

    /** The shards check a fresh version, and the root the later ones. If it cannot, the shards check the nodes since then. */
    private void blockAbsentNodes(
            String requestId,
            BlockGroup group,
            long absentVersion,
            long timeoutMillis,
            Callback<OperationStatus> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        Callback<Long> onAbsent = forwardFailure(
                callback,
                version -> changeBlocks(
                        createBlockDefinition(OperationKind.BLOCK, requestId, version, group.hashCode()),
                        _ -> new BlockChange(true, List.of(group)),
                        remainingMillis.getAsLong(),
                        callback,
                        retryMillis -> blockAbsentNodes(requestId, group, version, retryMillis, callback)));
        admission.startRequest(
                AbsenceCheck.createRequest(services, group, absentVersion, onAbsent), 1, MAX_CALL_COUNT, timeoutMillis);
    }

    @Override
    public void removeBlocks(
            String requestId, BlockGroup group, long timeoutMillis, Callback<OperationStatus> callback) {
        endBlocks(
                createBlockDefinition(OperationKind.UNBLOCK, requestId, 0, group.hashCode()),
                blocks -> blocks.createUnblock(group),
                timeoutMillis,
                callback);
    }

    @Override
    public void readBlocks(long version, long timeoutMillis, Callback<BlockList> callback) {
        var request = new Request<>(callback) {
            @Override
            public void start() {
                services.blocks()
                        .runWhenKnown(
                                this, version, () -> complete(services.blocks().getList()));
            }
        };
        admission.startRequest(request, 1, Long.MAX_VALUE, timeoutMillis);
    }

    @Override
    public void getOperation(String publicId, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        if (publicId.isEmpty()) {
            callback.handleSuccess(Optional.empty());
        } else {
            callForStatus(new OperationRequest.ReadStatuses(publicId), timeoutMillis, callback);
        }
    }

    @Override
    public void listOperations(long timeoutMillis, Callback<List<OperationStatus>> callback) {
        startCall(
                admission,
                new OperationRequest.ReadStatuses(""),
                timeoutMillis,
                forwardFailure(callback, answer -> callback.handleSuccess(answer.readList(OperationStatus::decode))));
    }

    @Override
    public void cancelOperation(
            String publicId, String reason, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        changeOperation(publicId, id -> new OperationChange.Fail(id, reason), timeoutMillis, callback);
    }

    @Override
    public void callRoot(OperationRequest request, Consumer<@Nullable ByteReader> onEnd) {
        startCall(internalAdmission, request, INTERNAL_TIMEOUT_MILLIS, new Callback<>() {
            @Override
            public void handleSuccess(ByteReader answer) {
                onEnd.accept(answer);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                onEnd.accept(null);
            }
        });
    }

    /** inputId 0 joins a part that is finished with a digest, which the end of the part must then repeat. */
    private static boolean canJoinPart(LoadPart known, long inputId) {
        return known.inputId() == inputId || (inputId == 0 && known.digest() != LoadPart.NO_DIGEST);
    }

    private static String describeOtherInput(OperationRecord load, LoadPart part) {
        return "part %d of the load with this name, operation %s, has another input; choose another name%s"
                .formatted(part.number(), load.formatPublicId(), load.isEnded() ? "" : ", or cancel that load");
    }

    /** Returns what is left of timeoutMillis for the second step of a call. */
    private LongSupplier startTimeout(long timeoutMillis) {
        long startNanos = services.context().getNanoTime();
        return () -> Math.max(1, timeoutMillis - (services.context().getNanoTime() - startNanos) / MILLISECOND);
    }

    private OperationRecord.Definition createDefinition(OperationKind kind, String name, long version, int partCount) {
        return new OperationRecord.Definition(
                kind, name, services.context().platform().random().nextInt(), version, partCount);
    }

    /** Passes a list with every change that was committed before this call to onCurrent, or else fails callback. */
    private void readCurrentBlocks(long timeoutMillis, Callback<?> callback, Consumer<BlockList> onCurrent) {
        var request = new Request<>(forwardFailure(callback, onCurrent)) {
            @Override
            public void start() {
                services.blocks()
                        .runWhenCurrent(this, _ -> complete(services.blocks().getList()));
            }
        };
        admission.startRequest(request, 1, MAX_CALL_COUNT, timeoutMillis);
    }

    /** Only the low bits of the tag depend on requestHash, which tells it from the random tag that a server of 0.6.0 draws. */
    private OperationRecord.Definition createBlockDefinition(
            OperationKind kind, String requestId, long version, long requestHash) {
        int tag = (int) (getPartitioner().hashKey(requestId.getBytes(UTF_8)) ^ (requestHash & REQUEST_TAG_MASK));
        return new OperationRecord.Definition(kind, requestId, tag, version, 0);
    }

    /** The root ignores an unblock if a block with a new secret has overtaken it. */
    private void endBlocks(
            OperationRecord.Definition definition,
            Function<BlockList, BlockChange> createChange,
            long timeoutMillis,
            Callback<OperationStatus> callback) {
        changeBlocks(
                definition,
                createChange,
                timeoutMillis,
                callback,
                remainingMillis -> endBlocks(definition, createChange, remainingMillis, callback));
    }

    /** onIgnored receives the remaining milliseconds if the root has ignored the change. */
    private void changeBlocks(
            OperationRecord.Definition definition,
            Function<BlockList, BlockChange> createChange,
            long timeoutMillis,
            Callback<OperationStatus> callback,
            LongConsumer onIgnored) {
        imports.runIfAdmitted(
                timeoutMillis,
                callback,
                remainingMillis -> logBlockChange(definition, createChange, remainingMillis, callback, onIgnored));
    }

    private void logBlockChange(
            OperationRecord.Definition definition,
            Function<BlockList, BlockChange> createChange,
            long timeoutMillis,
            Callback<OperationStatus> callback,
            LongConsumer onIgnored) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        readCurrentBlocks(timeoutMillis, callback, blocks -> {
            BlockChange change = createChange.apply(blocks);
            String refusal = blocks.findRefusal(change);
            if (refusal != null) {
                callback.handleFailure(ErrorCode.INVALID_ARGUMENT, refusal);
                return;
            }
            Consumer<Optional<OperationStatus>> onAnswer = answer -> answer.ifPresentOrElse(
                    status -> {
                        int difference = status.record().definition().tag() ^ definition.tag();
                        if (difference > 0 && difference <= REQUEST_TAG_MASK) {
                            refuseReusedId(status, callback);
                        } else {
                            callback.handleSuccess(status);
                        }
                    },
                    () -> onIgnored.accept(remainingMillis.getAsLong()));
            int newBlockCount = change.blocks() ? blocks.selectEffective(change).countHashes() : 0;
            checkBlockCapacity(
                    newBlockCount,
                    remainingMillis.getAsLong(),
                    callback,
                    () -> callForStatus(
                            new OperationRequest.Fenced(
                                    callback.getImportId(), new OperationChange.ChangeBlocks(definition, change)),
                            remainingMillis.getAsLong(),
                            forwardFailure(callback, onAnswer)));
        });
    }

    /** Runs next if every server has the memory for blockCount more blocks, or else fails callback. */
    private void checkBlockCapacity(int blockCount, long timeoutMillis, Callback<?> callback, Runnable next) {
        startCall(
                admission,
                new OperationRequest.CheckRuleCapacity(0, blockCount),
                timeoutMillis,
                forwardFailure(callback, answer -> {
                    if (answer.hasRemaining()) {
                        callback.handleFailure(ErrorCode.RESOURCE_EXHAUSTED, answer.readString());
                    } else {
                        next.run();
                    }
                }));
    }

    /** The tag is a hash of the request, so that another request with the same id is not taken for a retry. */
    private void startRemoval(
            String requestId,
            byte[] encoded,
            long requestHash,
            boolean isDryRun,
            long timeoutMillis,
            Callback<OperationStatus> callback) {
        int tag = (int) (requestHash ^ getPartitioner().hashKey(requestId.getBytes(UTF_8)));
        var definition = new OperationRecord.Definition(OperationKind.REMOVAL, requestId, tag, 0, 0);
        startOperation(
                new OperationChange.StartRemoval(definition, encoded),
                /* writesGraph= */ !isDryRun,
                timeoutMillis,
                callback,
                status -> {
                    if (status.record().definition().tag() == tag) {
                        callback.handleSuccess(status);
                    } else {
                        refuseReusedId(status, callback);
                    }
                });
    }

    private static void refuseReusedId(OperationStatus status, Callback<?> callback) {
        callback.handleFailure(
                ErrorCode.INVALID_ARGUMENT,
                "operation %s has this requestId and another request; choose another requestId"
                        .formatted(status.record().formatPublicId()));
    }

    /** Reading the status first shows that the root's leader is current. */
    private void findLoadVersion(
            String publicId, LongSupplier remainingMillis, Callback<?> callback, LongConsumer onFound) {
        Callback<ByteReader> onTable = forwardFailure(callback, answer -> {
            OptionalLong version = OperationTable.decode(answer).findLoadVersion(publicId);
            long upgradeVersion = services.context().view().getUpgradeVersion();
            if (version.isEmpty()) {
                callback.handleFailure(
                        ErrorCode.INVALID_ARGUMENT, "loadOperationId must be the id of a bulk load that is done");
            } else if (upgradeVersion == ClusterView.UNKNOWN_VERSION) {
                callback.handleFailure(ErrorCode.UNAVAILABLE, "this server has not heard from the root yet");
            } else if (version.getAsLong() <= upgradeVersion) {
                callback.handleFailure(
                        ErrorCode.INVALID_ARGUMENT,
                        "loadOperationId names a load from before release 0.6.0, which did not record the other writes of its edges");
            } else if (version.getAsLong() < services.context().view().getOldestVersion()) {
                callback.handleFailure(
                        ErrorCode.VERSION_EXPIRED, "loadOperationId names a load from before oldestVersion");
            } else {
                onFound.accept(version.getAsLong());
            }
        });
        getOperation(
                publicId,
                remainingMillis.getAsLong(),
                forwardFailure(
                        callback,
                        _ -> startCall(
                                admission, new OperationRequest.ReadTable(), remainingMillis.getAsLong(), onTable)));
    }

    private void startOperation(
            OperationChange start,
            boolean writesGraph,
            long timeoutMillis,
            Callback<?> callback,
            Consumer<OperationStatus> onStarted) {
        OperationRequest request = writesGraph ? new OperationRequest.Fenced(callback.getImportId(), start) : start;
        callForStatus(request, timeoutMillis, forwardFailure(callback, status -> {
            if (status.isPresent()) {
                onStarted.accept(status.get());
            } else {
                callback.handleFailure(
                        ErrorCode.RESOURCE_EXHAUSTED,
                        (start instanceof OperationChange.StartRemoval
                                        ? "%d removals, or %d MiB of their keys,"
                                                .formatted(
                                                        OperationTable.getMaxUnfinishedCount(OperationKind.REMOVAL),
                                                        RemovalTable.MAX_PENDING_BYTES >> 20)
                                        : OperationTable.MAX_UNFINISHED_COUNT + " operations of this kind")
                                + " are unfinished; wait for one, or cancel one");
            }
        }));
    }

    private void changeOperation(
            String publicId,
            LongFunction<OperationChange> createChange,
            long timeoutMillis,
            Callback<Optional<OperationStatus>> callback) {
        LongSupplier remainingMillis = startTimeout(timeoutMillis);
        findRecord(publicId, timeoutMillis, callback, record -> {
            if (record == null) {
                callback.handleSuccess(Optional.empty());
            } else {
                callForStatus(createChange.apply(record.id()), remainingMillis.getAsLong(), callback);
            }
        });
    }

    /** Asks the root only if this server's table lacks publicId. The record may be out of date. */
    private void findRecord(
            String publicId, long timeoutMillis, Callback<?> callback, Consumer<@Nullable OperationRecord> onFound) {
        OperationRecord known = services.context().view().getOperations().findByPublicId(publicId);
        if (known != null) {
            onFound.accept(known);
        } else {
            getOperation(
                    publicId,
                    timeoutMillis,
                    forwardFailure(
                            callback,
                            status -> onFound.accept(
                                    status.map(OperationStatus::record).orElse(null))));
        }
    }

    private void callForStatus(
            OperationRequest request, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        startCall(
                admission,
                request,
                timeoutMillis,
                forwardFailure(
                        callback,
                        answer -> callback.handleSuccess(answer.readList(OperationStatus::decode).stream()
                                .findFirst())));
    }

    private void startCall(
            Admission limit, OperationRequest content, long timeoutMillis, Callback<ByteReader> callback) {
        var request = new Request<>(callback) {
            @Override
            public void start() {
                Call call = Call.createFor(
                        this, response -> complete(response.payload().openReader()));
                services.dispatcher().startCall(Placement.ROOT, new GroupRequest.ManageOperations(content), call);
            }
        };
        limit.startRequest(request, 1, MAX_CALL_COUNT, timeoutMillis);
    }

    /** Returns a callback that passes a failure on to callback. */
    private static <T> Callback<T> forwardFailure(Callback<?> callback, Consumer<T> onSuccess) {
        return Callback.create(onSuccess, callback::handleFailure);
    }
}
