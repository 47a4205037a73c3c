package io.stitchgraph.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A sequential store with removals that records its own history. It finds components by a search after every change, and
 * can be given one defect. Each call makes one version, whose number is also its time.
 */
final class ModelStore {
    enum Defect {
        NONE,
        MISSED_SPLIT,
        MISSED_EDGE,
        REMOVED_OTHER_EDGE,
        RESURRECTED_EDGE,
        OLD_FIRST_VERSION,
        UNDO_TAKES_SHARED_EDGE,
        BAN_SURVIVES_REMOVAL,
        ISOLATED_NODE_STAYS,
        WRONG_COUNT,
        IGNORED_BLOCK,
        BLOCK_OUTLIVES_UNBLOCK,
        ALL_PARTS_KEEP_ID,
        WHOLE_COMPONENT_LOSES_ID
    }

    private static final int KEY_COUNT = 14;

    private final Random random;
    private final Defect defect;
    private final Map<Edge, Long> edges = new LinkedHashMap<>();
    private final Map<Edge, Long> removedEdges = new LinkedHashMap<>();
    /** The versions of the writes and loads that have stored each present edge. */
    private final Map<Edge, Set<Long>> writeVersions = new HashMap<>();

    private final Map<String, TreeMap<Long, Boolean>> banChanges = new TreeMap<>();
    private final Set<String> blockedKeys = new TreeSet<>();
    private final List<Removal.Load> loads = new ArrayList<>();
    private final List<FinalGraph> exports = new ArrayList<>();
    private final List<Removal> removals = new ArrayList<>();
    private final Map<Long, String> unblocks = new TreeMap<>();
    private final List<Consumer<Oracle>> writes = new ArrayList<>();
    private final List<Consumer<AnswerChecker>> answers = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final Findings findings =
            (rule, description, evidence) -> violations.add(rule + ": " + description + ": " + evidence);
    private Map<String, String> idsByKey = new TreeMap<>();
    private long version;
    private int idCount;

    ModelStore(long seed, Defect defect) {
        random = new Random(seed);
        this.defect = defect;
    }

    /** Makes random calls, and returns what the oracle reports. */
    List<String> checkRandomHistory() {
        while (++version <= 80) {
            Set<String> keys = new TreeSet<>(idsByKey.keySet());
            boolean isRemoval = false;
            switch (random.nextInt(10)) {
                case 0 -> loadEdges(keys);
                case 1 -> changeBan(keys);
                case 2 -> unblockNode();
                case 3, 4 -> isRemoval = removeItems(keys);
                default -> writeEdges(keys);
            }
            assignIds(keys, isRemoval);
            recordAnswers();
        }
        exports.add(exportGraph());
        var history = new StoredHistory(exports.getFirst());
        for (int index = 0; index < removals.size(); index++) {
            history.addRemovals(List.of(removals.get(index)), exports.get(index + 1));
        }
        unblocks.forEach((unblockVersion, key) -> history.addUnblock(List.of(key), unblockVersion));
        var oracle = new Oracle(history, findings);
        writes.forEach(write -> write.accept(oracle));
        oracle.finishWriteChecks();
        answers.forEach(answer -> answer.accept(oracle.getAnswerChecker()));
        oracle.finishAnswerChecks();
        return violations;
    }

    private void writeEdges(Set<String> keys) {
        Map<Boolean, List<Edge>> byBlocked =
                createEdges(2).stream().collect(Collectors.partitioningBy(this::isBlocked));
        byBlocked.get(false).forEach(edge -> storeEdge(edge, keys));
        if (defect == Defect.RESURRECTED_EDGE) {
            removedEdges.keySet().stream()
                    .filter(edge -> !isBlocked(edge))
                    .limit(1)
                    .forEach(edge -> storeEdge(edge, keys));
        }
        Outcome outcome = createOutcome();
        writes.add(oracle -> oracle.checkEdgeWrite(byBlocked.get(false), outcome, outcome));
        writes.add(oracle -> oracle.checkSkippedEdges(byBlocked.get(true), outcome, outcome));
    }

