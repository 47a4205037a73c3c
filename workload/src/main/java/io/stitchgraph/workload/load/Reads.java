package io.stitchgraph.workload.load;

import io.stitchgraph.client.Component;
import io.stitchgraph.workload.check.AnswerChecker;
import io.stitchgraph.workload.check.ListingChecker;
import io.stitchgraph.workload.check.Oracle;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.PlantedComponent;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.report.Measure;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Chooses the keys of one worker's fresh reads and listings, and creates their requests. */
final class Reads {
    /** Reads of the endpoints of the most recently acknowledged merging edge. */
    private static final double JUST_MERGED_SHARE = 0.1;

    /** Reads of the endpoints of one of the next UPCOMING_MERGE_COUNT merging payments. */
    private static final double UPCOMING_SHARE = 0.05;

    private static final int UPCOMING_MERGE_COUNT = 1000;
    private static final int MAX_LISTED_MEMBERS = 1000;
    private static final int MAX_LISTING_DRAWS = 256;
    private static final List<Measure> PLAIN_MEASURES = List.of(Measure.READ);
    private static final List<Measure> JUST_MERGED_MEASURES = List.of(Measure.READ, Measure.READ_JUST_MERGED);

    private final Oracle oracle;
    private final SyntheticGraph graph;
    private final KeyCodec keyCodec;
    private final WriteLedger ledger;
    private final AnswerChecker checker;

    Reads(Oracle oracle, AnswerChecker checker) {
        this.oracle = oracle;
        this.graph = oracle.getGraph();
        this.keyCodec = graph.getKeyCodec();
        this.ledger = oracle.getLedger();
        this.checker = checker;
    }

    /** Returns a component read or a connected read, with equal probability. */
    Request createQuery() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        double draw = random.nextDouble();
        if (draw < JUST_MERGED_SHARE + UPCOMING_SHARE) {
            boolean isJustMerged = draw < JUST_MERGED_SHARE;
            long mergeIndex = isJustMerged
                    ? ledger.getLastAcknowledgedMerge()
                    : ledger.getSentMergeCount() + random.nextInt(UPCOMING_MERGE_COUNT);
            Node node = graph.getGrowth(mergeIndex).getLastNode();
            List<Measure> measures = isJustMerged ? JUST_MERGED_MEASURES : PLAIN_MEASURES;
            return random.nextBoolean()
                    ? new ComponentRead(measures, node)
                    : new ConnectedRead(measures, node, node.getParent());
        }
        Node node = random.nextDouble() < graph.getParameters().hotKeyShare()
                ? graph.getGiant(0).getNode(0)
                : drawZipfNode(random);
        if (random.nextBoolean()) {
            return new ComponentRead(PLAIN_MEASURES, node);
        }
        Node other = random.nextBoolean() ? drawZipfNode(random) : drawRelatedNode(node.component(), random);
        return new ConnectedRead(PLAIN_MEASURES, node, other);
    }

    /** Returns a listing for a uniformly chosen node of a small component, or null if the draws find none. */
    @Nullable
    Request createListing() {
        for (int drawCount = 0; drawCount < MAX_LISTING_DRAWS; drawCount++) {
            long mergeIndex = ThreadLocalRandom.current().nextLong(Math.max(1, ledger.getWatermark()));
            Node node = graph.getGrowth(mergeIndex).getLastNode();
            if (node.component().stepCount() < MAX_LISTED_MEMBERS) {
                return new Listing(node);
            }
        }
        return null;
    }

    /** A log-uniform rank approximates Zipf's law with exponent 1. Older nodes have the higher frequencies. */
    private Node drawZipfNode(ThreadLocalRandom random) {
        long rank = (long) Math.pow((double) (ledger.getWatermark() + 1), random.nextDouble());
        return graph.getGrowth(rank - 1).getLastNode();
    }

    /** Returns a node of the same final component, which may not be connected yet. */
    private Node drawRelatedNode(PlantedComponent component, ThreadLocalRandom random) {
        long maxIndex = Math.min(component.stepCount(), graph.countSteps(component, ledger.getSentMergeCount()) + 1);
        return component.getNode(random.nextLong(maxIndex + 1));
    }

    private final class ComponentRead extends Request {
        private final Node node;

        ComponentRead(List<Measure> measures, Node node) {
            super(measures, new Operation.ReadComponent(keyCodec.formatKey(node)));
            this.node = node;
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) throws WrongAnswerException {
            Component component = answer.getComponent();
            isNegative = component.bannedCount() == 0;
            checker.checkComponent(node, component, answer.getVersion(), snapshot, 0);
            return true;
        }
    }

    private final class ConnectedRead extends Request {
        private final Node first;
        private final Node second;

        ConnectedRead(List<Measure> measures, Node first, Node second) {
            super(measures, new Operation.ReadConnected(keyCodec.formatKey(first), keyCodec.formatKey(second)));
            this.first = first;
            this.second = second;
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) throws WrongAnswerException {
            isNegative = !answer.isConnected();
            checker.checkConnected(first, second, answer.isConnected(), snapshot);
            return true;
        }
    }

    /** All pages of one listing. Each page must reflect the snapshot of the first. */
    private final class Listing extends Request {
        private final Node node;
        private @Nullable Snapshot firstSnapshot;
        private @Nullable ListingChecker listingChecker;

        Listing(Node node) {
            super(
                    List.of(Measure.LISTING),
                    new Operation.ReadFirstMembers(keyCodec.formatKey(node), MAX_LISTED_MEMBERS));
            this.node = node;
        }

        @Override
        Snapshot takeSnapshot(WriteLedger writeLedger) {
            if (firstSnapshot == null) {
                firstSnapshot = super.takeSnapshot(writeLedger);
            }
            return firstSnapshot;
        }

        @Override
        boolean checkAnswer(Answer answer, Snapshot snapshot) throws WrongAnswerException {
            if (listingChecker == null) {
                listingChecker = new ListingChecker(oracle, node, snapshot, answer.getSize());
            }
            for (String member : answer.getMembers()) {
                listingChecker.checkMember(member);
            }
            String cursor = answer.getNextCursor();
            if (cursor == null) {
                listingChecker.checkCompleteness();
                return true;
            }
            operation = new Operation.ReadNextMembers(cursor, MAX_LISTED_MEMBERS);
            return false;
        }
    }
}
