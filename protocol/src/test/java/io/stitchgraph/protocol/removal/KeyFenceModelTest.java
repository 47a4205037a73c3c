package io.stitchgraph.protocol.removal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A randomized model of the key fence (docs/internals/splits.md), compared with brute force at every version. Writes have stale lookups, and
 * are delayed and repeated. So are the calls to the root, which is all that a change of its leader does to them. A coordinator can lose its
 * attempt at any step, and runs on afterwards.
 */
class KeyFenceModelTest {
    private static final int SEED_COUNT = Integer.getInteger("fenceSeedCount", 2000);
    private static final int KEY_COUNT = 9;
    private static final int STEP_COUNT = 250;

    /** The model finds a violation without any one of these. */
    enum Rule {
        BANS_WAIT,
        OLDER_LOOKUPS_EXPIRE,
        FENCE_WIDENS,
        LATE_FENCE_IS_IGNORED,
        FENCES_LISTED_NODES,
        FENCES_ABSENT_EDGES,
        FENCES_ISOLATED_REMAINDER,
        ROOT_CORRECTS_TOTALS,
        OLD_TOTALS_EXPIRE,
        SWITCH_NAMES_ITS_STAGE
    }

    private record Edge(int source, int target) {}

    private record Totals(int size, int bannedCount) {
        Totals add(int sizeChange, int bannedChange) {
            return new Totals(size + sizeChange, bannedCount + bannedChange);
        }
    }

    private record Request(Set<Integer> nodes, Set<Edge> edges, boolean removesIsolatedNodes) {
        boolean isMatch(Edge edge) {
            return edges.contains(edge) || nodes.contains(edge.source()) || nodes.contains(edge.target());
        }
    }

    /** A component's label and totals at version, and what it loses. */
    private record Decrement(int memberKey, int version, int label, Totals totals, Totals loss) {}

    private record Plan(
            Set<Integer> removedKeys,
            List<Set<Integer>> parts,
            Map<Set<Integer>, Totals> partTotals,
            List<Decrement> decrements,
            Set<Integer> fenceKeys,
            long edgeCount) {}

    /** One version. edges and bans are the truth, and the rest is what the root and the replicas have derived. */
    private static final class State {
        final Set<Edge> edges = new HashSet<>();
        final Set<Integer> bans = new HashSet<>();
        final Map<Integer, Integer> labels = new HashMap<>();
        final Map<Integer, Totals> totals = new HashMap<>();
        Set<Integer> fence = Set.of();

        State copy() {
            var copy = new State();
            copy.edges.addAll(edges);
            copy.bans.addAll(bans);
            copy.labels.putAll(labels);
            copy.totals.putAll(totals);
            copy.fence = fence;
            return copy;
        }

        Totals countTotals(Set<Integer> keys) {
            return new Totals(
                    keys.size(), (int) keys.stream().filter(bans::contains).count());
        }

        int getLabel(int key) {
            return requireNonNull(labels.get(key));
        }

        Totals getTotals(int label) {
            return requireNonNull(totals.get(label));
        }

        Set<Integer> listMembers(int label) {
            return labels.keySet().stream()
                    .filter(key -> getLabel(key) == label)
                    .collect(Collectors.toSet());
        }
    }

    private static final class Model {
        final SplittableRandom random;
        final Set<Rule> rules;
        final List<State> versions = new ArrayList<>(List.of(new State()));
        /** The writes and calls on their way to the root. */
        final List<Runnable> messages = new ArrayList<>();
        /** The root's window: the version of each label's last change, and the labels that have absorbed others. */
        final Map<Integer, Integer> changeVersions = new HashMap<>();

        final Map<Integer, Integer> absorbingLabels = new HashMap<>();
        int floor;
        int lastLabel;
        int stageId;
        int fenceNumber;
        int fenceVersion;
        int minResolvedVersion;
        int switchCount;
        boolean isStageOpen;

        @Nullable
        String violation;

        Model(long seed, Set<Rule> rules) {
            this.rules = rules;
            random = new SplittableRandom(seed);
            int writeShare = 2 + random.nextInt(8);
            for (int step = 0; step < STEP_COUNT && violation == null; step++) {
                int choice = random.nextInt(40);
                if (choice < writeShare) {
                    startWrite();
                } else if (choice == 10) {
                    floor = Math.max(floor, drawRecentVersion());
                } else if (choice == 11 && isStageOpen && random.nextInt(3) == 0) {
                    isStageOpen = false;
                    addVersion().fence = Set.of();
                } else if (choice < 16 && !isStageOpen) {
                    new Coordinator().setFence();
                } else if (!messages.isEmpty()) {
                    int index = random.nextInt(messages.size());
                    (random.nextInt(5) == 0 ? messages.get(index) : messages.remove(index)).run();
                }
                checkComponents();
            }
        }

