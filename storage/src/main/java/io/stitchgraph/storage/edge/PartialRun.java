package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The open files of a run whose index is intact, and the ranges of sort keys that its other files may have had.
 */
record PartialRun(List<RunFile> files, List<KeyRange> lostRanges) implements AutoCloseable {
    /** Both bounds are inclusive. */
    record KeyRange(long minKey, long maxKey) {
        /** Returns the union of ranges as disjoint ranges in ascending order. */
        static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
            List<KeyRange> merged = new ArrayList<>();
            for (KeyRange range : ranges.stream()
                    .sorted(Comparator.comparingLong(KeyRange::minKey))
                    .toList()) {
                if (merged.isEmpty() || range.minKey > merged.getLast().maxKey) {
                    merged.add(range);
                } else {
                    KeyRange last = merged.removeLast();
                    merged.add(new KeyRange(last.minKey, Math.max(last.maxKey, range.maxKey)));
                }
            }
            return merged;
        }
    }

    /** Blocks. */
    static PartialRun openFiles(Directory directory, List<RunFile.Descriptor> descriptors, Memory memory) {
        Set<String> names = Set.copyOf(directory.listNames());
        var run = new PartialRun(new ArrayList<>(), new ArrayList<>());
        long previousKey = Long.MIN_VALUE;
        boolean isPreviousLost = false;
        for (RunFile.Descriptor descriptor : descriptors) {
            if (!names.contains(descriptor.name())) {
                isPreviousLost = true;
                continue;
            }
            try {
                RunFile file = RunFile.openFile(descriptor, directory.openFile(descriptor.name()), memory);
                run.files.add(file);
                if (isPreviousLost) {
                    run.lostRanges.add(new KeyRange(previousKey, file.index.getFirstKey(0)));
                }
                previousKey = file.index.lastKey();
                isPreviousLost = false;
            } catch (CorruptDataException _) {
                isPreviousLost = true;
            }
        }
        if (isPreviousLost) {
            run.lostRanges.add(new KeyRange(previousKey, Long.MAX_VALUE));
        }
        return run;
    }

    @Override
    public void close() {
        files.forEach(RunFile::closeFile);
    }
}