    private void loadEdges(Set<String> keys) {
        var load = new BulkLoad(createEdges(6), BulkLoad.State.DONE, version - 1, version);
        Set<Edge> stored =
                load.edges().stream().filter(edge -> !isBlocked(edge)).collect(Collectors.toSet());
        stored.forEach(edge -> storeEdge(edge, keys));
        loads.add(new Removal.Load(stored, version));
        writes.add(oracle -> oracle.checkBulkLoad(load, load));
    }

    private void storeEdge(Edge edge, Set<String> keys) {
        edges.putIfAbsent(
                edge, defect == Defect.OLD_FIRST_VERSION ? removedEdges.getOrDefault(edge, version) : version);
        writeVersions.computeIfAbsent(edge, _ -> new HashSet<>()).add(version);
        keys.addAll(List.of(edge.source(), edge.target()));
    }

    private void changeBan(Set<String> keys) {
        String key = createKey();
        if (!blockedKeys.contains(key)) {
            var write = new BanWrite(
                    List.of(key), !isBanned(key), OptionalLong.of(version - 1), List.of(), createOutcome());
            banChanges.computeIfAbsent(key, _ -> new TreeMap<>()).put(version, write.banned());
            keys.add(key);
            writes.add(oracle -> oracle.checkBanWrite(write, write));
        }
    }

    private void unblockNode() {
        blockedKeys.stream().findFirst().ifPresent(key -> {
            unblocks.put(version, key);
            if (defect != Defect.BLOCK_OUTLIVES_UNBLOCK) {
                blockedKeys.remove(key);
            }
        });
    }

    private boolean removeItems(Set<String> keys) {
        exports.add(exportGraph());
        Removal.Selector selector = switch (random.nextInt(loads.isEmpty() ? 3 : 4)) {
            case 0 ->
                new Removal.Edges(edges.keySet().stream()
                        .filter(_ -> random.nextInt(3) == 0)
                        .collect(Collectors.toSet()));
            case 1 -> new Removal.Nodes(Set.of(createKey()), random.nextBoolean());
            case 2 -> new Removal.VersionRange(version - 12, version - 4);
            default -> loads.removeLast();
        };
        List<Edge> matches = new ArrayList<>(edges.keySet().stream()
                .filter(edge -> matchesEdge(selector, edge))
                .toList());
        if (defect == Defect.MISSED_EDGE && !matches.isEmpty()) {
            matches.removeFirst();
        } else if (defect == Defect.REMOVED_OTHER_EDGE) {
            edges.keySet().stream()
                    .filter(edge -> !matches.contains(edge))
                    .findFirst()
                    .ifPresent(matches::add);
        }
        for (Edge edge : matches) {
            removedEdges.put(edge, edges.remove(edge));
            writeVersions.remove(edge);
        }
        boolean removesIsolatedNodes = random.nextBoolean();
        if (removesIsolatedNodes && defect != Defect.ISOLATED_NODE_STAYS) {
            matches.stream()
                    .flatMap(edge -> Stream.of(edge.source(), edge.target()))
                    .filter(key -> !isBanned(key) && listNeighbors(key).isEmpty())
                    .forEach(key -> removeNode(key, keys));
        }
        if (selector instanceof Removal.Nodes nodes) {
            nodes.keys().forEach(key -> removeNode(key, keys));
            if (nodes.blocks() && defect != Defect.IGNORED_BLOCK) {
                blockedKeys.addAll(nodes.keys());
            }
        }
        removals.add(new Removal(
                selector,
                removesIsolatedNodes,
                createOutcome(),
                version,
                matches.size() + (defect == Defect.WRONG_COUNT ? 1 : 0)));
        return true;
    }

    private boolean matchesEdge(Removal.Selector selector, Edge edge) {
        if (selector instanceof Removal.Load load) {
            Set<Long> versions = writeVersions.get(edge);
            return versions.contains(load.version())
                    && (versions.size() == 1 || defect == Defect.UNDO_TAKES_SHARED_EDGE);
        }
        return selector.namesEdge(edge, edges.get(edge));
    }

