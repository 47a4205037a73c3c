package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.cluster.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the labels of some keys at one version, and the summaries that purpose needs. */
final class NodeReader implements Lookups.Listener {
    /** What the caller needs. */
    enum Purpose {
        LABELS,
        /** Sizes and ban counts, which the heavy cache can supply. */
        COUNTS,
        /** Whole summaries from the home shard, with their shard sets. */
        LISTING
    }

    private final Services services;
    private final Request<?> request;
    private final List<byte[]> keys;
    private final Lookups.At at;
    private final Purpose purpose;
    private final Consumer<NodeReader> onDone;
    private final long[] labels;
    private final boolean[] bans;
    private final @Nullable Summary[] summaries;
    private int pendingCount;

    private NodeReader(
            Services services,
            Request<?> request,
            List<byte[]> keys,
            long version,
            Purpose purpose,
            Consumer<NodeReader> onDone) {
        this.services = services;
        this.request = request;
        this.keys = keys;
        this.at = new Lookups.At(version, false);
        this.purpose = purpose;
        this.onDone = onDone;
        labels = new long[keys.size()];
        bans = new boolean[keys.size()];
        summaries = new Summary[keys.size()];
        pendingCount = keys.size();
    }

    static void readNodes(
            Services services,
            Request<?> request,
            List<byte[]> keys,
            long version,
            Purpose purpose,
            Consumer<NodeReader> onDone) {
        var reader = new NodeReader(services, request, keys, version, purpose, onDone);
        for (int index = 0; index < keys.size(); index++) {
            services.lookups().findNode(keys.get(index), reader.at, reader, index);
        }
        if (keys.isEmpty()) {
            onDone.accept(reader);
        }
    }

    long getLabel(int index) {
        return labels[index];
    }

    @Nullable
    Summary getSummary(int index) {
        return summaries[index];
    }

    List<Components.NodeState> listStates() {
        List<Components.NodeState> states = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            Summary summary = summaries[index];
            states.add(
                    summary == null
                            ? new Components.NodeState(keys.get(index), false, null, 0, 0)
                            : new Components.NodeState(
                                    keys.get(index),
                                    bans[index],
                                    Labels.formatComponentId(labels[index]),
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
    public void handleNode(int index, long label, boolean banned, long version) {
        labels[index] = label;
        bans[index] = banned;
        if (label == Labels.NONE || purpose == Purpose.LABELS) {
            finishNode();
            return;
        }
        summaries[index] = purpose == Purpose.COUNTS ? services.heavyCache().findSummary(label, at.version()) : null;
        if (summaries[index] == null) {
            services.lookups().findSummary(label, at, this, index);
        } else {
            services.context().addCount(Counter.HEAVY_CACHE_HITS, 1);
            finishNode();
        }
    }

    @Override
    public void handleSummary(int index, @Nullable Summary summary, long version) {
        if (summary == null) {
            throw new IllegalStateException("label=" + labels[index] + " has no summary at version=" + at.version());
        }
        summaries[index] = summary;
        services.heavyCache().offerSummary(labels[index], at.version(), summary);
        finishNode();
    }

    private void finishNode() {
        if (--pendingCount == 0) {
            onDone.accept(this);
        }
    }
}
