package io.stitchgraph.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The sequential oracle: adjacency lists and breadth-first search. */
final class ReferenceGraph {
    private final Map<String, List<String>> neighbors = new HashMap<>();
    private final Set<String> bannedKeys = new HashSet<>();

    void addEdge(String source, String target) {
        addNode(source).add(target);
        addNode(target).add(source);
    }

    void changeBan(String key, boolean banned) {
        addNode(key);
        if (banned) {
            bannedKeys.add(key);
        } else {
            bannedKeys.remove(key);
        }
    }

    void removeEdge(String source, String target) {
        addNode(source).removeIf(target::equals);
        addNode(target).removeIf(source::equals);
    }

    void removeNode(String key) {
        List.copyOf(addNode(key)).forEach(neighbor -> removeEdge(key, neighbor));
        neighbors.remove(key);
        bannedKeys.remove(key);
    }

    List<String> listNeighbors(String key) {
        return List.copyOf(neighbors.getOrDefault(key, List.of()));
    }

    boolean isBanned(String key) {
        return bannedKeys.contains(key);
    }

    Set<String> copyBannedKeys() {
        return Set.copyOf(bannedKeys);
    }

    List<SortedSet<String>> findComponents() {
        List<SortedSet<String>> components = new ArrayList<>();
        Set<String> visited = new HashSet<>();
        for (String start : neighbors.keySet()) {
            if (visited.add(start)) {
                var component = new TreeSet<String>();
                var queue = new ArrayDeque<>(List.of(start));
                while (!queue.isEmpty()) {
                    String key = queue.remove();
                    component.add(key);
                    neighbors.get(key).stream().filter(visited::add).forEach(queue::add);
                }
                components.add(component);
            }
        }
        return components;
    }

    private List<String> addNode(String key) {
        return neighbors.computeIfAbsent(key, _ -> new ArrayList<>());
    }
}