        int getVersion() {
            return versions.size() - 1;
        }

        State addVersion() {
            versions.add(versions.getLast().copy());
            return versions.getLast();
        }

        int drawRecentVersion() {
            return Math.max(0, getVersion() - random.nextInt(3));
        }

        Edge drawEdge() {
            return new Edge(random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT));
        }

        /** Each end is looked up on a replica of its own, whose marks may be newer than its result. */
        void startWrite() {
            Edge edge = drawEdge();
            boolean isBan = random.nextInt(3) == 0;
            List<Integer> keys = isBan ? List.of(edge.source()) : List.of(edge.source(), edge.target());
            List<@Nullable Integer> labels = new ArrayList<>();
            int oldestVersion = getVersion();
            for (int key : keys) {
                int version = drawRecentVersion();
                if (versions.get(Math.max(version, drawRecentVersion())).fence.contains(key)
                        && (!isBan || rules.contains(Rule.BANS_WAIT))) {
                    return;
                }
                labels.add(versions.get(version).labels.get(key));
                oldestVersion = Math.min(oldestVersion, version);
            }
            int resolvedVersion = oldestVersion;
            boolean isRedundant =
                    !isBan && labels.getFirst() != null && labels.getFirst().equals(labels.getLast());
            messages.add(() -> {
                if (resolvedVersion >= Math.max(floor, minResolvedVersion)) {
                    applyWrite(edge, isBan, isRedundant);
                }
            });
        }

        void applyWrite(Edge edge, boolean isBan, boolean isRedundant) {
            State state = addVersion();
            if (isBan) {
                int label = findOrAddNode(state, edge.source());
                int change = state.bans.add(edge.source()) ? 1 : -1;
                state.bans.removeIf(key -> change < 0 && key == edge.source());
                setTotals(state, label, state.getTotals(label).add(0, change));
                return;
            }
            state.edges.add(edge);
            if (!isRedundant) {
                int first = findOrAddNode(state, edge.source());
                int second = findOrAddNode(state, edge.target());
                boolean isFirstLarger =
                        state.getTotals(first).size() >= state.getTotals(second).size();
                int survivor = isFirstLarger ? first : second;
                int absorbed = isFirstLarger ? second : first;
                if (survivor != absorbed) {
                    Totals added = requireNonNull(state.totals.remove(absorbed));
                    state.labels.replaceAll((_, label) -> label == absorbed ? survivor : label);
                    absorbingLabels.put(absorbed, survivor);
                    changeVersions.put(absorbed, getVersion());
                    setTotals(state, survivor, state.getTotals(survivor).add(added.size(), added.bannedCount()));
                }
            }
        }

        int findOrAddNode(State state, int key) {
            if (state.labels.putIfAbsent(key, ++lastLabel) == null) {
                setTotals(state, lastLabel, new Totals(1, 0));
            }
            return state.getLabel(key);
        }

        void setTotals(State state, int label, Totals totals) {
            state.totals.put(label, totals);
            changeVersions.put(label, getVersion());
        }

        void check(boolean condition, String description) {
            if (!condition && violation == null) {
                violation = description + " at version=" + getVersion();
            }
        }

        void checkComponents() {
            State state = versions.getLast();
            check(
                    state.edges.stream()
                            .allMatch(edge ->
                                    state.labels.containsKey(edge.source()) && state.labels.containsKey(edge.target())),
                    "an edge has no node");
            List<Set<Integer>> components = findComponents(state.labels.keySet(), state.edges);
            check(components.size() == state.totals.size(), "wrong component count");
            for (Set<Integer> component : violation == null ? components : List.<Set<Integer>>of()) {
                int label = state.getLabel(component.iterator().next());
                check(state.listMembers(label).equals(component), "wrong members");
                check(state.countTotals(component).equals(state.totals.get(label)), "wrong totals");
            }
        }

