package io.stitchgraph.client;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client of one Stitchgraph cluster. Thread-safe: create one for each process and close it at the end.
 *
 * <p>Every method either returns an exact answer or throws {@link StitchgraphException}. Reads and writes are
 * retried on other servers until the timeout.
 */
public final class StitchgraphClient implements Stitchgraph, AutoCloseable {
    private static final int MAX_MEMBER_PAGE_LIMIT = 100_000;
    private static final int MAX_EDGE_PAGE_LIMIT = 20_000;

    // The pause between polls grows by 2% of the time waited.
    private static final long MIN_POLL_MILLIS = 20;
    private static final long MAX_POLL_MILLIS = 1000;

    private final Transport transport;
    private final AsyncStitchgraphClient async;
    private final boolean isView;

    /** Creates a client. It opens connections when they are needed. */
    public StitchgraphClient(ClientOptions options) {
        transport = new Transport(options);
        CallSettings settings = new CallSettings(options.timeout.toNanos(), options.maxAttempts, "", options.listener);
        async = new AsyncStitchgraphClient(transport, settings, options.allowPlaceholders);
        isView = false;
    }

    private StitchgraphClient(Transport transport, AsyncStitchgraphClient async) {
        this.transport = transport;
        this.async = async;
        isView = true;
    }

    /** Creates a client with default options for the servers at the given base URLs. */
    public static StitchgraphClient create(String... urls) {
        return new StitchgraphClient(
                new ClientOptions(Arrays.stream(urls).map(URI::create).toList()));
    }

    /**
     * Connects to every server and runs a few thousand reads, so that the first payments wait for no handshake and no
     * compiler. It takes up to a few seconds and writes nothing.
     *
     * @throws StitchgraphException if no server answers a read within the timeout, or 5 s if that is longer
     */
    public void warmUp() {
        async.warmUp();
    }

    /** Returns true if small calls now go over streams to their keys' servers, and false if they use HTTP. */
    public boolean isRouted() {
        return transport.isRouted();
    }

    @Override
    public StitchgraphClient withTimeout(Duration timeout) {
        return new StitchgraphClient(transport, async.withTimeout(timeout));
    }

    @Override
    public StitchgraphClient withRequestId(String requestId) {
        return new StitchgraphClient(transport, async.withRequestId(requestId));
    }

    /**
     * Returns a view whose calls use HTTP, and fail with INVALID_ARGUMENT if the cluster lacks the writes up to version, as
     * after a restore of its disks. version is read on an I/O thread for each attempt, and must neither block nor throw.
     */
    public StitchgraphClient withRequiredVersion(LongSupplier version) {
        return new StitchgraphClient(transport, async.withRequiredVersion(version));
    }

    /**
     * Returns a view whose calls use HTTP, and state that they write records of the one export of a restore. Any other write during a
     * restore keeps the cluster from taking increments. restoreId is read like a required version, and gives 0 for no restore.
     */
    public StitchgraphClient withRestore(LongSupplier restoreId) {
        return new StitchgraphClient(transport, async.withRestore(restoreId));
    }

    @Override
    public AsyncStitchgraphClient async() {
        return async;
    }

    @Override
    public long writeEdges(List<Edge> edges) {
        return transport.await(() -> async.writeEdges(edges));
    }

    @Override
    public ComponentsResult writeEdges(List<Edge> edges, List<String> checkNodes) {
        return transport.await(() -> async.writeEdges(edges, checkNodes));
    }

    @Override
    public EdgeWriteResult writeEdgesSkippingPlaceholders(List<Edge> edges, List<String> checkNodes) {
        return transport.await(() -> async.writeEdgesSkippingPlaceholders(edges, checkNodes));
    }

    @Override
    public CheckResult writeEdges(List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return transport.await(() -> async.writeEdges(edges, checkNodes, options, edgeMode));
    }

