package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.Services;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the facts that some edges of a write need: the label of each distinct key, and the summary of each component that
 * an edge may merge.
 *
 * <p>A summary needs its label first. A payment usually avoids that second round trip: a replica returns the summary with
 * the label if its server also hosts the component's home shard, and the source's summary is requested while the targets'
 * labels are still on their way. The check then needs the same summary anyway.
 */
final class Resolution implements Lookups.Listener {

    /** The summary of one label, at a version of its own. */
    private static final class SummaryFact {
        @Nullable
        Summary summary;

        long version;
        boolean isPending;
        /** True if a pair carries it. */
        boolean isRequired;
    }

    private final Services services;
    private final Request<?> request;
    private final WriteKeys keys;
    private final IntList edges;
    private final Lookups.At at;
    private final boolean isPayment;
    private final Runnable onResolved;
    /** By key index; null for a key that is not needed. */
    private final @Nullable LookupResult[] nodes;

    private final Long2ObjectOpenHashMap<SummaryFact> summariesByLabel = new Long2ObjectOpenHashMap<>(2);
    private @Nullable Runnable onComplete;
    /** The source of the first edge. */
    private int mainSource;

    private int pendingLabelCount;
    private int pendingSummaryCount;
    private int pendingRequiredCount;

    /** @param onResolved runs once the pairs of edges can be built */
    Resolution(
            Services services,
            Request<?> request,
            WriteKeys keys,
            IntList edges,
            Lookups.At at,
            boolean isPayment,
            Runnable onResolved) {
        this.services = services;
        this.request = request;
        this.keys = keys;
        this.edges = edges;
        this.at = at;
        this.isPayment = isPayment;
        this.onResolved = onResolved;
        nodes = new LookupResult[keys.getCount()];
    }

    /** Also looks up the first checkKeyCount keys of the check. */
    void start(int checkKeyCount) {
        mainSource = keys.getSource(edges.getInt(0));
        for (int index = 0; index < edges.size(); index++) {
            findNode(keys.getSource(edges.getInt(index)));
            findNode(keys.getTarget(edges.getInt(index)));
        }
        for (int position = 0; position < checkKeyCount; position++) {
            findNode(keys.getCheckKey(position));
        }
    }

    /** Runs task once no lookup is pending. Call it after onResolved. */
    void runWhenComplete(Runnable task) {
        if (pendingSummaryCount == 0) {
            task.run();
        } else {
            onComplete = task;
        }
    }

    /** Returns the facts of key for a pair. */
    LookupResult getPairFacts(int key) {
        LookupResult node = getNode(key);
        SummaryFact fact = summariesByLabel.get(node.label);
        return fact != null && fact.isRequired ? node.copyWithSummary(fact.summary, fact.version) : node;
    }

    /** Returns a copy of the facts of key, with its summary if that has arrived. */
    LookupResult copyCheckFacts(int key) {
        LookupResult node = getNode(key);
        SummaryFact fact = summariesByLabel.get(node.label);
        return fact != null && fact.summary != null
                ? node.copyWithSummary(fact.summary, fact.version)
                : node.copyWithSummary(null, node.version);
    }

    /** Returns true if a key is banned, or in a component whose summary, as far as it is at hand, has a ban. */
    boolean mayReachBan() {
        for (LookupResult node : nodes) {
            if (node == null || node.label == Labels.NONE) {
                continue;
            }
            SummaryFact fact = summariesByLabel.get(node.label);
            boolean hasBan = (fact != null && fact.summary != null)
                    ? fact.summary.bannedCount() > 0
                    : services.heavyCache().isHeavy(node.label);
            if (node.banned || hasBan) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Request<?> getRequest() {
        return request;
    }

    @Override
    public void handleNode(int key, long label, boolean banned, long version) {
        LookupResult node = getNode(key);
        node.label = label;
        node.banned = banned;
        node.version = version;
        if (--pendingLabelCount == 0) {
            requireSummaries();
        } else if (isPayment && key == mainSource) {
            requestSummary(key);
        }
    }

    @Override
    public void handleEarlySummary(int key, long label, Summary summary, long version) {
        if (!summariesByLabel.containsKey(label)) {
            var fact = new SummaryFact();
            fact.summary = summary;
            fact.version = version;
            summariesByLabel.put(label, fact);
        }
    }

    @Override
    public void handleSummary(int key, @Nullable Summary summary, long version) {
        SummaryFact fact = summariesByLabel.get(getNode(key).label);
        fact.summary = summary;
        fact.version = version;
        fact.isPending = false;
        pendingSummaryCount--;
        if (fact.isRequired && --pendingRequiredCount == 0) {
            onResolved.run();
        } else if (pendingSummaryCount == 0 && onComplete != null) {
            onComplete.run();
        }
    }

    private LookupResult getNode(int key) {
        return Objects.requireNonNull(nodes[key]);
    }

    private void findNode(int key) {
        if (nodes[key] == null) {
            nodes[key] = new LookupResult(keys.getHash(key));
            pendingLabelCount++;
            services.lookups().findNode(keys.getKey(key), keys.getHash(key), at, isPayment, this, key);
        }
    }

    private void requireSummaries() {
        int earlySummaryCount = pendingSummaryCount;
        for (int index = 0; index < edges.size(); index++) {
            int source = keys.getSource(edges.getInt(index));
            int target = keys.getTarget(edges.getInt(index));
            if (!WriteBatchBuilder.isRedundant(getNode(source), getNode(target))) {
                requireSummary(source);
                requireSummary(target);
            }
        }
        services.context().addCount(Counter.SECOND_LOOKUP_ROUNDS, pendingSummaryCount > earlySummaryCount ? 1 : 0);
        if (pendingRequiredCount == 0) {
            onResolved.run();
        }
    }

    private void requireSummary(int key) {
        SummaryFact fact = requestSummary(key);
        if (fact != null && !fact.isRequired) {
            fact.isRequired = true;
            pendingRequiredCount += fact.isPending ? 1 : 0;
        }
    }

    /** Returns null if a pair needs no summary of the key's component. */
    private @Nullable SummaryFact requestSummary(int key) {
        long label = getNode(key).label;
        if (!services.heavyCache().needsSummary(label)) {
            return null;
        }
        SummaryFact fact = summariesByLabel.get(label);
        if (fact == null) {
            fact = new SummaryFact();
            fact.isPending = true;
            pendingSummaryCount++;
            summariesByLabel.put(label, fact);
            services.lookups().findSummary(label, at, this, key);
        }
        return fact;
    }
}
