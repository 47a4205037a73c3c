package io.stitchgraph.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls of {@link Stitchgraph}, which documents them, as futures. */
public interface AsyncStitchgraph {
    AsyncStitchgraph withTimeout(Duration timeout);

    AsyncStitchgraph withRequestId(String requestId);

    CompletableFuture<Long> writeEdges(List<Edge> edges);

    CompletableFuture<ComponentsResult> writeEdges(List<Edge> edges, List<String> checkNodes);

    CompletableFuture<EdgeWriteResult> writeEdgesSkippingPlaceholders(List<Edge> edges, List<String> checkNodes);

    CompletableFuture<CheckResult> writeEdges(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    CompletableFuture<CheckResult> writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    CompletableFuture<EdgeWriteResult> writeEdgesSkippingInvalid(List<Edge> edges, List<String> checkNodes);

    CompletableFuture<CheckResult> writeEdgesSkippingInvalid(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode);

    CompletableFuture<Long> writeBans(List<String> nodes, boolean banned);

    CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned);

    CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned, long basedOnVersion);

    CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned, BanOptions options);

    CompletableFuture<BanResult> changeBans(
            List<String> nodes, boolean banned, long basedOnVersion, BanOptions options);

    CompletableFuture<Long> readVersion();

    CompletableFuture<ConnectedResult> readConnected(String first, String second, ReadMode mode);

    CompletableFuture<ComponentResult> readComponent(String node, ReadMode mode);

    CompletableFuture<ComponentsResult> readComponents(List<String> nodes, ReadMode mode);

    CompletableFuture<PathResult> findPathToBan(List<String> nodes, SearchOptions options, ReadMode mode);

    CompletableFuture<PathResult> findPath(List<String> nodes, String target, SearchOptions options, ReadMode mode);

    CompletableFuture<Page<String>> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode);

    CompletableFuture<Page<String>> readNextMemberPage(String cursor, int limit);

    CompletableFuture<Page<VersionedEdge>> readEdgePage(String node, int limit, ReadMode mode);

    CompletableFuture<Page<VersionedEdge>> readNextEdgePage(String cursor, int limit);

    CompletableFuture<Page<VersionedEdge>> readNeighborPage(String node, int limit, ReadMode mode);

    CompletableFuture<Page<VersionedEdge>> readNextNeighborPage(String cursor, int limit);

    CompletableFuture<Page<String>> readComponentMemberPage(
            String componentId, boolean bannedOnly, int limit, ReadMode mode);

    CompletableFuture<ChangePage> readChanges(long afterVersion, int limit, Duration maxWait);

    CompletableFuture<ChangePage> readNextChanges(String cursor, int limit, Duration maxWait);
}
