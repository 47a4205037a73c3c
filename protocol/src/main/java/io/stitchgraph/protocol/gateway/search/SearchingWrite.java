package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.write.WriteObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write of edges whose check also searches the nearest ban from each key. It is the callback of an ordinary write.
 *
 * <p>A stale search starts beside the commit, at a shipped version and with the write's own edges, if the write's lookups
 * show a ban in one of its components. The write's version then supplies the bans. A key whose component has no ban at that
 * version needs no search. A fresh search starts at the write's version, and so does one whose older version proves unusable.
 * The search from a blocked key fails. No failure of a search fails the write. Owned by the event loop.
 */
final class SearchingWrite implements Callback<Components>, WriteObserver {
    private static final int MAX_SEARCH_COUNT = 16_384;

    /** The part of the timeout that is kept for the response, so that a slow search cannot hide the write's success. */
    private static final int RESPONSE_TIME_DIVISOR = 5;

    private static final long MAX_RESPONSE_MILLIS = 250;

    /** The search from one key, at one version of the edges. */
    private final class KeySearch extends Request<GraphPath> {
        final Traversal traversal;
        final NearestBanSearch search;
        final int position;

        KeySearch(int position, long edgeVersion, @Nullable OwnEdges addedEdges, Callback<GraphPath> onOutcome) {
            super(onOutcome);
            this.position = position;
            traversal = new Traversal(services, this, query.limits(), edgeVersion, addedEdges, /* isCheck= */ true);
            search = new NearestBanSearch(traversal, checkKeys.get(position), this::completeWithNote);
        }

        void setBanVersion() {
            Components.NodeState node = requireNonNull(components).nodes().get(position);
            boolean isHeavy = heavyLabel != Labels.NONE
                    && services.gateway().formatComponentId(heavyLabel).equals(node.componentId());
            search.setBanVersion(getVersion(), isHeavy ? heavyLabel : Labels.NONE, node.bannedCount());
        }

        private void completeWithNote(GraphPath path) {
            if (path.isFound()) {
                BanNotes.addNote(services.gateway(), this, path, getVersion(), this::complete);
            } else {
                complete(path);
            }
        }

        @Override
        protected boolean selectsVersion() {
            return true;
        }

        @Override
        public void start() {
            if (components != null && components.nodes().get(position).banned()) {
                completeWithNote(GraphPath.createWithoutEdges(checkKeys.get(position)));
            } else if (components != null && components.nodes().get(position).componentId() == null) {
                // The update of that version spares the root a call for its blocks.
                services.gateway().recentChanges().runWhenPublished(this, getVersion(), this::completeUnlessBlocked);
            } else {
                search.start(heavyLabel != Labels.NONE);
            }
        }

        /** An unblock may lie between the version in which the write has skipped the key's edges and its own. */
        private void completeUnlessBlocked() {
            services.gateway()
                    .blocks()
                    .refuseBlockedKeys(
                            this,
                            List.of(checkKeys.get(position)),
                            requireNonNull(components).skippedEdges().isEmpty() ? getVersion() : startVersion,
                            getVersion(),
                            () -> complete(GraphPath.createNotFound(0)));
        }

        @Override
        public void handleDone() {
            traversal.releaseResources();
        }
    }

    /** The state of one key of the check. */
    private static final class KeyState {
        /** The search in progress. The outcome of any other is ignored. */
        @Nullable
        KeySearch search;

        /** Null if the search is fresh. */
        ReadVersions.@Nullable Confirmation confirmation;

        /** Null until the search has ended. */
        @Nullable
        GraphPath path;

        NearestBan.@Nullable Failure failure;
    }

    private final SearchServices services;
    private final Admission admission;
    private final List<byte[]> checkKeys;
    private final NearestBanQuery query;
    private final Callback<CheckResult> callback;
    private final long deadlineNanos;
    private final long startVersion;
    private final List<KeyState> states;
    private List<Edge> edges;
    private List<AbsentKey> absentKeys = List.of();
    private long heavyLabel = Labels.NONE;
    private @Nullable OwnEdges ownEdges;
    private @Nullable Components components;
    private long commitNanos;
    private boolean isStartingSearches;

