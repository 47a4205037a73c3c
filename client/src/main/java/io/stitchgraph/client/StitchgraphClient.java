package io.stitchgraph.client;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A client of one Stitchgraph cluster. Thread-safe: create one for each process and close it at the end.
 *
 * <p>Every method either returns an exact answer or throws {@link StitchgraphException}. Reads and writes are
 * retried on other servers until the timeout.
 */
public final class StitchgraphClient implements AutoCloseable {
    private static final int MAX_MEMBER_PAGE_LIMIT = 100_000;
    private static final int MAX_EDGE_PAGE_LIMIT = 20_000;

    private final Transport transport;
    private final AsyncStitchgraphClient async;

    /** Creates a client. It opens connections when they are needed. */
    public StitchgraphClient(ClientOptions options) {
        transport = new Transport(options);
        async = new AsyncStitchgraphClient(transport, options);
    }

    /** Creates a client with default options for the servers at the given base URLs. */
    public static StitchgraphClient create(String... urls) {
        return new StitchgraphClient(
                new ClientOptions(Arrays.stream(urls).map(URI::create).toList()));
    }

    /** Returns the same calls as futures, on the same connections. */
    public AsyncStitchgraphClient async() {
        return async;
    }

    /** Durably stores 1 to 10,000 edges and returns a version that contains them. */
    public long writeEdges(List<Edge> edges) {
        return transport.await(() -> async.writeEdges(edges));
    }

    /** Stores the edges and reads up to 1,000 checkNodes at a fresh version that contains them, in one request. */
    public ComponentsResult writeEdges(List<Edge> edges, List<String> checkNodes) {
        return transport.await(() -> async.writeEdges(edges, checkNodes));
    }

    /**
     * Like {@link #writeEdges(List, List)}, but skips each edge with a blank or placeholder id, such as device:null, so
     * that a missing value does not fail the check. A placeholder in checkNodes is still refused.
     */
    public EdgeWriteResult writeEdgesSkippingPlaceholders(List<Edge> edges, List<String> checkNodes) {
        return transport.await(() -> async.writeEdgesSkippingPlaceholders(edges, checkNodes));
    }

    /**
     * Like {@link #changeBans(List, boolean)}, but returns only the version.
     *
     * @throws SkippedNodesException if a node was skipped
     */
    public long writeBans(List<String> nodes, boolean banned) {
        return transport.await(() -> async.writeBans(nodes, banned));
    }

    /** Reads a fresh version and passes it to {@link #changeBans(List, boolean, long)}, within one timeout. */
    public BanResult changeBans(List<String> nodes, boolean banned) {
        return transport.await(() -> async.changeBans(nodes, banned));
    }