        /** One attempt of a removal. */
        private final class Coordinator {
            final Request request = new Request(
                    random.ints(random.nextInt(3), 0, KEY_COUNT).boxed().collect(Collectors.toSet()),
                    IntStream.range(0, random.nextInt(12))
                            .mapToObj(_ -> drawEdge())
                            .filter(edge -> versions.getLast().edges.contains(edge) || random.nextInt(8) == 0)
                            .collect(Collectors.toSet()),
                    random.nextBoolean());
            final Set<Integer> fencedKeys = new HashSet<>();
            final int ownStageId = ++stageId;
            Plan plan = createPlan(getVersion());
            int ownFenceNumber;
            int callCount;

            Coordinator() {
                isStageOpen = true;
                fenceNumber = 0;
                addVersion();
            }

            /** The root applies every copy of the call, and only the first answer counts. */
            void callRoot(Runnable command, Runnable onAnswer) {
                int callNumber = ++callCount;
                messages.add(() -> {
                    if (isStageOpen && (stageId == ownStageId || !rules.contains(Rule.SWITCH_NAMES_ITS_STAGE))) {
                        command.run();
                        if (callNumber == callCount) {
                            onAnswer.run();
                        }
                    }
                });
            }

            void setFence() {
                fencedKeys.addAll(plan.fenceKeys());
                Set<Integer> keys = Set.copyOf(fencedKeys);
                int number = ++ownFenceNumber;
                callRoot(
                        () -> {
                            if (number > fenceNumber || !rules.contains(Rule.LATE_FENCE_IS_IGNORED)) {
                                addVersion().fence = keys;
                                fenceNumber = number;
                                fenceVersion = getVersion();
                            }
                        },
                        () -> callRoot(this::enforceFence, this::planAgain));
            }

            void enforceFence() {
                minResolvedVersion = rules.contains(Rule.OLDER_LOOKUPS_EXPIRE) ? fenceVersion : 0;
            }

            void planAgain() {
                plan = createPlan(getVersion());
                if (fencedKeys.containsAll(plan.fenceKeys()) || !rules.contains(Rule.FENCE_WIDENS)) {
                    sendSwitch(plan.decrements());
                } else {
                    setFence();
                }
            }

            void sendSwitch(List<Decrement> decrements) {
                Plan sentPlan = plan;
                callRoot(() -> applySwitch(sentPlan, decrements), () -> {
                    if (isStageOpen) {
                        sendSwitch(decrements.stream()
                                .map(old -> readDecrement(old.memberKey(), getVersion(), old.loss()))
                                .toList());
                    }
                });
            }

            Decrement readDecrement(int memberKey, int version, Totals loss) {
                State state = versions.get(version);
                int label = state.labels.getOrDefault(memberKey, 0);
                return new Decrement(memberKey, version, label, state.totals.getOrDefault(label, loss), loss);
            }

            /** Plans by brute force, which SplitSearchTest compares with the planner. */
            Plan createPlan(int version) {
                State state = versions.get(version);
                Set<Edge> surviving = state.edges.stream()
                        .filter(edge -> !request.isMatch(edge))
                        .collect(Collectors.toSet());
                Set<Integer> isolatedKeys = new HashSet<>();
                if (request.removesIsolatedNodes()) {
                    state.edges.forEach(edge -> isolatedKeys.addAll(List.of(edge.source(), edge.target())));
                    surviving.forEach(edge -> isolatedKeys.removeAll(List.of(edge.source(), edge.target())));
                }
                Set<Integer> removedKeys = state.labels.keySet().stream()
                        .filter(key -> request.nodes().contains(key)
                                || (isolatedKeys.contains(key) && !state.bans.contains(key)))
                        .collect(Collectors.toSet());
                Set<Integer> fenceKeys = new HashSet<>();
                List<Set<Integer>> parts = new ArrayList<>();
                List<Decrement> decrements = new ArrayList<>();
                for (int label : new TreeSet<>(state.labels.values())) {
                    Set<Integer> lostKeys = state.listMembers(label);
                    Set<Integer> keptKeys = new HashSet<>(lostKeys);
                    keptKeys.removeAll(removedKeys);
                    List<Set<Integer>> ownParts = findComponents(keptKeys, surviving);
                    ownParts.sort(Comparator.comparingInt(Set::size));
                    lostKeys.removeAll(ownParts.isEmpty() ? Set.of() : ownParts.removeLast());
                    parts.addAll(ownParts);
                    fenceKeys.addAll(lostKeys);
                    if (!lostKeys.isEmpty()) {
                        decrements.add(readDecrement(lostKeys.iterator().next(), version, state.countTotals(lostKeys)));
                    }
                }
                fenceKeys.addAll(rules.contains(Rule.FENCES_LISTED_NODES) ? request.nodes() : Set.of());
                fenceKeys.addAll(rules.contains(Rule.FENCES_ISOLATED_REMAINDER) ? isolatedKeys : Set.of());
                request.edges().stream()
                        .filter(edge -> rules.contains(Rule.FENCES_ABSENT_EDGES) && !state.edges.contains(edge))
                        .filter(edge -> !fenceKeys.contains(edge.target()))
                        .forEach(edge -> fenceKeys.add(edge.source()));
                return new Plan(
                        removedKeys,
                        parts,
                        parts.stream().collect(Collectors.toMap(part -> part, state::countTotals)),
                        decrements,
                        fenceKeys,
                        state.edges.size() - surviving.size());
            }

