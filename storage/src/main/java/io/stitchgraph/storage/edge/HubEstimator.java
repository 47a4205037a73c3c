package io.stitchgraph.storage.edge;

import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Collectors;

/**
 * Estimates how many entries each source hash has gained after a version, with bounded reads. It decodes the smallest
 * runs. Of the others it uses only the block index, in which a hub starts several consecutive blocks. Used by one worker
 * task. journal/hubs.md has the design.
 */
final class HubEstimator {
    /** entryCount may be too high, because runs can share entries and the index does not show removals. */
    record Candidate(int sourceHash, int entryCount) {}

    private static final int READ_AHEAD_BYTES = 256 << 10;

    /** A hub's entries share their key, so its blocks hold more than the average. An estimate that is too low would hide it. */
    private static final int HUB_DENSITY_FACTOR = 4;

    private final EdgeSource source;
    private final long afterVersion;
    private final Int2IntOpenHashMap countsByHash = new Int2IntOpenHashMap();

    /** The last removal up to the read version that has a range of versions or a load, or 0. */
    private final long lastUndoVersion;

    private int remainingCost;

    /** It decodes at most maxCost entries. */
    HubEstimator(EdgeSource source, long afterVersion, int maxCost) {
        this.source = source;
        this.afterVersion = afterVersion;
        remainingCost = maxCost;
        lastUndoVersion = source.history().removals().listVersionRules().stream()
                .filter(rule -> rule.version() <= source.version() && !(rule.rule() instanceof RemovalRule.Expiry))
                .mapToLong(RemovalIndex.VersionRule::version)
                .max()
                .orElse(0);
    }

    /** Returns the maxCount candidates with the most entries, the largest last. */
    List<Candidate> selectCandidates(int maxCount) {
        List<Run> runs = source.listRuns();
        runs.sort(Comparator.comparingLong(run -> run instanceof FileRun files ? files.fileBytes : 0));
        for (Run run : runs) {
            long endSortKey = countEntries(run);
            if (run instanceof FileRun files && endSortKey != Long.MAX_VALUE) {
                countBlocks(files, endSortKey);
            }
        }
        Comparator<Candidate> order =
                Comparator.comparingInt(Candidate::entryCount).thenComparingInt(Candidate::sourceHash);
        var largest = new PriorityQueue<>(order);
        Int2IntMaps.fastForEach(countsByHash, entry -> {
            if (largest.size() < maxCount
                    || entry.getIntValue() > largest.element().entryCount()) {
                largest.add(new Candidate(entry.getIntKey(), entry.getIntValue()));
                if (largest.size() > maxCount) {
                    largest.remove();
                }
            }
        });
        return largest.stream().sorted(order).collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns the sort key at which the budget has ended, or Long.MAX_VALUE. */
    private long countEntries(Run run) {
        RunCursor cursor = run.openCursor(READ_AHEAD_BYTES, source.version());
        cursor.setMinVersion(afterVersion + 1);
        for (boolean hasEntry = cursor.seekEdge(EdgeView.createLowerBound(Integer.MIN_VALUE), Long.MAX_VALUE);
                hasEntry;
                hasEntry = cursor.advanceEdge()) {
            if (remainingCost == 0) {
                return cursor.sortKey;
            }
            remainingCost--;
            if (mayBeAdded(cursor)) {
                countsByHash.addTo(EdgeView.getSourceHash(cursor.sortKey), 1);
            }
        }
        return Long.MAX_VALUE;
    }

    /** A range or an undone load can match one run's versions of an edge, although it does not match those of all runs together. */
    private boolean mayBeAdded(EdgeView entry) {
        long firstVersion = source.findFirstVersion(entry);
        return firstVersion > afterVersion
                || (firstVersion == EdgeHistory.ABSENT
                        && entry.getVersion(entry.laterCount) > afterVersion
                        && entry.version < lastUndoVersion);
    }

    /** Counts the blocks from startSortKey on that begin with the same source hash as a neighbor. */
    private void countBlocks(FileRun run, long startSortKey) {
        for (RunFile file : run.files) {
            RunIndex index = file.index;
            float entriesPerBlock = (float) index.summary().edgeCount() / index.getBlockCount();
            for (int start = index.findBlockIndex(startSortKey), end; start < index.getBlockCount(); start = end) {
                int sourceHash = EdgeView.getSourceHash(index.getFirstKey(start));
                float blockCount = 0;
                for (end = start;
                        end < index.getBlockCount() && EdgeView.getSourceHash(index.getFirstKey(end)) == sourceHash;
                        end++) {
                    blockCount += estimateAddedShare(index, end, run.versionOffset);
                }
                if (end - start > 1 && blockCount > 0 && !isRemovedNode(run, index, start)) {
                    countsByHash.addTo(sourceHash, Math.round(blockCount * entriesPerBlock * HUB_DENSITY_FACTOR));
                }
            }
        }
    }

    /** A removed hub keeps its blocks, and counting it to 0 would read them all in every call. */
    private boolean isRemovedNode(FileRun run, RunIndex index, int blockIndex) {
        if (source.history().removals().getLastVersion() == 0) {
            return false;
        }
        var bound = new EdgeView();
        bound.sortKey = index.getFirstKey(blockIndex);
        RunCursor cursor = run.openCursor(0, source.version());
        return cursor.seekEdge(bound, bound.sortKey)
                && source.history()
                                        .removals()
                                        .findLastListing(
                                                cursor.array,
                                                cursor.sourceOffset,
                                                cursor.sourceLength,
                                                source.version())
                                - run.versionOffset
                        > index.getMaxVersion(blockIndex);
    }

    /** Assumes that a block's versions are spread evenly. A file of an earlier release has no recent one. */
    private float estimateAddedShare(RunIndex index, int blockIndex, long versionOffset) {
        long minVersion = index.getMinVersion(blockIndex) + versionOffset;
        long storedMaxVersion = index.getMaxVersion(blockIndex);
        if (minVersion > afterVersion || storedMaxVersion == Long.MAX_VALUE) {
            return minVersion > afterVersion ? 1 : 0;
        }
        long maxVersion = storedMaxVersion + versionOffset;
        return (float) Math.max(0, maxVersion - afterVersion) / (maxVersion - minVersion + 1);
    }
}
