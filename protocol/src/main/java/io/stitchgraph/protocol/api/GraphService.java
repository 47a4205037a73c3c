package io.stitchgraph.protocol.api;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a server offers its clients. Calls and callbacks run on the event loop, and each callback runs exactly once,
 * possibly before the call returns. The caller has validated keys and counts.
 */
public interface GraphService {
    /** The most edges and keys of a request that is a check. */
    int MAX_CHECK_ITEMS = 64;

    /** The most edges, bans or keys of a request that starts at once. A larger one is sliced, and yields to checks. */
    int MAX_UNSLICED_ITEMS = 1000;

    /**
     * Returns whether a write of edges, or a read of nodes, with itemCount edges and keys may use any gateway of a server.
     * Sliced requests share one queue, and so need the gateway of the protocol loop.
     */
    static boolean canUseAnyGateway(int itemCount) {
        return itemCount <= MAX_UNSLICED_ITEMS;
    }

    void writeEdges(List<Edge> edges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback);

    /** Like {@link #writeEdges}, and also searches from each of checkKeys. Without edges it is a fresh read. */
    void writeEdgesAndSearch(
            List<Edge> edges,
            List<byte[]> checkKeys,
            NearestBanQuery query,
            long timeoutMillis,
            Callback<CheckResult> callback);

    void writeBans(BanRequest request, long timeoutMillis, Callback<BanResult> callback);

    /** Creates those of 1 or more keys that are absent, without edges. The result is a version that has them all. */
    void writeNodes(List<byte[]> keys, long timeoutMillis, Callback<Long> callback);

    void readConnected(byte[] first, byte[] second, ReadMode mode, long timeoutMillis, Callback<Connected> callback);

    void readComponents(List<byte[]> keys, ReadMode mode, long timeoutMillis, Callback<Components> callback);

    void findPath(PathQuery query, ReadMode mode, long timeoutMillis, Callback<PathResult> callback);

    void listMembers(ListingStart start, int limit, long timeoutMillis, Callback<Page<byte[]>> callback);

    void listEdges(ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback);

    /** Lists the edges that start or end at one node. */
    void listNeighbors(ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback);

    /** Lists the bans and unbans that have changed one node's state or its note, oldest first. */
    void listBanChanges(ListingStart start, int limit, long timeoutMillis, Callback<Page<BanEvent>> callback);

    /** Finds the newest version that was committed by epochMillis, which must not be in the future. */
    void findVersion(long epochMillis, long timeoutMillis, Callback<VersionTime> callback);

    /** Reads the time of the version that mode selects. */
    void readTime(ReadMode mode, long timeoutMillis, Callback<VersionTime> callback);

    /** Reads a page of the change feed. It needs every shard. timeoutMillis includes the query's waitMillis. */
    void readChanges(ChangeQuery query, long timeoutMillis, Callback<ChangePage> callback);

    /** Reads the first limit nodes in order. It needs every shard. */
    void readHubs(Hubs.Order order, int limit, ReadMode mode, long timeoutMillis, Callback<Hubs> callback);

    /** Reads the first chunk of an export of one shard, or of all shards if shardId is null. */
    void startExport(@Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback);

    /** Like {@link #startExport}, for each node with its component. */
    void startComponentExport(
            @Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback);

    /** Like {@link #startExport}, for the keys of at least the nodes that were created after afterVersion. It also answers during a restore. */
    void startKeyExport(
            long afterVersion,
            @Nullable Integer shardId,
            ReadMode mode,
            long timeoutMillis,
            Callback<ExportChunk> callback);

    /** Like {@link #startExport}, for every edge and ban that a suspended shard still has. Those are no version of the graph. */
    void startSalvage(int shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback);

    /** Like {@link #startExport}, for what has changed since the afterVersion of increment. */
    void startIncrement(
            Increment increment,
            @Nullable Integer shardId,
            ReadMode mode,
            long timeoutMillis,
            Callback<ExportChunk> callback);

    void continueExport(ExportChunk.Position position, long timeoutMillis, Callback<ExportChunk> callback);

    /** Returns the calls about bulk loads, audits and other operations. May be called on any thread. */
    OperationService getOperations();

    /** Returns the calls about increments and the standby. May be called on any thread. */
    ImportService getImports();

    /** Passes the current routing to listener, and later each changed one. Changes in quick succession are merged. */
    void watchRouting(Consumer<Routing> listener);

    /** Returns this server's view, without waiting for any other server. */
    ServerStatus getStatus();

    /** Commits a change. The result is the new placement's epoch; the replicas move in the background. */
    void changePlacement(PlacementChange change, long timeoutMillis, Callback<Long> callback);

    /** Fails with INVALID_ARGUMENT unless this history has the writes up to version. It answers during a restore. */
    void requireVersion(long version, long timeoutMillis, Callback<Long> callback);

    /** Commits step. The result is the restore that is then in progress. */
    void changeRestore(RestoreStep step, long timeoutMillis, Callback<Optional<RestoreStatus>> callback);

    /** Returns the fresh ban states of 1 to 1,000 keys. It answers during a restore, and shows no component. */
    void readRestoreBans(List<byte[]> keys, long timeoutMillis, Callback<BanStates> callback);

    /** Makes this server's empty replicas found their groups, unless they know of an election. The result is their count. */
    void bootstrapServer(Callback<Integer> callback);

    /** Raises the cluster version to the highest that every server supports, which ends the chance of a rollback. Returns that version. */
    void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback);

    /** The operator's override: this server's unverified replicas trust their disk. Returns their count. */
    int forceVerification();
}
