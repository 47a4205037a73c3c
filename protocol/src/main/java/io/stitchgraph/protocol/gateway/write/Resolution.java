package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.EdgeList;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.read.Services;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the facts that the edges of a write need: the label of each distinct key, and the summary of each component that
 * an edge may merge. The facts are columns by the key indexes of {@link WriteKeys}.
 *
 * <p>A summary needs its label first. A payment usually avoids that second round trip: a replica returns the summary
 * with the label if its server also hosts the component's home shard, and the source's summary is requested while the targets'
 * labels are still on their way. A saturated server asks its own replicas early only for a key of the check,
 * because most edges need no summary.
 */
final class Resolution implements Lookups.Listener {
    /** The write. */
    interface Owner {
        Request<?> getRequest();

        /** The pairs can be built. Returns false if the write needs this resolution no more. */
        boolean handleResolved();

        /** No lookup is pending any more. It follows handleResolved. */
        void handleLookupsDone();
    }

    // The fields of a key in facts.
    private static final int LABEL = 0;
    private static final int VERSION = 1;
    private static final int SUMMARY_VERSION = 2;

    /** The flags, and from OWNER_SHIFT on the index plus 1 of the key that has the summary of this key's label. */
    private static final int STATE = 3;

    private static final int FIELD_COUNT = 4;

    private static final long IS_BANNED = 1;
    private static final long IS_CHECKED = 2;
    private static final long IS_SUMMARY_PENDING = 4;

    /** A pair carries the summary. */
    private static final long IS_SUMMARY_REQUIRED = 8;

    private static final int OWNER_SHIFT = 4;

    private final Services services;
    private final Owner owner;
    private final Request<?> request;
    private final EdgeList edges;
    private final WriteKeys keys;
    private final Lookups.At at;
    private final long[] facts;
    private final @Nullable Summary[] summaries;

    /** The key for which each label's summary was requested. Null until there is a second one. */
    private @Nullable Long2IntOpenHashMap ownersByLabel;

    private int firstOwner = WriteKeys.NO_KEY;
    private boolean requestsSourceSummary;
    private boolean isDiscarded;
    private boolean hasFencedKey;
    private int pendingLabelCount;
    private int pendingSummaryCount;
    private int pendingRequiredCount;
    private int pairCount;

    Resolution(Services services, Owner owner, EdgeList edges, Lookups.At at) {
        this.services = services;
        this.owner = owner;
        this.edges = edges;
        this.at = at;
        request = owner.getRequest();
        keys = new WriteKeys(services.context().partitioner(), edges);
        facts = new long[FIELD_COUNT * keys.getEndpointCount()];
        summaries = new Summary[keys.getEndpointCount()];
    }

    WriteKeys getKeys() {
        return keys;
    }

    EdgeList getEdges() {
        return edges;
    }

    /** Returns the number of edges that may merge components, once they are resolved. */
    int getPairCount() {
        return pairCount;
    }

    boolean hasFencedKey() {
        return hasFencedKey;
    }

    /** Makes the lookup of key return its summary too, if that needs no further call. It must precede start. */
    void markChecked(int key) {
        facts[FIELD_COUNT * key + STATE] |= IS_CHECKED;
    }

    /** isPayment is true if a round trip costs more than the summaries that turn out to be unnecessary. */
    void start(boolean isPayment, boolean isSaturated) {
        Lookups lookups = services.lookups();
        for (int key = 0; key < keys.getEndpointCount(); key++) {
            if (keys.getKey(key) == key) {
                long hash = keys.getHash(key);
                boolean readsAhead = isPayment && !(isSaturated && lookups.isLocal(hash));
                requestsSourceSummary |= readsAhead;
                pendingLabelCount++;
                lookups.findNode(
                        keys.getArray(),
                        keys.getOffset(key),
                        keys.getLength(key),
                        hash,
                        at,
                        readsAhead || hasFlag(key, IS_CHECKED),
                        this,
                        key);
            }
        }
    }

    /** Adds the edges from fromEdge to below toEdge, with a pair for each that may merge two components. */
    void addEdges(WriteBatchBuilder builder, int fromEdge, int toEdge) {
        long resolvedVersion = Long.MAX_VALUE;
        for (int edge = fromEdge; edge < toEdge; edge++) {
            int source = keys.getSource(edge);
            int target = keys.getTarget(edge);
            // A redundant edge can expire too, so that the root can reject whatever was looked up before a version.
            resolvedVersion = Math.min(resolvedVersion, Math.min(getVersion(source), getVersion(target)));
            if (!isRedundant(source, target)) {
                ByteWriter changes = builder.startPair();
                resolvedVersion = Math.min(resolvedVersion, writeEndpoint(changes, source));
                resolvedVersion = Math.min(resolvedVersion, writeEndpoint(changes, target));
            }
        }
        builder.addEdges(edges, fromEdge, toEdge, resolvedVersion);
    }

