package io.stitchgraph.client;

import java.time.Duration;
import java.util.List;

/**
 * The calls that a service makes, as an interface that its tests can mock. {@link StitchgraphClient} implements it.
 * Every method either returns an exact answer or throws {@link StitchgraphException}.
 */
public interface Stitchgraph {
    /** Returns a view, on the same connections, whose calls have another timeout. It is cheap to create. */
    Stitchgraph withTimeout(Duration timeout);

    /** Returns a view whose calls carry requestId: 1 to 128 printable ASCII characters without spaces. */
    Stitchgraph withRequestId(String requestId);

    /** Returns the same calls as futures, on the same connections. */
    AsyncStitchgraph async();

    /** Durably stores 1 to 10,000 edges and returns a version that contains them. */
    long writeEdges(List<Edge> edges);

    /** Stores the edges and reads up to 1,000 checkNodes at a fresh version that contains them, in one request. */
    ComponentsResult writeEdges(List<Edge> edges, List<String> checkNodes);

    /**
     * Like {@link #writeEdges(List, List)}, but skips each edge with a blank or placeholder id, such as device:null, so
     * that a missing value does not fail the check. A placeholder in checkNodes is still refused.
     */
    EdgeWriteResult writeEdgesSkippingPlaceholders(List<Edge> edges, List<String> checkNodes);

    /**
     * Like {@link #writeEdgesSkippingPlaceholders(List, List)}, but also skips each edge with any other invalid key or type,
     * such as an address with a line break. So nothing that a customer enters fails the check.
     */
    EdgeWriteResult writeEdgesSkippingInvalid(List<Edge> edges, List<String> checkNodes);

    /** Like {@link #writeEdgesSkippingInvalid(List, List)}, with a search for the nearest ban from each of checkNodes. */
    CheckResult writeEdgesSkippingInvalid(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    /**
     * Like {@link #writeEdges(List, List)}, and also searches the nearest ban from each of 1 to 16 checkNodes. A search that
     * fails is a {@link NearestBan.Failure} in the result, and does not fail the write.
     *
     * @param options must have a maxDegree
     * @param edgeMode fresh, or stale, which is faster: the search then runs beside the commit, on these edges and those of a
     *     version that may lack the other writes of the last maxLagMillis. The bans are always fresh.
     */
    CheckResult writeEdges(List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    /** Combines {@link #writeEdgesSkippingPlaceholders(List, List)} with the search of the nearest bans. */
    CheckResult writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    /**
     * Like {@link #changeBans(List, boolean)}, but returns only the version.
     *
     * @throws SkippedNodesException if a node was skipped
     */
    long writeBans(List<String> nodes, boolean banned);

    /**
     * Reads a fresh version and passes it to {@link #changeBans(List, boolean, long)}, within one timeout. So it overrides
     * an opposite request that was acknowledged before this call, and none that begins after this call has ended. One that
     * overlaps this call is concurrent, and either can win.
     */
    BanResult changeBans(List<String> nodes, boolean banned);

    /**
     * Bans 1 to 10,000 nodes, or removes their bans. A node is skipped if a request for the opposite state took effect
     * after basedOnVersion, so neither a retry nor a delay can undo a newer decision.
     *
     * @param basedOnVersion the version on which the decision rests; 0 skips every node with an opposite decision
     * @throws UnknownOutcomeException if the request failed after it was sent
     */
    BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion);

    /** Like {@link #changeBans(List, boolean)}, with a reason and a reference. */
    BanResult changeBans(List<String> nodes, boolean banned, BanOptions options);

    /** Like {@link #changeBans(List, boolean, long)}, with a reason, a reference and an idempotency key. */
    BanResult changeBans(List<String> nodes, boolean banned, long basedOnVersion, BanOptions options);

    /** Returns a fresh version: one that contains every write that was acknowledged before this call. */
    long readVersion();

    /** A node that does not exist is connected to nothing, itself included. */
    ConnectedResult readConnected(String first, String second, ReadMode mode);

    ComponentResult readComponent(String node, ReadMode mode);

    /** Reads up to 10,000 nodes at one version. */
    ComponentsResult readComponents(List<String> nodes, ReadMode mode);

    /** Finds a shortest path from any of 1 to 100 nodes to a banned node, ignoring the direction of edges. */
    PathResult findPathToBan(List<String> nodes, SearchOptions options, ReadMode mode);

    /** Like {@link #findPathToBan}, for a path that ends at target. */
    PathResult findPath(List<String> nodes, String target, SearchOptions options, ReadMode mode);

    /** Reads the first page of the members of node's component. limit is 1 to 100,000. */
    Page<String> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode);

    Page<String> readNextMemberPage(String cursor, int limit);

    /** Reads the first page of the edges of node's component. limit is 1 to 100,000. */
    Page<VersionedEdge> readEdgePage(String node, int limit, ReadMode mode);

    Page<VersionedEdge> readNextEdgePage(String cursor, int limit);

    /** Reads the first page of the edges that start or end at node. limit is 1 to 100,000. */
    Page<VersionedEdge> readNeighborPage(String node, int limit, ReadMode mode);

    Page<VersionedEdge> readNextNeighborPage(String cursor, int limit);

    /** Like {@link #readMemberPage}, for a component id. An id that no component has at that version has no members. */
    Page<String> readComponentMemberPage(String componentId, boolean bannedOnly, int limit, ReadMode mode);

    /** Reads up to limit (1 to 100,000) events of the change feed after afterVersion. If there is none yet, it waits up to
     * maxWait (at most a minute), which is added to the timeout. */
    ChangePage readChanges(long afterVersion, int limit, Duration maxWait);

    /** Like {@link #readChanges}, from the nextCursor of a page. */
    ChangePage readNextChanges(String cursor, int limit, Duration maxWait);
}
