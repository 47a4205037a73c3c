package io.stitchgraph.protocol.removal.local;

import io.stitchgraph.protocol.removal.local.KnownGraph.Node;
import io.stitchgraph.protocol.removal.local.KnownGraph.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A live component that has a listed node or an end of a matching edge. Each of its other nodes reaches one of those ends
 * without a matching edge. So once at most one of its parts is open, all nodes outside the closed parts are connected.
 */
final class AffectedComponent {
    /** The largest open part waits while it has this many nodes more than twice the next. */
    private static final int MAX_LEAD = 16;

    private static final int MAX_READS_PER_PART = 512;

    final long label;
    final List<Part> parts = new ArrayList<>();

    /** The totals of the live component. */
    long size;

    long bannedCount;

    /** The nodes that leave it. */
    final List<byte[]> lostKeys = new ArrayList<>();

    long removedBannedCount;

    /** The known members of the part that keeps the label. */
    List<byte[]> keptKeys = List.of();

    AffectedComponent(long label) {
        this.label = label;
    }

    /** Takes from the frontiers every node of a part that the previous version has closed, or has not seen. */
    void selectChangeableNodes(List<Node> reads) {
        for (Part part : parts) {
            if (!part.wasOpen && (parts.size() > 1 || part.getSize() == 1)) {
                takeNodes(part, part.getSize(), reads);
            }
        }
    }

    /**
     * Takes the next nodes to read from the frontiers, and returns false if the search has ended. The open parts grow at
     * about the same rate, so the work follows the parts that are detached, and not the component.
     */
    boolean selectNodes(boolean findsIsolatedNodes, int maxReadCount, List<Node> reads) {
        parts.removeIf(part -> part.members.isEmpty());
        List<Part> openParts = parts.stream()
                .filter(part -> !part.isClosed())
                .sorted(Comparator.comparingInt(Part::getSize))
                .toList();
        if (openParts.isEmpty()) {
            return false;
        }
        Part largest = openParts.getLast();
        int largestReadCount;
        if (openParts.size() > 1) {
            int nextSize = openParts.get(openParts.size() - 2).getSize();
            largestReadCount = Math.ceilDiv(2 * nextSize + MAX_LEAD - largest.getSize(), 4);
        } else if ((findsIsolatedNodes && !largest.hasEdge) || hasLargerClosedPart()) {
            largestReadCount = MAX_READS_PER_PART;
        } else {
            return false;
        }
        for (Part part : openParts) {
            int readCount = Math.min(MAX_READS_PER_PART, maxReadCount - reads.size());
            takeNodes(part, part == largest ? Math.min(readCount, largestReadCount) : readCount, reads);
        }
        return true;
    }

    /** The largest part keeps the label, so the open one must be listed in full if it is smaller than another. */
    private boolean hasLargerClosedPart() {
        var sizes =
                parts.stream().filter(Part::isClosed).mapToInt(Part::getSize).summaryStatistics();
        return sizes.getMax() > size - lostKeys.size() - sizes.getSum();
    }

    private static void takeNodes(Part part, int maxCount, List<Node> reads) {
        for (int count = 0; count < maxCount && !part.frontier.isEmpty(); count++) {
            reads.add(part.frontier.remove());
        }
    }
}
