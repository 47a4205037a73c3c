package io.stitchgraph.tools;

import static java.util.Objects.requireNonNullElse;

import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.TrafficProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a synthetic graph and a slice of it. Use it as a picocli mixin. */
final class GraphOptions {
    @Option(
            names = "--profile",
            paramLabel = "NAME",
            defaultValue = "default",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private TrafficProfile profile;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "Determines the graph. Default: 1.")
    private long seed;

    @Option(
            names = "--namespace",
            paramLabel = "NAME",
            description = "Changes the keys but not the structure. Default: '" + GenerateCommand.DEFAULT_NAMESPACE
                    + "' for generate, and a new random name for bench.")
    private @Nullable String namespace;

    @Option(
            names = "--slice",
            paramLabel = "K/N",
            defaultValue = "0/1",
            description = "Produce slice K (from 0) of N. Counts and rates are totals over all slices.")
    private String slice;

    @Option(
            names = "--position",
            paramLabel = "EDGES",
            defaultValue = "0",
            description = "Continue the graph after this many edges. Default: 0.")
    private long position;

    @Option(
            names = "--merge-share",
            paramLabel = "SHARE",
            description = "Share of edges that join components or add a node. Default profile: 0.12.")
    private @Nullable Double mergeShare;

    @Option(
            names = "--repeat-share",
            paramLabel = "SHARE",
            description = "Share of edges that equal an earlier edge. Default profile: 0.5.")
    private @Nullable Double repeatShare;

    @Option(
            names = "--giant-share",
            paramLabel = "SHARE",
            description = "Share of nodes in the giant component. Default profile: 0.2.")
    private @Nullable Double giantShare;

    @Option(names = "--key-length", paramLabel = "BYTES", description = "From 24 to 256. Default profile: 24.")
    private @Nullable Integer keyLength;

    @Option(
            names = "--reserved-pairs",
            paramLabel = "N",
            description = "For the profile chains: the first N edges create pairs of nodes, and 60%% of the next 5N"
                    + " join them. Default: 10000000.")
    private @Nullable Long reservedPairCount;

    GraphParameters createParameters(String defaultNamespace) {
        GraphParameters defaults = profile.createParameters(seed, requireNonNullElse(namespace, defaultNamespace));
        double merges = requireNonNullElse(mergeShare, defaults.mergeShare());
        return new GraphParameters(
                seed,
                defaults.namespace(),
                merges,
                requireNonNullElse(repeatShare, Math.min(defaults.repeatShare(), 1 - merges)),
                requireNonNullElse(giantShare, defaults.giantShare()),
                defaults.giantCount(),
                defaults.hotKeyShare(),
                defaults.maxComponentPayments(),
                requireNonNullElse(keyLength, defaults.keyLength()),
                defaults.shape(),
                requireNonNullElse(reservedPairCount, defaults.reservedPairCount()));
    }

    boolean hasNamespace() {
        return namespace != null;
    }

    Slice getSlice() {
        return Slice.parse(slice);
    }

    long getPosition() {
        return position;
    }
}
