package io.stitchgraph.protocol.shard.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Searches every state of a model of the handover between one origin, one destination and the root. The network keeps
 * each message forever, which covers loss, duplication and reordering. Leaders change at any time, the destination may
 * lose the entries beyond its cut, and the root's disks are once restored together with those of one shard. An entry of
 * the origin has one edge, and its version is its index.
 */
class HandoverModelTest {
    private static final int MAX_ORIGIN_ENTRIES = 2;
    private static final int MAX_DESTINATION_ENTRIES = 3;

    /** A rule of the protocol that the model leaves out. */
    enum Defect {
        NONE,
        CONFIRMS_AT_COMMIT,
        CONFIRMS_DUPLICATE_AT_ARRIVAL,
        EXPIRES_SHIPMENTS,
        TRUSTS_EMPTY_OUTBOX,
        READS_WITHOUT_CUT,
        PUBLISHES_UNLOGGED_PROGRESS,
        RECOVERS_BEHIND_WATERMARK,
        RECOVERS_BEHIND_TRIM
    }

    /** A set of edges is a bit mask. */
    private record Shipment(int fromIndex, int endIndex, int edges) {}

    private record Trim(int index, int destinationIndex) {}

    /** confirmed is in the leader's memory. */
    private record Origin(List<Integer> log, int loggedCut, Trim trimmed, Trim confirmed) {
        int getEdges(int fromIndex, int endIndex) {
            return log.subList(fromIndex, endIndex).stream().reduce(0, (first, second) -> first | second);
        }

        Origin withNewLeader() {
            return new Origin(log, loggedCut, trimmed, trimmed);
        }
    }

    private record Root(int originCut, int destinationCut, int shippedIndex) {}

    private record Disks(Origin origin, List<Shipment> destination, Root root) {}

    private record Network(Set<Shipment> shipments, Set<Integer> progressIndexes) {
        static final Network EMPTY = new Network(Set.of(), Set.of());
    }

    private record State(
            Disks disks, Network network, @Nullable Disks backup, boolean isRestored) {
        State with(Origin origin) {
            return new State(new Disks(origin, disks.destination(), disks.root()), network, backup, isRestored);
        }

        State with(List<Shipment> destination) {
            return new State(new Disks(disks.origin(), destination, disks.root()), network, backup, isRestored);
        }

        State with(Root root) {
            return new State(new Disks(disks.origin(), disks.destination(), root), network, backup, isRestored);
        }

        State with(Network newNetwork) {
            return new State(disks, newNetwork, backup, isRestored);
        }
    }

    private Defect defect = Defect.NONE;
    private final Set<State> visited = new HashSet<>();

    @Test
    void keepsEveryEdgeAndAnswersNoPartialRead() {
        assertThat(findViolation()).isNull();

        assertThat(visited)
                .as("a restored cluster can hand over every entry")
                .anyMatch(state -> state.isRestored()
                        && state.disks().root().shippedIndex() == MAX_ORIGIN_ENTRIES
                        && state.disks().origin().trimmed().index() == MAX_ORIGIN_ENTRIES);
    }

    @ParameterizedTest
    @CsvSource({
        "CONFIRMS_AT_COMMIT, lost edge",
        "CONFIRMS_DUPLICATE_AT_ARRIVAL, lost edge",
        "EXPIRES_SHIPMENTS, lost edge",
        "TRUSTS_EMPTY_OUTBOX, partial read",
        "READS_WITHOUT_CUT, partial read",
        "PUBLISHES_UNLOGGED_PROGRESS, partial read",
        "RECOVERS_BEHIND_WATERMARK, edge without a version",
        "RECOVERS_BEHIND_TRIM, lost edge"
    })
    void needsEachRule(Defect plantedDefect, String expectedViolation) {
        defect = plantedDefect;

        assertThat(findViolation()).startsWith(expectedViolation);
    }

