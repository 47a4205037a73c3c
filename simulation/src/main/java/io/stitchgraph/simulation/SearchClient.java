package io.stitchgraph.simulation;

import io.stitchgraph.oracle.PathAnswer;
import io.stitchgraph.oracle.PathChecker;
import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.SearchLimits;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Sends searches through a {@link RecordingClient}, which records their answers for the oracle. */
final class SearchClient {
    private final RecordingClient client;

    SearchClient(RecordingClient client) {
        this.client = client;
    }

    Call<PathResult> findPath(int serverId, Search search, ReadMode mode, long timeoutMillis) {
        var query = new PathQuery(
                Keys.encodeKeys(search.startKeys()),
                search.target() == null ? null : Keys.encodeKey(search.target()),
                createLimits(search));
        Call<PathResult> call = client.sendRead(
                "findPath " + search,
                serverId,
                mode,
                timeoutMillis,
                (service, callback) -> service.findPath(query, mode, timeoutMillis, callback));
        return call.addSuccessHandler(result -> {
                    client.checkRead(call, mode, result.stamp(), search.startKeys());
                    PathAnswer answer = decodePath(result.path());
                    long version = result.stamp().version();
                    addCheck(
                            call,
                            version,
                            (checker, evidence) -> checker.checkPath(search, version, answer, evidence + " " + answer));
                })
                .addCompletionHandler(_ -> {
                    if (call.getErrorCode() == ErrorCode.LIMIT_EXCEEDED
                            && mode instanceof ReadMode.Pinned(long version)) {
                        addCheck(
                                call,
                                version,
                                (checker, evidence) -> checker.checkLimitExceeded(search, version, evidence));
                    }
                });
    }

    /** Writes edges, and searches from each start key of search. */
    Call<CheckResult> writeAndSearch(
            int serverId, List<History.TextEdge> edges, Search search, ReadMode mode, long timeoutMillis) {
        Call<CheckResult> call = client.sendCall(
                "writeAndSearch " + edges + " " + search + " " + mode,
                serverId,
                timeoutMillis,
                new RecordingClient.NodeRequest<>(
                        edges.size() + search.startKeys().size(),
                        (service, callback) -> service.writeEdgesAndSearch(
                                edges.stream().map(History.TextEdge::toEdge).toList(),
                                Keys.encodeKeys(search.startKeys()),
                                new NearestBanQuery(createLimits(search), mode),
                                timeoutMillis,
                                callback)));
        return client.recordEdgeWrite(call, edges, search.startKeys(), CheckResult::components)
                .addSuccessHandler(result -> {
                    for (int index = 0; index < search.startKeys().size(); index++) {
                        recordNearestBan(
                                call,
                                edges,
                                search.withStartKey(search.startKeys().get(index)),
                                mode,
                                result.nearestBans().get(index));
                    }
                });
    }

    private void recordNearestBan(
            Call<CheckResult> call, List<History.TextEdge> edges, Search search, ReadMode mode, NearestBan nearestBan) {
        long version = call.getResult().components().stamp().version();
        switch (nearestBan) {
            case NearestBan.Answer(GraphPath path, ReadStamp stamp) -> {
                ViolationError.checkThat(
                        stamp.lagMillis() > 0 || stamp.version() == version, "%s has no lag, but %s", call, stamp);
                client.getVersions().recordRead(call.toString(), call.getStartNanos(), call.getEndNanos(), mode, stamp);
                PathAnswer answer = decodePath(path);
                List<io.stitchgraph.oracle.Edge> ownEdges =
                        RecordingClient.selectEdges(edges, call.getResult().components(), /* isSkipped= */ false)
                                .stream()
                                .map(HistoryChecker::convertEdge)
                                .toList();
                addCheck(
                        call,
                        version,
                        (checker, evidence) -> checker.checkNearestBan(
                                search,
                                ownEdges,
                                stamp.version(),
                                version,
                                answer,
                                evidence + " " + stamp + " " + answer));
            }
            case NearestBan.Failure failure -> {
                ViolationError.checkThat(
                        failure.code() != ErrorCode.INVALID_ARGUMENT, "%s is valid but got %s", call, failure);
                if (failure.code() == ErrorCode.LIMIT_EXCEEDED && mode instanceof ReadMode.Fresh) {
                    addCheck(
                            call,
                            version,
                            (checker, evidence) -> checker.checkLimitExceeded(search, version, evidence));
                } else if (failure.code() == ErrorCode.FAILED_PRECONDITION) {
                    addCheck(
                            call,
                            version,
                            (checker, evidence) -> checker.checkBlockedStart(
                                    search,
                                    !call.getResult()
                                            .components()
                                            .skippedEdges()
                                            .isEmpty(),
                                    version,
                                    evidence));
                }
            }
        }
    }

    private void addCheck(Call<?> call, long version, BiConsumer<PathChecker, String> check) {
        client.addAnswer(() -> new History.SearchAnswer(call.toString(), version, check));
    }

    private static SearchLimits createLimits(Search search) {
        return new SearchLimits(
                search.maxHops(), search.maxDegree(), Keys.encodeKeys(search.edgeTypes()), search.maxVisited());
    }

    static PathAnswer decodePath(GraphPath path) {
        return new PathAnswer(
                path.nodes().stream().map(Keys::decodeKey).toList(),
                path.edges().stream()
                        .map(edge -> new PathAnswer.Hop(
                                HistoryChecker.convertEdge(
                                        History.StoredEdge.decodeEdge(edge).edge()),
                                edge.version() == GraphPath.NO_VERSION
                                        ? OptionalLong.empty()
                                        : OptionalLong.of(edge.version())))
                        .toList());
    }
}