    SearchingWrite(
            SearchServices services,
            Admission admission,
            List<Edge> edges,
            List<byte[]> checkKeys,
            NearestBanQuery query,
            long timeoutMillis,
            Callback<CheckResult> callback) {
        this.services = services;
        this.admission = admission;
        this.edges = edges;
        this.checkKeys = checkKeys;
        this.query = query;
        this.callback = callback;
        long searchMillis = timeoutMillis - Math.min(timeoutMillis / RESPONSE_TIME_DIVISOR, MAX_RESPONSE_MILLIS);
        deadlineNanos = getNanoTime() + searchMillis * MILLISECOND;
        startVersion = services.gateway().context().view().getLatestVersion();
        states = new ArrayList<>(checkKeys.size());
        checkKeys.forEach(_ -> states.add(new KeyState()));
    }

    @Override
    public void handlePossibleBan(List<AbsentKey> newAbsentKeys, long newHeavyLabel) {
        heavyLabel = newHeavyLabel;
        absentKeys = newAbsentKeys;
        ReadVersions.Confirmation confirmation = selectEdgeVersion();
        for (int position = 0; confirmation != null && position < states.size(); position++) {
            if (states.get(position).search == null) {
                startSearch(position, confirmation);
            }
        }
    }

    @Override
    public void handleSuccess(Components result) {
        components = result;
        commitNanos = getNanoTime();
        if (!result.skippedEdges().isEmpty()) {
            dropSkippedEdges(Set.copyOf(result.skippedEdges()));
        }
        isStartingSearches = true;
        for (int position = 0; position < states.size(); position++) {
            Components.NodeState node = result.nodes().get(position);
            KeyState state = states.get(position);
            if (node.banned() || node.componentId() == null) {
                startSearch(position, null);
            } else if (node.bannedCount() == 0) {
                cancelSearch(state);
                state.path = GraphPath.createNotFound(0);
            } else {
                if (state.search == null) {
                    startSearch(position, selectEdgeVersion());
                }
                confirmEdgeVersion(position);
            }
        }
        isStartingSearches = false;
        sendResultIfComplete();
    }

    @Override
    public void handleFailure(ErrorCode code, String message) {
        states.forEach(SearchingWrite::cancelSearch);
        callback.handleFailure(code, message);
    }

    @Override
    public void handleStepEnd(TimedStep step, long durationNanos) {
        callback.handleStepEnd(step, durationNanos);
    }

    @Override
    public boolean isAbandoned() {
        return callback.isAbandoned();
    }

    /** The searches that have started early have assumed that every edge is stored. */
    private void dropSkippedEdges(Set<Integer> skippedIndexes) {
        states.forEach(SearchingWrite::cancelSearch);
        ownEdges = null;
        edges = IntStream.range(0, edges.size())
                .filter(index -> !skippedIndexes.contains(index))
                .mapToObj(edges::get)
                .toList();
    }

    /** Prefers a version that the ball filter covers. Returns null if the search must be fresh. */
    private ReadVersions.@Nullable Confirmation selectEdgeVersion() {
        ReadVersions.Confirmation covered =
                services.balls().selectVersion(query.limits().maxDegree(), query.mode());
        return covered != null ? covered : services.edgeVersions().selectVersionSinceRemoval(query.mode());
    }

    private long getNanoTime() {
        return services.gateway().context().getNanoTime();
    }

    private long getVersion() {
        return requireNonNull(components).stamp().version();
    }

    /** Without confirmation, the search reads the write's version, which has the own edges. */
    private void startSearch(int position, ReadVersions.@Nullable Confirmation confirmation) {
        startSearch(position, confirmation, /* hasBanVersion= */ confirmation == null);
    }