    /**
     * Returns true if this server knows one of the absent keys as blocked. A blocked node never exists, so a key that has a
     * label needs no test: if it was blocked after its lookup, the write expires.
     */
    boolean createsBlockedNode() {
        return pairCount > 0
                && !services.blocks().getList().isEmpty()
                && listAbsentKeys().stream()
                        .anyMatch(absent -> services.blocks().isBlocked(absent.key()));
    }

    List<WriteObserver.AbsentKey> listAbsentKeys() {
        if (pairCount == 0) {
            return List.of();
        }
        List<WriteObserver.AbsentKey> absentKeys = new ArrayList<>();
        for (int key = 0; key < keys.getEndpointCount(); key++) {
            if (keys.getKey(key) == key && getLabel(key) == Labels.NONE) {
                int offset = keys.getOffset(key);
                absentKeys.add(new WriteObserver.AbsentKey(
                        Arrays.copyOfRange(keys.getArray(), offset, offset + keys.getLength(key)), getVersion(key)));
            }
        }
        return absentKeys;
    }

    /** Returns the facts of key, with its summary if that has arrived. They count as old as the older of the two. */
    LookupResult copyFacts(int key) {
        var result = new LookupResult(keys.getHash(key));
        result.label = getLabel(key);
        result.banned = hasFlag(key, IS_BANNED);
        int summaryKey = getSummaryKey(key);
        if (summaryKey == WriteKeys.NO_KEY && firstOwner != WriteKeys.NO_KEY && getLabel(firstOwner) == result.label) {
            summaryKey = firstOwner;
        }
        result.summary = summaryKey == WriteKeys.NO_KEY ? null : summaries[summaryKey];
        long summaryVersion = result.summary == null ? getVersion(key) : getSummaryVersion(summaryKey);
        result.version = Math.min(getVersion(key), summaryVersion);
        result.newestVersion = Math.max(getVersion(key), summaryVersion);
        return result;
    }

