package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the labels of some keys at one version, and the summaries that purpose needs. It can start early, before that
 * version is known, and read each key at its replica's latest version. {@code RecentChanges} then advances those facts,
 * and only a key for which that fails is read again.
 */
public final class NodeReader implements Lookups.Listener {
    /** What the caller needs. */
    public enum Purpose {
        LABELS,
        /** Sizes and ban counts, which the heavy cache can supply. */
        COUNTS,
        /** Whole summaries from the home shard, with their shard sets. Cannot start early. */
        LISTING
    }

    private final Services services;
    private final Request<?> request;
    private final List<byte[]> keys;
    private final Purpose purpose;
    private final LookupResult[] nodes;

    private boolean hasStartedEarly;
    /** Null during the early lookups. */
    private Lookups.@Nullable At exactAt;

    private int pendingCount;
    private @Nullable Runnable onLookupsDone;

    public NodeReader(Services services, Request<?> request, List<byte[]> keys, Purpose purpose) {
        this.services = services;
        this.request = request;
        this.keys = keys;
        this.purpose = purpose;
        nodes = new LookupResult[keys.size()];
    }

    public void startEarly() {
        for (int index = 0; index < nodes.length; index++) {
            startFromLookup(index);
        }
    }

    /** Starts early for one key. Call this or {@link #startFromFacts} for every key. */
    public void startFromLookup(int index) {
        hasStartedEarly = true;
        findNode(index, Lookups.At.ANY_VERSION);
    }

    /** Starts early from facts that the caller has read, and takes ownership of them.  */
    public void startFromFacts(int index, LookupResult facts) {
        hasStartedEarly = true;
        nodes[index] = facts;
        findSummaryUnlessHeavy(index);
    }

    /** Reads at exactly version. */
    public void readAt(long version, Consumer<NodeReader> onDone) {
        if (pendingCount == 0) {
            readExactly(version, onDone);
        } else {
            onLookupsDone = () -> readExactly(version, onDone);
        }
    }

    /** Reads at minVersion, or at a later version that the root has published and the early lookups may have seen. */
    void readAtLeast(long minVersion, Consumer<NodeReader> onDone) {
        runAfterLookups(
                () -> readExactly(Math.max(minVersion, services.recentChanges().getLastVersion()), onDone));
    }

    /** Like {@code Callback.prefetchState}. */
    public long prefetchState() {
        LookupResult node = nodes.length == 0 ? null : nodes[0];
        return node == null
                ? 0
                : node.label + keys.getFirst().length + (node.summary == null ? 0 : node.summary.size());
    }

    public long getVersion() {
        return Objects.requireNonNull(exactAt).version();
    }

    public long getLabel(int index) {
        return nodes[index].label;
    }

    public boolean isBanned(int index) {
        return nodes[index].banned;
    }

    public @Nullable Summary getSummary(int index) {
        return nodes[index].summary;
    }

    public List<Components.NodeState> listStates() {
        List<Components.NodeState> states = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            LookupResult node = nodes[index];
            Summary summary = node.summary;
            states.add(
                    summary == null
                            ? new Components.NodeState(keys.get(index), false, null, 0, 0)
                            : new Components.NodeState(
                                    keys.get(index),
                                    node.banned,
                                    services.formatComponentId(node.label),
                                    summary.size(),
                                    summary.bannedCount()));
        }
        return states;
    }

    @Override
    public Request<?> getRequest() {
        return request;
    }

    @Override
    public void handleNode(int index, long label, boolean banned, long replicaVersion) {
        LookupResult node = nodes[index];
        node.label = label;
        node.banned = banned;
        node.version = exactAt == null ? replicaVersion : exactAt.version();
        findSummaryUnlessHeavy(index);
        finishLookup();
    }

    @Override
    public void handleEarlySummary(int index, long label, Summary summary, long replicaVersion) {
        nodes[index].summary = summary;
        services.heavyCache().offerSummary(label, exactAt == null ? replicaVersion : exactAt.version(), summary);
    }

    @Override
    public void handleSummary(int index, @Nullable Summary summary, long replicaVersion) {
        LookupResult node = nodes[index];
        if (summary == null) {
            throw new IllegalStateException("label=" + node.label + " has no summary at version=" + node.version);
        }
        node.summary = summary;
        services.heavyCache().offerSummary(node.label, node.version, summary);
        finishLookup();
    }

    /** Once the version is known, the heavy cache should have a heavy component's summary. */
    private void findSummaryUnlessHeavy(int index) {
        if (exactAt != null || !services.heavyCache().isHeavy(nodes[index].label)) {
            findSummary(index);
        }
    }

    private void readExactly(long version, Consumer<NodeReader> onDone) {
        var at = new Lookups.At(version, false);
        exactAt = at;
        for (int index = 0; index < keys.size(); index++) {
            if (hasStartedEarly && services.recentChanges().advanceFacts(nodes[index], version)) {
                findSummary(index);
            } else {
                services.context().addCount(Counter.REPEATED_LOOKUPS, hasStartedEarly ? 1 : 0);
                findNode(index, at);
            }
        }
        if (pendingCount == 0) {
            onDone.accept(this);
        } else {
            onLookupsDone = () -> onDone.accept(this);
        }
    }

    private void findNode(int index, Lookups.At at) {
        byte[] key = keys.get(index);
        long hash = services.context().partitioner().hashKey(key);
        nodes[index] = new LookupResult(hash);
        pendingCount++;
        services.lookups().findNode(key, 0, key.length, hash, at, purpose != Purpose.LABELS, this, index);
    }

    /** Completes the node's facts at their version, if the purpose needs a summary that they lack. */
    private void findSummary(int index) {
        LookupResult node = nodes[index];
        if (node.label == Labels.NONE || node.summary != null || purpose == Purpose.LABELS) {
            return;
        }
        node.summary = purpose == Purpose.COUNTS ? services.heavyCache().findSummary(node.label, node.version) : null;
        if (node.summary == null) {
            pendingCount++;
            services.lookups().findSummary(node.label, new Lookups.At(node.version, false), this, index);
        } else {
            services.context().addCount(Counter.HEAVY_CACHE_HITS, 1);
        }
    }

    private void runAfterLookups(Runnable task) {
        if (pendingCount == 0) {
            task.run();
        } else {
            onLookupsDone = task;
        }
    }

    private void finishLookup() {
        Runnable task = onLookupsDone;
        if (--pendingCount == 0 && task != null) {
            onLookupsDone = null;
            task.run();
        }
    }
}