    private void startSearch(int position, ReadVersions.@Nullable Confirmation confirmation, boolean hasBanVersion) {
        KeyState state = states.get(position);
        cancelSearch(state);
        if (confirmation != null && ownEdges == null) {
            ownEdges = new OwnEdges(services.gateway().context().partitioner(), edges, absentKeys);
        }
        var search = new KeySearch(
                position,
                confirmation == null ? getVersion() : confirmation.version(),
                confirmation == null ? null : ownEdges,
                Callback.create(
                        path -> handleOutcome(state, path, null),
                        (code, message) -> handleOutcome(state, null, createFailure(code, message))));
        state.search = search;
        state.confirmation = confirmation;
        if (hasBanVersion) {
            search.setBanVersion();
        }
        services.gateway().context().addCount(Counter.SEARCHES, 1);
        admission.startRequest(search, 1, MAX_SEARCH_COUNT, Math.max(0, (deadlineNanos - getNanoTime()) / MILLISECOND));
    }

    /** The timeout of a search is only what remains of the request's, which the client would not recognize. */
    private static NearestBan.Failure createFailure(ErrorCode code, String message) {
        return new NearestBan.Failure(
                code,
                code == ErrorCode.DEADLINE_EXCEEDED
                        ? "the search did not end within the request's timeoutMillis"
                        : message);
    }

    private static void cancelSearch(KeyState state) {
        KeySearch search = state.search;
        state.search = null;
        if (search != null) {
            search.complete(GraphPath.createNotFound(0));
        }
        state.confirmation = null;
        state.path = null;
        state.failure = null;
    }

    /** Gives a stale search the version of the bans, or repeats it if a removal or a recovery lies between. */
    private void confirmEdgeVersion(int position) {
        KeyState state = states.get(position);
        ReadVersions.Confirmation confirmation = state.confirmation;
        if (confirmation == null) {
            return;
        }
        KeySearch search = requireNonNull(state.search);
        services.gateway().recentChanges().runWhenPublished(search, getVersion(), () -> {
            if (isUsable(confirmation)) {
                search.setBanVersion();
                return;
            }
            ReadVersions.Confirmation later = selectEdgeVersion();
            startSearch(position, later != null && isUsable(later) ? later : null, /* hasBanVersion= */ true);
        });
    }

    private boolean isUsable(ReadVersions.Confirmation confirmation) {
        return services.edgeVersions().keepsEdges(confirmation.version(), getVersion()) && !hasSkippedLookup();
    }

    /** A removal in a version that a recovery has discarded could be the reason why a key was absent. */
    private boolean hasSkippedLookup() {
        for (AbsentKey absent : absentKeys) {
            if (services.gateway().metadataBarrier().isSkipped(absent.version())) {
                return true;
            }
        }
        return false;
    }

    private void handleOutcome(KeyState state, @Nullable GraphPath path, NearestBan.@Nullable Failure failure) {
        if (state.search != null) {
            state.path = path;
            state.failure = failure;
            sendResultIfComplete();
        }
    }

    private void sendResultIfComplete() {
        if (components == null || isStartingSearches) {
            return;
        }
        for (KeyState state : states) {
            if (state.path == null && state.failure == null) {
                return;
            }
        }
        List<NearestBan> results = new ArrayList<>(states.size());
        for (int position = 0; position < states.size(); position++) {
            KeyState state = states.get(position);
            if (state.path == null) {
                results.add(requireNonNull(state.failure));
                continue;
            }
            ReadStamp stamp = state.confirmation == null
                    ? new ReadStamp(getVersion(), 0)
                    : services.edgeVersions().createStamp(state.confirmation, query.mode());
            if (stamp == null) {
                startSearch(position, null);
                return;
            }
            results.add(new NearestBan.Answer(state.path, stamp));
        }
        long searchNanos = getNanoTime() - commitNanos;
        services.gateway()
                .context()
                .platform()
                .stepDurations()
                .getHistogram(TimedStep.SEARCH)
                .addDuration(searchNanos);
        callback.handleStepEnd(TimedStep.SEARCH, searchNanos);
        callback.handleSuccess(new CheckResult(components, results));
    }
}