    private @Nullable String findViolation() {
        var none = new Trim(0, 0);
        var disks = new Disks(new Origin(List.of(), 0, none, none), List.of(), new Root(0, 0, 0));
        var queue = new ArrayDeque<>(List.of(new State(disks, Network.EMPTY, null, false)));
        while (!queue.isEmpty()) {
            State state = queue.removeFirst();
            String violation = checkInvariants(state);
            if (violation != null) {
                return violation + " in " + state;
            }
            Consumer<State> visit = next -> {
                if (visited.add(next)) {
                    queue.addLast(next);
                }
            };
            stepOrigin(state, visit);
            stepDestination(state, visit);
            stepRoot(state, visit);
            stepOperator(state, visit);
        }
        return null;
    }

    private @Nullable String checkInvariants(State state) {
        Origin origin = state.disks().origin();
        List<Shipment> destination = state.disks().destination();
        Root root = state.disks().root();
        int acknowledgedEdges = origin.getEdges(0, root.originCut());
        int outboxEdges = origin.getEdges(origin.trimmed().index(), origin.log().size());
        if ((acknowledgedEdges
                        & ~outboxEdges
                        & ~applyLog(destination, root.destinationCut()).edges())
                != 0) {
            return "lost edge";
        }
        if ((applyLog(destination, destination.size()).edges() & ~acknowledgedEdges) != 0) {
            return "edge without a version";
        }
        // A replica that has applied more than the published cut has more edges.
        int version = root.shippedIndex();
        int appliedIndex = defect == Defect.READS_WITHOUT_CUT ? 0 : root.destinationCut();
        if (defect == Defect.TRUSTS_EMPTY_OUTBOX && origin.trimmed().index() == origin.loggedCut()) {
            version = root.originCut();
        } else if (defect == Defect.PUBLISHES_UNLOGGED_PROGRESS) {
            // A deposed leader of the root has the first state, and receives the newest statement.
            version = state.network().progressIndexes().stream().reduce(0, Math::max);
            appliedIndex = 0;
        }
        return (origin.getEdges(0, version)
                                & ~applyLog(destination, appliedIndex).edges())
                        != 0
                ? "partial read"
                : null;
    }

    /** Returns the watermark as endIndex, and the stored edges. */
    private static Shipment applyLog(List<Shipment> log, int index) {
        var stored = new Shipment(0, 0, 0);
        for (Shipment shipment : log.subList(0, index)) {
            if (shipment.endIndex() > stored.endIndex()) {
                stored = new Shipment(0, shipment.endIndex(), stored.edges() | shipment.edges());
            }
        }
        return stored;
    }

    private void stepOrigin(State state, Consumer<State> visit) {
        Origin origin = state.disks().origin();
        Network network = state.network();
        int confirmedIndex = origin.confirmed().index();
        if (origin.log().size() < MAX_ORIGIN_ENTRIES) {
            int edge = 1 << (origin.log().size() + (state.isRestored() ? MAX_ORIGIN_ENTRIES : 0));
            visit.accept(state.with(
                    new Origin(append(origin.log(), edge), origin.loggedCut(), origin.trimmed(), origin.confirmed())));
        }
        if (origin.loggedCut() < state.disks().root().originCut()) {
            visit.accept(
                    state.with(new Origin(origin.log(), origin.loggedCut() + 1, origin.trimmed(), origin.confirmed())));
        }
        for (int endIndex = confirmedIndex + 1; endIndex <= origin.loggedCut(); endIndex++) {
            var shipment = new Shipment(confirmedIndex, endIndex, origin.getEdges(confirmedIndex, endIndex));
            visit.accept(state.with(new Network(add(network.shipments(), shipment), network.progressIndexes())));
        }
        streamConfirmations(state)
                .filter(trim -> trim.index() > confirmedIndex)
                .forEach(trim ->
                        visit.accept(state.with(new Origin(origin.log(), origin.loggedCut(), origin.trimmed(), trim))));
        visit.accept(state.with(new Origin(origin.log(), origin.loggedCut(), origin.confirmed(), origin.confirmed())));
        if (confirmedIndex > 0) {
            visit.accept(state.with(new Network(network.shipments(), add(network.progressIndexes(), confirmedIndex))));
        }
        visit.accept(state.with(origin.withNewLeader()));
    }

