package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.merge.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the reported facts of a version by the current ones, and builds its {@link MergeGraph}. The heavy components
 * and the window override a reported fact. A fact that neither has is still true.
 */
final class ChangeResolver {
    private final StitcherState state;
    private final Window window;
    private final MergeGraph graph;

    /** Until its label is decided, the entry of a new key holds the complement of its vertex, which is negative. */
    private final EntryBatch keys = new EntryBatch();

    private final int[] labelEndpoints = new int[EntryBatch.CAPACITY];

    ChangeResolver(StitcherState state, MergeGraph graph) {
        this.state = state;
        this.window = state.window;
        this.graph = graph;
    }

    /** Rebuilds the graph from batch, and adds the new keys to the window, where they have no label yet. */
    void resolveChanges(ChangeBatch batch) {
        graph.beginVersion(batch);
        for (int start = 0; start < batch.endpointCount; start += EntryBatch.CAPACITY) {
            int end = Math.min(start + EntryBatch.CAPACITY, batch.endpointCount);
            window.prefetchChains(batch.hashes, start, end);
            selectKeys(batch, start, end);
            resolveKeys(batch);
            int labelCount = selectLabels(batch, start, end);
            graph.prefetchComponents(batch.hashes, labelEndpoints, labelCount);
            for (int index = 0; index < labelCount; index++) {
                resolveLabel(batch, labelEndpoints[index]);
            }
        }
        for (ChangeBatch.BanRecord ban : batch.banRecords) {
            graph.addBanIncrement(ban.endpoint(), ban.banned() ? 1 : -1);
        }
        graph.mergePairs(batch.endpointCount);
    }

    /** Returns the current totals of reported, or null if it has been absorbed or has reached the heavy threshold. */
    @Nullable
    HeavyUpdate resolveLightComponent(HeavyUpdate reported) {
        long label = reported.label();
        HeavyComponent heavy = state.heavyComponents.get(label);
        if (heavy != null) {
            HeavyUpdate totals = heavy.decodeTotals();
            return totals.size() < state.heavyThreshold ? totals : null;
        }
        long entry = window.findLabel(label, Window.hashLabel(label));
        if (entry == Window.NO_ENTRY) {
            return reported;
        }
        ByteReader reader = readBody(entry);
        return reader.readVarint() == Labels.NONE
                ? new HeavyUpdate(label, reader.readVarint(), reader.readVarint())
                : null;
    }

    /** See {@link Stitcher#resolveComponent}. */
    @Nullable
    HeavyUpdate resolveComponent(HeavyUpdate reported, long readVersion) {
        for (long label = reported.label(); ; ) {
            HeavyComponent heavy = state.heavyComponents.get(label);
            if (heavy != null) {
                return heavy.decodeTotals();
            }
            long entry = window.findLabel(label, Window.hashLabel(label));
            if (entry == Window.NO_ENTRY) {
                // A label that has absorbed another has an entry that is at least as new, so label is the reported one.
                return readVersion >= window.getFloor() ? reported : null;
            }
            ByteReader reader = readBody(entry);
            long absorbingLabel = reader.readVarint();
            if (absorbingLabel == Labels.NONE) {
                return new HeavyUpdate(label, reader.readVarint(), reader.readVarint());
            }
            label = absorbingLabel;
        }
    }

    private ByteReader readBody(long entry) {
        var body = new ByteWriter();
        window.copyBody(entry, body);
        return new ByteReader(body.toByteArray());
    }

    /** Keys and labels alternate unpredictably, so each kind is selected without a branch and has a loop of its own. */
    private void selectKeys(ChangeBatch batch, int start, int end) {
        int count = 0;
        for (int endpoint = start; endpoint < end; endpoint++) {
            keys.setEntry(count, batch.hashes[endpoint], ~endpoint, batch.offsets[endpoint], batch.lengths[endpoint]);
            count += 1 - Long.signum(batch.labels[endpoint]);
        }
        keys.count = count;
    }