    /** Returns true if a key is banned, or in a component whose summary, as far as it is at hand, has a ban. */
    boolean mayReachBan() {
        for (int key = 0; key < keys.getEndpointCount(); key++) {
            if (keys.getKey(key) == key && getLabel(key) != Labels.NONE) {
                Summary summary = summaries[key];
                if (hasFlag(key, IS_BANNED)
                        || (summary != null
                                ? summary.bannedCount() > 0
                                : services.heavyCache().isHeavy(getLabel(key)))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the label of the first key in a heavy component, or NONE. */
    long findHeavyLabel() {
        for (int key = 0; key < keys.getEndpointCount(); key++) {
            if (keys.getKey(key) == key && services.heavyCache().isHeavy(getLabel(key))) {
                return getLabel(key);
            }
        }
        return Labels.NONE;
    }

    @Override
    public Request<?> getRequest() {
        return request;
    }

    @Override
    public long prefetchState(int key) {
        return facts[FIELD_COUNT * key]
                + keys.getKey(key)
                + (request.isDone() ? 0 : edges.getArray()[edges.getOffset(0)]);
    }

    @Override
    public void handleFencedKey() {
        hasFencedKey = true;
    }

    @Override
    public void handleEarlySummary(int key, long label, Summary summary, long version) {
        setSummary(key, summary, version);
        setSummaryKey(key, key);
    }

    @Override
    public void handleNode(int key, long label, boolean banned, long version) {
        facts[FIELD_COUNT * key + LABEL] = label;
        facts[FIELD_COUNT * key + VERSION] = version;
        facts[FIELD_COUNT * key + STATE] |= banned ? IS_BANNED : 0;
        if (--pendingLabelCount == 0) {
            requireSummaries();
        } else if (key == 0 && requestsSourceSummary) {
            requestSummary(key);
        }
    }

    @Override
    public void handleSummary(int key, @Nullable Summary summary, long version) {
        setSummary(key, summary, version);
        facts[FIELD_COUNT * key + STATE] &= ~IS_SUMMARY_PENDING;
        pendingSummaryCount--;
        if (hasFlag(key, IS_SUMMARY_REQUIRED)) {
            pendingRequiredCount--;
            notifyOwner();
        } else if (pendingLabelCount == 0 && pendingSummaryCount == 0 && !isDiscarded) {
            owner.handleLookupsDone();
        }
    }

    /** A redundant edge needs no pair, because its ends were connected at the versions of their lookups. */
    private boolean isRedundant(int source, int target) {
        return getLabel(source) != Labels.NONE && getLabel(source) == getLabel(target);
    }

    /** Returns the version of the summary that it has written, or Long.MAX_VALUE. */
    private long writeEndpoint(ByteWriter changes, int key) {
        int summaryKey = getSummaryKey(key);
        boolean hasSummary = summaryKey != WriteKeys.NO_KEY && hasFlag(summaryKey, IS_SUMMARY_REQUIRED);
        GraphChanges.writeEndpoint(
                changes,
                keys.getArray(),
                keys.getOffset(key),
                keys.getLength(key),
                getLabel(key),
                hasSummary ? summaries[summaryKey] : null);
        return hasSummary ? getSummaryVersion(summaryKey) : Long.MAX_VALUE;
    }

    private void requireSummaries() {
        int earlySummaryCount = pendingSummaryCount;
        for (int edge = 0; edge < edges.size(); edge++) {
            int source = keys.getSource(edge);
            int target = keys.getTarget(edge);
            if (!isRedundant(source, target)) {
                pairCount++;
                requireSummary(source);
                requireSummary(target);
            }
        }
        if (pendingSummaryCount > earlySummaryCount) {
            services.context().addCount(Counter.SECOND_LOOKUP_ROUNDS, 1);
        }
        notifyOwner();
    }

    private void notifyOwner() {
        if (pendingRequiredCount == 0) {
            isDiscarded = !owner.handleResolved();
            if (pendingSummaryCount == 0 && !isDiscarded && !request.isDone()) {
                owner.handleLookupsDone();
            }
        }
    }

    private void requireSummary(int key) {
        int summaryKey = requestSummary(key);
        if (summaryKey != WriteKeys.NO_KEY && !hasFlag(summaryKey, IS_SUMMARY_REQUIRED)) {
            facts[FIELD_COUNT * summaryKey + STATE] |= IS_SUMMARY_REQUIRED;
            pendingRequiredCount += hasFlag(summaryKey, IS_SUMMARY_PENDING) ? 1 : 0;
        }
    }

    /** Returns the key that has or will have the summary of key's component, or NO_KEY if a pair needs none. */
    private int requestSummary(int key) {
        long label = getLabel(key);
        if (!services.heavyCache().needsSummary(label)) {
            return WriteKeys.NO_KEY;
        }
        if (getSummaryKey(key) == WriteKeys.NO_KEY) {
            int summaryKey = claimLabel(label, key);
            setSummaryKey(key, summaryKey);
            if (summaryKey == key) {
                facts[FIELD_COUNT * key + STATE] |= IS_SUMMARY_PENDING;
                pendingSummaryCount++;
                services.lookups().findSummary(label, at, this, key);
            }
        }
        return getSummaryKey(key);
    }

    /** Returns the first key that was passed with label. */
    private int claimLabel(long label, int key) {
        if (firstOwner == WriteKeys.NO_KEY) {
            firstOwner = key;
        }
        if (getLabel(firstOwner) == label) {
            return firstOwner;
        }
        if (ownersByLabel == null) {
            ownersByLabel = new Long2IntOpenHashMap(edges.size());
            ownersByLabel.defaultReturnValue(WriteKeys.NO_KEY);
        }
        int earlierKey = ownersByLabel.putIfAbsent(label, key);
        return earlierKey == WriteKeys.NO_KEY ? key : earlierKey;
    }

    private long getLabel(int key) {
        return facts[FIELD_COUNT * key + LABEL];
    }

    private long getVersion(int key) {
        return facts[FIELD_COUNT * key + VERSION];
    }

    private long getSummaryVersion(int key) {
        return facts[FIELD_COUNT * key + SUMMARY_VERSION];
    }

    private boolean hasFlag(int key, long flag) {
        return (facts[FIELD_COUNT * key + STATE] & flag) != 0;
    }

    private int getSummaryKey(int key) {
        return (int) (facts[FIELD_COUNT * key + STATE] >>> OWNER_SHIFT) - 1;
    }

    private void setSummaryKey(int key, int summaryKey) {
        facts[FIELD_COUNT * key + STATE] |= (summaryKey + 1L) << OWNER_SHIFT;
    }

    private void setSummary(int key, @Nullable Summary summary, long version) {
        summaries[key] = summary;
        facts[FIELD_COUNT * key + SUMMARY_VERSION] = version;
    }
}