    /**
     * Bans 1 to 10,000 nodes, or removes their bans. A node is skipped if a request for the opposite state took effect
     * after basedOnVersion, so neither a retry nor a delay can undo a newer decision.
     *
     * @param basedOnVersion the version on which the decision rests; 0 skips every node with an opposite decision
     * @throws UnknownOutcomeException if the request failed after it was sent
     */
    public BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion) {
        return transport.await(() -> async.changeBans(nodes, banned, basedOnVersion));
    }

    /** Returns a fresh version: one that contains every write that was acknowledged before this call. */
    public long readVersion() {
        return transport.await(async::readVersion);
    }

    /** A node that does not exist is connected to nothing, itself included. */
    public ConnectedResult readConnected(String first, String second, ReadMode mode) {
        return transport.await(() -> async.readConnected(first, second, mode));
    }

    public ComponentResult readComponent(String node, ReadMode mode) {
        return transport.await(() -> async.readComponent(node, mode));
    }

    /** Reads up to 10,000 nodes at one version. */
    public ComponentsResult readComponents(List<String> nodes, ReadMode mode) {
        return transport.await(() -> async.readComponents(nodes, mode));
    }

    /** Reads the first page of the members of node's component. limit is 1 to 100,000. */
    public Page<String> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode) {
        return transport.await(() -> async.readMemberPage(node, bannedOnly, limit, mode));
    }

    public Page<String> readNextMemberPage(String cursor, int limit) {
        return transport.await(() -> async.readNextMemberPage(cursor, limit));
    }

    /** Reads the first page of the edges of node's component. limit is 1 to 100,000. */
    public Page<VersionedEdge> readEdgePage(String node, int limit, ReadMode mode) {
        return transport.await(() -> async.readEdgePage(node, limit, mode));
    }

    public Page<VersionedEdge> readNextEdgePage(String cursor, int limit) {
        return transport.await(() -> async.readNextEdgePage(cursor, limit));
    }

    /** Iterates over all members of node's component at one version, in constant memory. */
    public PageIterator<String> listMembers(String node, boolean bannedOnly, ReadMode mode) {
        return new PageIterator<>(
                transport,
                readMemberPage(node, bannedOnly, PageIterator.FIRST_LIMIT, mode),
                MAX_MEMBER_PAGE_LIMIT,
                (cursor, limit, affinity) ->
                        async.requestPage("/v1/members", cursor, limit, affinity, ResponseDecoder::decodeMemberPage));
    }

    /** Iterates over all edges of node's component at one version, in constant memory. */
    public PageIterator<VersionedEdge> listEdges(String node, ReadMode mode) {
        return new PageIterator<>(
                transport,
                readEdgePage(node, PageIterator.FIRST_LIMIT, mode),
                MAX_EDGE_PAGE_LIMIT,
                (cursor, limit, affinity) ->
                        async.requestPage("/v1/subgraph", cursor, limit, affinity, ResponseDecoder::decodeEdgePage));
    }

    /** Streams all edges and ban changes. mode is fresh or pinned. The caller closes the reader. */
    public ExportReader openExport(ReadMode mode) {
        return transport.await(() -> async.openExport(mode));
    }

    /** Streams one shard. Pin all shards to one version for a parallel export. */
    public ExportReader openShardExport(int shardId, ReadMode mode) {
        return transport.await(() -> async.openShardExport(shardId, mode));
    }

    /** Streams each node with its component. mode is fresh or pinned. The caller closes the reader. */
    public ComponentExportReader openComponentExport(ReadMode mode) {
        return transport.await(() -> async.openComponentExport(mode));
    }

    public ComponentExportReader openShardComponentExport(int shardId, ReadMode mode) {
        return transport.await(() -> async.openShardComponentExport(shardId, mode));
    }

    /** Creates a writer with batches of up to 2,000 edges and up to 16 concurrent requests. */
    public EdgeWriter createEdgeWriter() {
        return createEdgeWriter(2_000, 16);
    }

    /** Creates a writer with batches of up to maxBatchSize (1 to 10,000) edges. */
    public EdgeWriter createEdgeWriter(int maxBatchSize, int maxConcurrentRequests) {
        return new EdgeWriter(async::writeEdges, maxBatchSize, maxConcurrentRequests);
    }

    /** Creates those of 1 to 10,000 nodes that are absent, without edges. Returns a version that contains them all. */
    public long writeNodes(List<String> nodes) {
        return transport.await(() -> async.writeNodes(nodes));
    }

    /**
     * Precedes the first edge of an export, and begins a restore if the cluster has no node. Returns the restore in progress.
     *
     * @param fileId any number from 0 to 2^53 - 1 that is the same whenever this file is loaded
     */
    public Optional<RestoreStatus> beginRestoreFile(long fileId) {
        return transport.await(() -> async.beginRestoreFile(fileId));
    }

    /** States that all edges and bans of files are stored. Returns the restore, unless it has ended. */
    public Optional<RestoreStatus> finishRestoreFiles(long restoreId, List<ExportFile> files) {
        return transport.await(() -> async.finishRestoreFiles(restoreId, files));
    }

    /** Ends a restore whatever is missing, so that the cluster answers from a partial graph. Needs the admin token. */
    public void endRestore() {
        transport.await(async::endRestore);
    }

    /** Returns the view of any one server. */
    public ClusterStatus getStatus() {
        return transport.await(async::getStatus);
    }

    /** Returns the view of the given server, which need not be among the client's URLs. It is not retried. */
    public ClusterStatus getStatus(URI server) {
        return transport.await(() -> async.getStatus(server));
    }

    /** Adds a server and returns the new placement epoch. Replicas move in the background. Needs the admin token. */
    public long addServer(ClusterStatus.Server server) {
        return transport.await(() -> async.addServer(server));
    }

    /** Moves all replicas off a live or dead server and returns the new placement epoch. Needs the admin token. */
    public long removeServer(int serverId) {
        return transport.await(() -> async.removeServer(serverId));
    }

    /**
     * Makes the unverified replicas of the given server trust their disk, which loses acknowledged writes if that disk
     * is old. Returns their count. Needs the admin token.
     */
    public int forceVerification(URI server) {
        return transport.await(() -> async.forceVerification(server));
    }

    /** Closes all connections. Unfinished calls fail with CANCELLED. */
    @Override
    public void close() {
        transport.close();
    }
}
