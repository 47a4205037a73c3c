package io.stitchgraph.protocol.api;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.PartEnd;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * The operations that a server offers its clients, under the rules of the GraphService. Every call may be repeated. An
 * empty result means that no operation has publicId.
 */
public interface OperationService {
    /** Starts the load called name, or joins it. The result may have ended, or have part finished already. */
    void startLoad(String name, int partCount, LoadPart part, long timeoutMillis, Callback<OperationStatus> callback);

    /** Returns the partitioner for a {@link LoadBatch}. May be called on any thread. */
    Partitioner getPartitioner();

    /**
     * Makes batch durable and keeps it invisible. An empty batch only shows that its
     * loader is alive. Fails with INVALID_ARGUMENT if the load accepts no edges, and the other codes permit a retry.
     */
    void stageEdges(String publicId, LoadBatch batch, long timeoutMillis, Callback<LoadReceipts> callback);

    /** Finishes a part. The labeling follows once all are finished and none has pending bans. */
    void finishPart(String publicId, PartEnd end, long timeoutMillis, Callback<Optional<OperationStatus>> callback);

    /** Starts an audit of the version that mode selects, or returns the audit that has requestId. */
    void startAudit(String requestId, ReadMode mode, long timeoutMillis, Callback<OperationStatus> callback);

    /** Starts a removal, or returns the one that has requestId. The result means that it is durable. */
    void startRemoval(String requestId, RemovalRequest request, long timeoutMillis, Callback<OperationStatus> callback);

    /** Commits changes, in which an empty value unsets its setting. The result is the current settings, so no changes make a fresh read. */
    void changeSettings(Map<Setting, OptionalDouble> changes, long timeoutMillis, Callback<Settings> callback);

    /** Records that the standby clusterId has version, and returns the versions of all standbys. Version 0 drops it, so an empty clusterId then makes a fresh read. */
    void recordStandby(String clusterId, long version, long timeoutMillis, Callback<Map<String, Long>> callback);

    /** Starts a retention, or returns the one that has requestId. An oldestVersion below the present one repeats only the purge. */
    void startRetention(String requestId, long oldestVersion, long timeoutMillis, Callback<OperationStatus> callback);

    /** Ends the blocks of keys, or returns the unblock that has requestId. The result is done. */
    void unblockNodes(String requestId, List<byte[]> keys, long timeoutMillis, Callback<OperationStatus> callback);

    /**
     * Adds blocks of an export, whose nodes must be absent, or returns the operation that has requestId. The result is done.
     *
     * @param basedOnVersion a version that lacks the nodes, or 0 if no write can create them. The call fails with
     *     FAILED_PRECONDITION if a later version may have created one.
     */
    void addBlocks(
            String requestId,
            BlockGroup group,
            long basedOnVersion,
            long timeoutMillis,
            Callback<OperationStatus> callback);

    /** Ends blocks that an increment names by their hashes, like {@link #addBlocks}. */
    void removeBlocks(String requestId, BlockGroup group, long timeoutMillis, Callback<OperationStatus> callback);

    /** Returns a list with at least the changes up to version, which must exist. */
    void readBlocks(long version, long timeoutMillis, Callback<BlockList> callback);

    void getOperation(String publicId, long timeoutMillis, Callback<Optional<OperationStatus>> callback);

    /** The result is in order of creation. */
    void listOperations(long timeoutMillis, Callback<List<OperationStatus>> callback);

    /** Fails the operation with reason, unless it has ended. The result shows which of the two came first. */
    void cancelOperation(
            String publicId, String reason, long timeoutMillis, Callback<Optional<OperationStatus>> callback);
}
