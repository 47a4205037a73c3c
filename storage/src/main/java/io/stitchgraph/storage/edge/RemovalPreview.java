package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells which edges some rules would take if they were the next removal. Thread-safe. */
public final class RemovalPreview {
    public static final int NO_MATCH = -1;

    /** Has the rule at each index as a removal whose version is that index plus 1. */
    private final RemovalIndex listings;

    private final @Nullable RemovalRule versionRule;

    /** If there are several rules, all must list edges or nodes. The last one that matches an edge takes it. */
    public RemovalPreview(Partitioner partitioner, List<RemovalRule> rules) {

        listings = new RemovalIndex(partitioner)
                .withRemovals(IntStream.range(0, rules.size())
                        .mapToObj(index -> new Removal(index + 1, List.of(rules.get(index))))
                        .toList());
        versionRule = listings.listVersionRules().isEmpty() ? null : rules.getFirst();
        if (versionRule != null && rules.size() > 1) {
            throw new IllegalArgumentException("ruleCount=" + rules.size() + " must be 1 for a rule about versions");
        }
    }

    /** Returns false if no rule takes the edge of entry, whatever its versions are. */
    boolean mayMatch(EdgeView entry) {
        return versionRule != null || findListing(entry) != NO_MATCH;
    }

    /** Returns false if no write after version can make a rule take an edge that it does not take at that version. */
    boolean mayMatchWriteAfter(long version) {
        return switch (versionRule) {
            case RemovalRule.Expiry(long periodVersion) -> periodVersion > version;
            case RemovalRule.VersionRange range -> range.toVersion() > version;
            case RemovalRule.Load(long loadVersion) -> loadVersion > version;
            case null, default -> true;
        };
    }

    /** Returns the index of the rule that takes the edge of entry out of readVersion, or {@link #NO_MATCH}. */
    int findMatch(EdgeView entry, EdgeHistory history, long readVersion) {
        if (versionRule != null) {
            return history.isMatchedNext(entry, readVersion, versionRule) ? 0 : NO_MATCH;
        }
        int index = findListing(entry);
        return index != NO_MATCH && history.findFirstVersion(entry, readVersion) != EdgeHistory.ABSENT
                ? index
                : NO_MATCH;
    }

    private int findListing(EdgeView entry) {
        return (int) listings.findLastListing(entry, Long.MAX_VALUE) - 1;
    }
}