    @Override
    public CheckResult writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return transport.await(() -> async.writeEdgesSkippingPlaceholders(edges, checkNodes, options, edgeMode));
    }

    @Override
    public EdgeWriteResult writeEdgesSkippingInvalid(List<Edge> edges, List<String> checkNodes) {
        return transport.await(() -> async.writeEdgesSkippingInvalid(edges, checkNodes));
    }

    @Override
    public CheckResult writeEdgesSkippingInvalid(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return transport.await(() -> async.writeEdgesSkippingInvalid(edges, checkNodes, options, edgeMode));
    }

    @Override
    public long writeBans(List<String> nodes, boolean banned) {
        return transport.await(() -> async.writeBans(nodes, banned));
    }

    @Override
    public BanResult changeBans(List<String> nodes, boolean banned) {
        return transport.await(() -> async.changeBans(nodes, banned));
    }

    @Override
    public BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion) {
        return transport.await(() -> async.changeBans(nodes, banned, basedOnVersion));
    }

    @Override
    public BanResult changeBans(List<String> nodes, boolean banned, BanOptions options) {
        return transport.await(() -> async.changeBans(nodes, banned, options));
    }

    @Override
    public BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion, BanOptions options) {
        return transport.await(() -> async.changeBans(nodes, banned, basedOnVersion, options));
    }

    @Override
    public long readVersion() {
        return transport.await(async::readVersion);
    }

    @Override
    public ConnectedResult readConnected(String first, String second, ReadMode mode) {
        return transport.await(() -> async.readConnected(first, second, mode));
    }

    @Override
    public ComponentResult readComponent(String node, ReadMode mode) {
        return transport.await(() -> async.readComponent(node, mode));
    }

    @Override
    public ComponentsResult readComponents(List<String> nodes, ReadMode mode) {
        return transport.await(() -> async.readComponents(nodes, mode));
    }

    @Override
    public PathResult findPathToBan(List<String> nodes, SearchOptions options, ReadMode mode) {
        return transport.await(() -> async.findPathToBan(nodes, options, mode));
    }

    @Override
    public PathResult findPath(List<String> nodes, String target, SearchOptions options, ReadMode mode) {
        return transport.await(() -> async.findPath(nodes, target, options, mode));
    }

    @Override
    public Page<String> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode) {
        return transport.await(() -> async.readMemberPage(node, bannedOnly, limit, mode));
    }

    @Override
    public Page<String> readNextMemberPage(String cursor, int limit) {
        return transport.await(() -> async.readNextMemberPage(cursor, limit));
    }

    @Override
    public Page<VersionedEdge> readEdgePage(String node, int limit, ReadMode mode) {
        return transport.await(() -> async.readEdgePage(node, limit, mode));
    }

    @Override
    public Page<VersionedEdge> readNextEdgePage(String cursor, int limit) {
        return transport.await(() -> async.readNextEdgePage(cursor, limit));
    }

    @Override
    public Page<VersionedEdge> readNeighborPage(String node, int limit, ReadMode mode) {
        return transport.await(() -> async.readNeighborPage(node, limit, mode));
    }

    @Override
    public Page<VersionedEdge> readNextNeighborPage(String cursor, int limit) {
        return transport.await(() -> async.readNextNeighborPage(cursor, limit));
    }

    @Override
    public Page<String> readComponentMemberPage(String componentId, boolean bannedOnly, int limit, ReadMode mode) {
        return transport.await(() -> async.readComponentMemberPage(componentId, bannedOnly, limit, mode));
    }

    @Override
    public ChangePage readChanges(long afterVersion, int limit, Duration maxWait) {
        return transport.await(() -> async.readChanges(afterVersion, limit, maxWait));
    }

    @Override
    public ChangePage readNextChanges(String cursor, int limit, Duration maxWait) {
        return transport.await(() -> async.readNextChanges(cursor, limit, maxWait));
    }

    /** Iterates over all members of node's component at one version, in constant memory. */
    public PageIterator<String> listMembers(String node, boolean bannedOnly, ReadMode mode) {
        return createMemberIterator(readMemberPage(node, bannedOnly, PageIterator.FIRST_LIMIT, mode));
    }

    /** Like {@link #listMembers}, for a component id. */
    public PageIterator<String> listComponentMembers(String componentId, boolean bannedOnly, ReadMode mode) {
        return createMemberIterator(readComponentMemberPage(componentId, bannedOnly, PageIterator.FIRST_LIMIT, mode));
    }

    private PageIterator<String> createMemberIterator(Page<String> firstPage) {
        return new PageIterator<>(
                transport,
                firstPage,
                MAX_MEMBER_PAGE_LIMIT,
                (cursor, limit, affinity) ->
                        async.requestPage("/v1/members", cursor, limit, affinity, ResponseDecoder::decodeMemberPage));
    }

    /** Iterates over all edges of node's component at one version, in constant memory. */
    public PageIterator<VersionedEdge> listEdges(String node, ReadMode mode) {
        return createEdgeIterator("/v1/subgraph", readEdgePage(node, PageIterator.FIRST_LIMIT, mode));
    }

    /** Iterates over all edges that start or end at node at one version, in constant memory. */
    public PageIterator<VersionedEdge> listNeighbors(String node, ReadMode mode) {
        return createEdgeIterator("/v1/neighbors", readNeighborPage(node, PageIterator.FIRST_LIMIT, mode));
    }

    /** Iterates over the bans and unbans of node up to one version, oldest first. */
    public PageIterator<BanEvent> listBans(String node, ReadMode mode) {
        return new PageIterator<>(
                transport,
                transport.await(() -> async.readBanPage(node, PageIterator.FIRST_LIMIT, mode)),
                PageIterator.FIRST_LIMIT,
                (cursor, limit, affinity) ->
                        async.requestPage("/v1/bans", cursor, limit, affinity, ResponseDecoder::decodeBanPage));
    }

    private PageIterator<VersionedEdge> createEdgeIterator(String path, Page<VersionedEdge> firstPage) {
        return new PageIterator<>(
                transport,
                firstPage,
                MAX_EDGE_PAGE_LIMIT,
                (cursor, limit, affinity) ->
                        async.requestPage(path, cursor, limit, affinity, ResponseDecoder::decodeEdgePage));
    }

    /** Streams all edges and ban changes. mode is fresh or pinned. The caller closes the reader. */
    public ExportReader openExport(ReadMode mode) {
        return transport.await(() -> async.openExport(mode));
    }

    /** Streams one shard. Pin all shards to one version for a parallel export. */
    public ExportReader openShardExport(int shardId, ReadMode mode) {
        return transport.await(() -> async.openShardExport(shardId, mode));
    }

    /**
     * Streams what has changed since afterVersion, on one shard or with null on all. The first record is an {@link
     * IncrementRecord.Start}. mode is fresh or pinned. The caller closes the reader.
     */
    public ExportReader openIncrement(long afterVersion, @Nullable Integer shardId, IncrementPart part, ReadMode mode) {
        return transport.await(() -> async.openIncrement(afterVersion, shardId, part, mode));
    }

    /** Returns which version of another cluster this one is a copy of. */
    public ReplicationStatus readReplication() {
        return transport.await(async::readReplication);
    }

    /**
     * Precedes the first write of an increment, and makes the cluster refuse all but those of {@link #withImport}. Needs the
     * admin role.
     *
     * @param importId a random number from 1 to 2^53 - 1
     * @param isStandby true if the cluster stays read-only until its promotion
     * @param readTimeMillis a {@link ReplicationStatus#timeMillis} from before start's version was read as a fresh one, or 0
     */
    public ReplicationStatus beginIncrement(
            long importId, IncrementRecord.Start start, boolean isStandby, long readTimeMillis) {
        return transport.await(() -> async.beginIncrement(importId, start, isStandby, readTimeMillis));
    }

    /** Like {@link #withRequiredVersion}, for the writes of an increment. They fail with FAILED_PRECONDITION once it has ended. */
    public StitchgraphClient withImport(long importId, LongSupplier requiredVersion) {
        return new StitchgraphClient(transport, async.withImport(importId, requiredVersion));
    }

    /** Ends up to 10,000 blocks that an increment names. Returns a version without them. Needs the admin role. */
    public long removeBlocks(String secret, List<String> hashes) {
        return transport.await(() -> async.removeBlocks(secret, hashes));
    }

    /**
     * States that an increment is stored. It has applied if the result has its version as sourceVersion.
     *
     * @param continues true if the cluster stays read-only for a further increment
     */
    public ReplicationStatus finishIncrement(long importId, boolean continues, long sourceOldestVersion) {
        return transport.await(() -> async.finishIncrement(importId, continues, sourceOldestVersion));
    }

    /** Makes a standby an ordinary cluster. Unless isForced, its first copy must be complete. Needs the admin role. */
    public ReplicationStatus promoteCluster(boolean isForced) {
        return transport.await(() -> async.promoteCluster(isForced));
    }

    /** Streams every edge and ban that a suspended shard still has. They are no version of the graph, so mode does not limit them. */
    public ExportReader openShardSalvage(int shardId, ReadMode mode) {
        return transport.await(() -> async.openShardSalvage(shardId, mode));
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
        BatchLimiter gate = async.createBatchGate();
        return new EdgeWriter(
                edges -> gate.sendBatch(() -> async.writeBatch(edges)), maxBatchSize, maxConcurrentRequests);
    }

    /** Creates those of 1 to 10,000 nodes that are absent, without edges. Returns a version that contains them all. */
    public long writeNodes(List<String> nodes) {
        return transport.await(() -> async.writeNodes(nodes));
    }

    /**
     * Precedes the first write of an export. It joins the restore in progress, or begins one if the cluster has no node.
     * Returns that restore.
     *
     * @param basedOnVersion from {@link #readVersion}; no restore begins if one has ended after it
     * @param clusterId the export's cluster, if it is known
     * @param isForced true to begin a restore in a cluster with nodes too, and to add clusterId to another cluster's restore
     */
    public Optional<RestoreStatus> beginRestore(
            long basedOnVersion, @Nullable String clusterId, long exportVersion, boolean isForced) {
        return transport.await(() -> async.beginRestore(basedOnVersion, clusterId, exportVersion, isForced));
    }

    /** Returns the fresh ban states of 1 to 1,000 nodes, even during a restore. Needs the write token. */
    public BanStates readRestoreBans(List<String> nodes) {
        return transport.await(() -> async.readRestoreBans(nodes));
    }

    /** States that all edges and bans of files are stored. Returns the restore, unless it has ended. */
    public Optional<RestoreStatus> finishRestoreFiles(long restoreId, List<ExportFile> files) {
        return transport.await(() -> async.finishRestoreFiles(restoreId, files));
    }

    /** Ends a restore whatever is missing, so that the cluster answers from a partial graph. Needs the admin token. */
    public void endRestore() {
        transport.await(async::endRestore);
    }

    /**
     * Starts the bulk load that part names, or joins it. Its batches are slower than checks, so use a client of its own,
     * with a timeout of about a minute and a failover delay of a few seconds.
     *
     * @param maxConcurrentRequests the unacknowledged batches of 128 KiB; 64 suit up to 20 shards, and three for each shard suit more
     */
    public BulkLoad startLoad(LoadPart part, int maxConcurrentRequests) {
        ClientOptions.requirePositive("maxConcurrentRequests", maxConcurrentRequests);
        OperationStatus status = transport.await(() -> async.startLoad(part));
        transport.await(transport::startStreams); // They report the shards' leaders.
        return new BulkLoad(transport, async, status, part.number(), maxConcurrentRequests);
    }

    /** Starts to recompute a fresh or pinned version. It passes if it is DONE and its count mismatchCount is 0. */
    public OperationStatus startAudit(ReadMode mode) {
        return transport.await(() -> async.startAudit(mode));
    }

    /** Starts removal, which is then durable. {@link #awaitOperation} waits for its version. Needs the admin role. */
    public OperationStatus startRemoval(Removal removal) {
        return transport.await(() -> async.startRemoval(removal));
    }

    /** Starts to delete every version before oldestVersion, which cannot be undone. Needs the admin role. */
    public OperationStatus startRetention(long oldestVersion) {
        return transport.await(() -> async.startRetention(oldestVersion));
    }

    /** Ends the blocks of up to 10,000 nodes. The result is done, and its nodeCount says how many had one. Needs the admin role. */
    public OperationStatus unblockNodes(List<String> nodes) {
        return transport.await(() -> async.unblockNodes(nodes));
    }

    /**
     * Applies up to 10,000 {@link Block}s of an export, whose nodes must not exist here. Returns a version with them.
     *
     * @param basedOnVersion a version that lacks the nodes, or 0 if no write can create them. The call throws
     *     FAILED_PRECONDITION if a later version may have created one.
     */
    public long addBlocks(String secret, List<String> hashes, long basedOnVersion) {
        return transport.await(() -> async.addBlocks(secret, hashes, basedOnVersion));
    }

    /** Streams the keys of at least the nodes that were created after afterVersion, at a fresh version. It also works during a restore. */
    public KeyExportReader openKeyExport(long afterVersion) {
        return transport.await(() -> async.openKeyExport(afterVersion));
    }

    /** Returns the version that each standby of this cluster has reported last, by the standby's clusterId. */
    public Map<String, Long> listStandbys() {
        return transport.await(async::listStandbys);
    }

    /** Like {@link #listStandbys}, with the token of each record. */
    public List<StandbyRecord> listStandbyRecords() {
        return transport.await(async::listStandbyRecords);
    }

    /** Reports that the standby clusterId has version, or with version 0, that it is no standby any more. */
    public void recordStandby(String clusterId, long version) {
        transport.await(() -> async.recordStandby(clusterId, version));
    }

    /** Returns the id of the cluster that this client calls, or null until a server has answered. */
    public @Nullable String findClusterId() {
        return transport.binding.getClusterId();
    }

    /** Returns the newest version that was committed by time. It throws VERSION_EXPIRED for a time before the cluster's history. */
    public VersionTime findVersion(Instant time) {
        return transport.await(() -> async.findVersion(time));
    }

    /** Returns the settings that can change while the cluster runs, such as edgeLifetimeDays. An empty value stands for the default. */
    public Map<String, OptionalDouble> readSettings() {
        return transport.await(async::readSettings);
    }

    /** Changes some of those settings for the whole cluster, and returns all. It needs the admin role. */
    public Map<String, OptionalDouble> changeSettings(Map<String, OptionalDouble> changes) {
        return transport.await(() -> async.changeSettings(changes));
    }

    /** Returns when version was committed. */
    public VersionTime findTime(long version) {
        return transport.await(() -> async.findTime(version));
    }

    /** Reads up to 1,000 nodes of the highest degree, at a fresh version. */
    public HubsResult readHubs(int limit) {
        return transport.await(() -> async.readHubs(limit));
    }

    /** Like {@link #readHubs}, for the nodes that have gained the most edges in about the last 10 minutes. */
    public HubsResult readGrowingHubs(int limit) {
        return transport.await(() -> async.readGrowingHubs(limit));
    }

    /** Throws NOT_FOUND if the cluster does not know operationId. It keeps about 100 operations that have ended. */
    public OperationStatus getOperation(String operationId) {
        return transport.await(() -> async.getOperation(operationId));
    }

    /** Returns the known operations, oldest first. */
    public List<OperationStatus> listOperations() {
        return transport.await(async::listOperations);
    }

    /** Fails an operation, unless it has ended. The result shows which of the two came first. */
    public OperationStatus cancelOperation(String operationId, String reason) {
        return transport.await(() -> async.cancelOperation(operationId, reason));
    }

    /** Polls until the operation is DONE or FAILED, and passes each status before that to progressListener. */
    public OperationStatus awaitOperation(String operationId, Consumer<OperationStatus> progressListener) {
        long startNanos = System.nanoTime();
        OperationStatus status = getOperation(operationId);
        while (status.state() == OperationStatus.State.RUNNING) {
            progressListener.accept(status);
            long pauseMillis =
                    Math.min(MAX_POLL_MILLIS, MIN_POLL_MILLIS + (System.nanoTime() - startNanos) / 50_000_000);
            transport.await(
                    () -> new CompletableFuture<Boolean>().completeOnTimeout(true, pauseMillis, TimeUnit.MILLISECONDS));
            status = getOperation(operationId);
        }
        return status;
    }

    /** Returns the access settings of any one server. It needs the admin role. */
    public AccessSettings getAccessSettings() {
        return transport.await(async::getAccessSettings);
    }

    /** Returns the view of any one server. */
    public ClusterStatus getStatus() {
        return transport.await(async::getStatus);
    }

    /** Returns the view of the given server, which need not be among the client's URLs. It is not retried. */
    public ClusterStatus getStatus(URI server) {
        return transport.await(() -> async.getStatus(server));
    }

    /** Returns the token hashes and placeholder ids of the given server. Needs the admin token. It is not retried. */
    public AccessSettings getAccessSettings(URI server) {
        return transport.await(() -> async.getAccessSettings(server));
    }

    /** Adds a server and returns the new placement epoch. Replicas move in the background. Needs the admin token. */
    public long addServer(ClusterStatus.Server server) {
        return transport.await(() -> async.addServer(server));
    }

    /** Moves all replicas off a live or dead server and returns the new placement epoch. Needs the admin token. */
    public long removeServer(int serverId) {
        return transport.await(() -> async.removeServer(serverId));
    }

    /** Ends a rolling upgrade, after which no server can be rolled back, and returns the cluster version. Needs the admin token. */
    public int finalizeUpgrade() {
        return transport.await(async::finalizeUpgrade);
    }

    /**
     * Makes the unverified replicas of the given server trust their disk, which loses acknowledged writes if that disk
     * is old. Returns their count. Needs the admin token.
     */
    public int forceVerification(URI server) {
        return transport.await(() -> async.forceVerification(server));
    }

    /** Closes all connections. Unfinished calls fail with CANCELLED. Closing a view does nothing. */
    @Override
    public void close() {
        if (!isView) {
            transport.close();
        }
    }
}