    private void removeNode(String key, Set<String> keys) {
        keys.remove(key);
        if (defect != Defect.BAN_SURVIVES_REMOVAL) {
            banChanges.remove(key);
        }
    }

    /** Each component takes the id that most of its members had, unless another part of a split has taken it. */
    private void assignIds(Set<String> keys, boolean isRemoval) {
        Map<String, String> newIds = new TreeMap<>();
        for (String key : keys) {
            if (!newIds.containsKey(key)) {
                Set<String> members = findMembers(key);
                String id = members.stream()
                        .filter(idsByKey::containsKey)
                        .collect(Collectors.groupingBy(idsByKey::get, TreeMap::new, Collectors.counting()))
                        .entrySet()
                        .stream()
                        .max(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey)
                        .filter(oldId -> !newIds.containsValue(oldId)
                                || defect == Defect.ALL_PARTS_KEEP_ID
                                || defect == Defect.MISSED_SPLIT)
                        .filter(_ -> !isRemoval || defect != Defect.WHOLE_COMPONENT_LOSES_ID)
                        .orElseGet(() -> "c" + idCount++);
                members.forEach(member -> newIds.put(member, id));
            }
        }
        idsByKey = newIds;
    }

    private void recordAnswers() {
        long answerVersion = version;
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "n" + index;
            String id = idsByKey.get(key);
            Set<String> members = id == null ? Set.of() : findMembers(key);
            long size = defect == Defect.MISSED_SPLIT
                    ? idsByKey.values().stream()
                            .filter(other -> other.equals(id))
                            .count()
                    : members.size();
            boolean isBanned = isBanned(key);
            long bannedCount = members.stream().filter(this::isBanned).count();
            Map<Edge, Long> listing = new HashMap<>(edges);
            listing.keySet().removeIf(edge -> !members.contains(edge.source()));
            answers.add(checker -> {
                checker.checkComponent(key, answerVersion, id, size, answerVersion);
                checker.checkBans(key, answerVersion, isBanned, bannedCount, answerVersion);
                ItemChecker items = checker.startListing(key, ListingKind.EDGES, answerVersion);
                listing.forEach((edge, firstVersion) -> items.checkEdge(edge, firstVersion, answerVersion));
                items.checkCompleteness(answerVersion);
            });
        }
    }

    private Set<String> findMembers(String key) {
        Set<String> members = new HashSet<>(Set.of(key));
        var queue = new ArrayDeque<>(members);
        while (!queue.isEmpty()) {
            listNeighbors(queue.removeFirst()).stream().filter(members::add).forEach(queue::addLast);
        }
        return members;
    }

    private List<String> listNeighbors(String key) {
        return edges.keySet().stream()
                .filter(edge -> edge.source().equals(key) || edge.target().equals(key))
                .map(edge -> edge.source().equals(key) ? edge.target() : edge.source())
                .toList();
    }

    private FinalGraph exportGraph() {
        var export = new FinalGraph(findings);
        edges.forEach((edge, firstVersion) -> export.addEdge(0, edge, firstVersion));
        banChanges.forEach((key, changes) ->
                changes.forEach((changeVersion, isBanned) -> export.addBanChange(0, key, isBanned, changeVersion)));
        return export;
    }

    private boolean isBanned(String key) {
        return banChanges.containsKey(key) && banChanges.get(key).lastEntry().getValue();
    }

    private boolean isBlocked(Edge edge) {
        return blockedKeys.contains(edge.source()) || blockedKeys.contains(edge.target());
    }

    private Outcome createOutcome() {
        return new Outcome(version, version, version - 1, version - 1, version);
    }

    private List<Edge> createEdges(int count) {
        return Stream.generate(() -> new Edge(createKey(), createKey(), "link"))
                .limit(count)
                .toList();
    }

    private String createKey() {
        return "n" + random.nextInt(KEY_COUNT);
    }
}