    private int selectLabels(ChangeBatch batch, int start, int end) {
        int count = 0;
        for (int endpoint = start; endpoint < end; endpoint++) {
            labelEndpoints[count] = endpoint;
            count += Long.signum(batch.labels[endpoint]);
        }
        return count;
    }

    private void resolveKeys(ChangeBatch batch) {
        byte[] array = batch.bytes.getArray();
        for (int index = window.addAbsentKeys(keys, array, 0);
                index < keys.count;
                index = window.addAbsentKeys(keys, array, index + 1)) {
            resolveKey(batch, array, index);
        }
        for (int index = 0; index < keys.count; index++) {
            graph.setWindowEntry((int) ~keys.labels[index], keys.entries[index]);
        }
    }

    /** A key of an earlier version becomes a bare label. */
    private void resolveKey(ChangeBatch batch, byte[] array, int index) {
        int endpoint = (int) ~keys.labels[index];
        long entry = window.findKey(array, keys.offsets[index], keys.lengths[index], keys.hashes[index]);
        if (entry == Window.NO_ENTRY) {
            keys.entries[index] =
                    window.addKey(array, keys.offsets[index], keys.lengths[index], keys.hashes[index], ~endpoint);
            return;
        }
        long label = window.getLabel(entry);
        if (label < 0) {
            graph.addAlias(endpoint, (int) ~label);
        } else {
            replaceLabel(batch, endpoint, label);
        }
    }

    private void resolveLabel(ChangeBatch batch, int endpoint) {
        while (true) {
            int vertex = graph.findComponent(batch.labels[endpoint], batch.hashes[endpoint]);
            if (vertex != MergeGraph.NO_VERTEX) {
                graph.addAlias(endpoint, vertex);
                return;
            }
            long absorbingLabel = loadSummary(batch, endpoint);
            if (absorbingLabel == Labels.NONE) {
                graph.addComponent(endpoint, batch.hashes[endpoint]);
                return;
            }
            replaceLabel(batch, endpoint, absorbingLabel);
        }
    }

    /** Makes the summary of endpoint current and returns NONE, or returns the label that has absorbed its label. */
    private long loadSummary(ChangeBatch batch, int endpoint) {
        long label = batch.labels[endpoint];
        long entry = window.findLabel(label, batch.hashes[endpoint]);
        graph.setWindowEntry(endpoint, entry);
        HeavyComponent heavy = state.heavyComponents.get(label);
        int offset = batch.bytes.getLength();
        if (heavy != null) {
            batch.bytes.writeRaw(heavy.summary(), 0, heavy.summary().length);
            batch.readSummary(new ByteReader(batch.bytes.getArray(), offset, heavy.summary().length), endpoint);
            return Labels.NONE;
        }
        int length = entry == Window.NO_ENTRY
                ? window.copyNewPairBody(label, batch.bytes)
                : window.copyBody(entry, batch.bytes);
        if (length == 0) {
            checkReportedComponent(label, batch.sizes[endpoint]);
            return Labels.NONE;
        }
        var reader = new ByteReader(batch.bytes.getArray(), offset, length);
        long absorbingLabel = reader.readVarint();
        if (absorbingLabel == Labels.NONE) {
            batch.readSummary(reader, endpoint);
        }
        return absorbingLabel;
    }

    private static void replaceLabel(ChangeBatch batch, int endpoint, long label) {
        batch.labels[endpoint] = label;
        batch.hashes[endpoint] = Window.hashLabel(label);
        batch.sizes[endpoint] = ChangeBatch.NO_SUMMARY;
    }

    private void checkReportedComponent(long label, long size) {
        if (size == ChangeBatch.NO_SUMMARY) {
            throw new IllegalStateException(
                    "label=%d has no summary and is neither heavy nor in the window at version=%d, windowFloor=%d"
                            .formatted(label, state.version, window.getFloor()));
        }
        if (Labels.getSequence(label) > state.labelSequences[Labels.getHomeShard(label)]) {
            throw new IllegalStateException(
                    "label=%d was not assigned before version=%d".formatted(label, state.version));
        }
    }
}