            void applySwitch(Plan sentPlan, List<Decrement> decrements) {
                State previous = versions.getLast();
                Map<Integer, Totals> newTotals = new HashMap<>();
                for (Decrement decrement : decrements) {
                    int label = decrement.label();
                    Totals totals = decrement.totals();
                    if (changeVersions.getOrDefault(label, 0) > floor && rules.contains(Rule.ROOT_CORRECTS_TOTALS)) {
                        while (absorbingLabels.containsKey(label)) {
                            label = absorbingLabels.get(label);
                        }
                        totals = previous.totals.getOrDefault(label, totals);
                    } else if (decrement.version() < floor && rules.contains(Rule.OLD_TOTALS_EXPIRE)) {
                        return;
                    }
                    Totals loss = decrement.loss();
                    newTotals.put(label, newTotals.getOrDefault(label, totals).add(-loss.size(), -loss.bannedCount()));
                }
                Plan expected = createPlan(getVersion());
                check(sentPlan.removedKeys().equals(expected.removedKeys()), "wrong removed nodes");
                check(sentPlan.edgeCount() == expected.edgeCount(), "wrong edge count");
                State state = addVersion();
                state.edges.removeIf(request::isMatch);
                state.bans.removeAll(sentPlan.removedKeys());
                state.labels.keySet().removeAll(sentPlan.removedKeys());
                state.totals.putAll(newTotals);
                state.totals.values().removeIf(totals -> totals.size() == 0);
                for (Set<Integer> part : sentPlan.parts()) {
                    int oldLabel = previous.getLabel(part.iterator().next());
                    state.totals.put(
                            ++lastLabel, requireNonNull(sentPlan.partTotals().get(part)));
                    part.forEach(key -> state.labels.put(key, lastLabel));
                    check(
                            state.totals
                                            .getOrDefault(oldLabel, new Totals(0, 0))
                                            .size()
                                    >= part.size(),
                            "a smaller part keeps the id");
                }
                state.fence = Set.of();
                floor = getVersion();
                isStageOpen = false;
                switchCount += sentPlan.parts().isEmpty() ? 0 : 1;
            }
        }
    }

    @Test
    void equalsBruteForceAtEveryVersion() {
        int switchCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var model = new Model(seed, EnumSet.allOf(Rule.class));
            assertThat(model.violation).as("seed=%d", seed).isNull();
            switchCount += model.switchCount;
        }
        assertThat(switchCount).as("switches that split a component").isGreaterThan(SEED_COUNT / 2);
    }

    @ParameterizedTest
    @EnumSource
    void findsViolationWithoutRule(Rule omitted) {
        Set<Rule> rules = EnumSet.complementOf(EnumSet.of(omitted));

        assertThat(IntStream.range(0, 100_000).anyMatch(seed -> new Model(seed, rules).violation != null))
                .isTrue();
    }

    private static List<Set<Integer>> findComponents(Set<Integer> keys, Set<Edge> edges) {
        List<Set<Integer>> components = new ArrayList<>();
        keys.forEach(key -> components.add(new HashSet<>(Set.of(key))));
        for (Edge edge : edges) {
            List<Set<Integer>> ends = components.stream()
                    .filter(component -> component.contains(edge.source()) || component.contains(edge.target()))
                    .toList();
            if (ends.size() == 2) {
                components.remove(ends.getLast());
                ends.getFirst().addAll(ends.getLast());
            }
        }
        return components;
    }
}