    private Stream<Trim> streamConfirmations(State state) {
        List<Shipment> log = state.disks().destination();
        int maxIndex = defect == Defect.CONFIRMS_AT_COMMIT
                ? log.size()
                : state.disks().root().destinationCut();
        int watermark = applyLog(log, log.size()).endIndex();
        return Stream.concat(
                        IntStream.rangeClosed(1, maxIndex)
                                .mapToObj(index -> new Trim(log.get(index - 1).endIndex(), index)),
                        defect == Defect.CONFIRMS_DUPLICATE_AT_ARRIVAL
                                ? Stream.of(new Trim(watermark, log.size()))
                                : Stream.empty())
                .filter(trim ->
                        state.network().shipments().stream().anyMatch(shipment -> shipment.endIndex() == trim.index()));
    }

    private void stepDestination(State state, Consumer<State> visit) {
        List<Shipment> log = state.disks().destination();
        for (Shipment shipment : state.network().shipments()) {
            if (log.size() < MAX_DESTINATION_ENTRIES
                    && shipment.fromIndex() <= applyLog(log, log.size()).endIndex()) {
                visit.accept(state.with(append(log, shipment)));
                if (defect == Defect.EXPIRES_SHIPMENTS) {
                    visit.accept(state.with(append(log, new Shipment(shipment.fromIndex(), shipment.endIndex(), 0))));
                }
            }
        }
        if (log.size() > state.disks().root().destinationCut()) {
            visit.accept(state.with(List.copyOf(log.subList(0, log.size() - 1))));
        }
    }

    private static void stepRoot(State state, Consumer<State> visit) {
        Root root = state.disks().root();
        if (root.originCut() < state.disks().origin().log().size()) {
            visit.accept(state.with(new Root(root.originCut() + 1, root.destinationCut(), root.shippedIndex())));
        }
        if (root.destinationCut() < state.disks().destination().size()) {
            visit.accept(state.with(new Root(root.originCut(), root.destinationCut() + 1, root.shippedIndex())));
        }
        state.network().progressIndexes().stream()
                .filter(index -> index > root.shippedIndex())
                .forEach(index -> visit.accept(state.with(new Root(root.originCut(), root.destinationCut(), index))));
    }

    /** A cluster that fails the recovery check is suspended, so it has no further state. */
    private void stepOperator(State state, Consumer<State> visit) {
        Disks current = state.disks();
        Disks backup = state.backup();
        if (state.isRestored()) {
            return;
        }
        if (backup == null) {
            var copy = new Disks(current.origin().withNewLeader(), current.destination(), current.root());
            visit.accept(new State(current, state.network(), copy, false));
            return;
        }
        Stream.of(
                        new Disks(backup.origin(), current.destination(), backup.root()),
                        new Disks(current.origin().withNewLeader(), backup.destination(), backup.root()))
                .filter(this::passesRecoveryCheck)
                .forEach(disks -> visit.accept(new State(disks, Network.EMPTY, null, true)));
    }

    private boolean passesRecoveryCheck(Disks disks) {
        Root root = disks.root();
        int watermark =
                applyLog(disks.destination(), disks.destination().size()).endIndex();
        return disks.origin().loggedCut() <= root.originCut()
                && (defect == Defect.RECOVERS_BEHIND_WATERMARK || watermark <= root.originCut())
                && (defect == Defect.RECOVERS_BEHIND_TRIM
                        || disks.origin().trimmed().destinationIndex() <= root.destinationCut());
    }

    private static <T> List<T> append(List<T> items, T item) {
        List<T> result = new ArrayList<>(items);
        result.add(item);
        return List.copyOf(result);
    }

    private static <T> Set<T> add(Set<T> items, T item) {
        Set<T> result = new HashSet<>(items);
        result.add(item);
        return Set.copyOf(result);
    }
}
