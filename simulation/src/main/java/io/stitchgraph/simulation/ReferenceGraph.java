package io.stitchgraph.simulation;

import io.stitchgraph.simulation.History.StoredBan;
import io.stitchgraph.simulation.History.StoredEdge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sequential model: it replays an export one version at a time, with each component as an explicit list of members.
 * It shares no code with the product.
 */
final class ReferenceGraph {
    private final NavigableMap<Long, Changes> pendingChanges = new TreeMap<>();
    private final Map<String, Component> componentsByKey = new HashMap<>();
    private final Set<String> bannedKeys = new HashSet<>();
    private final Set<String> observedIds = new HashSet<>();

    ReferenceGraph(History.ExportAnswer export) {
        export.edges().forEach(edge -> getChanges(edge.version()).edges().add(edge));
        export.bans().forEach(ban -> getChanges(ban.version()).bans().add(ban));
    }

    /** Applies every change up to version. Versions must not decrease between calls. */
    void advanceToVersion(long version) {
        while (!pendingChanges.isEmpty() && pendingChanges.firstKey() <= version) {
            long changeVersion = pendingChanges.firstKey();
            Changes changes = pendingChanges.pollFirstEntry().getValue();
            changes.edges().forEach(this::applyEdge);
            changes.bans().forEach(ban -> applyBan(ban, changeVersion));
        }
    }

    @Nullable
    Component findComponent(String key) {
        return componentsByKey.get(key);
    }

    boolean isBanned(String key) {
        return bannedKeys.contains(key);
    }

    /**
     * Records that component has componentId at the current version. Returns false if that contradicts the survivor
     * rule or an earlier observation, which includes two components with one id.
     */
    boolean observeId(Component component, String componentId) {
        boolean isUnobserved = observedIds.add(componentId);
        boolean isPossible =
                isUnobserved ? component.mayHaveUnobservedId : component.candidateIds.contains(componentId);
        if (isPossible) {
            component.candidateIds = new HashSet<>(Set.of(componentId));
            component.mayHaveUnobservedId = false;
        }
        return isPossible;
    }

    private Changes getChanges(long version) {
        return pendingChanges.computeIfAbsent(version, _ -> new Changes(new ArrayList<>(), new ArrayList<>()));
    }

    private void applyEdge(StoredEdge edge) {
        Component source = touchComponent(edge.edge().source(), edge.version());
        Component target = touchComponent(edge.edge().target(), edge.version());
        source.edges.add(edge);
        if (!source.equals(target)) {
            boolean isSourceLarger = source.members.size() >= target.members.size();
            mergeComponents(isSourceLarger ? source : target, isSourceLarger ? target : source);
        }
    }

    private void mergeComponents(Component kept, Component absorbed) {
        absorbed.members.forEach(key -> componentsByKey.put(key, kept));
        kept.members.addAll(absorbed.members);
        kept.edges.addAll(absorbed.edges);
        kept.bannedMembers.addAll(absorbed.bannedMembers);
        if (absorbed.largestPreviousSize > kept.largestPreviousSize) {
            kept.largestPreviousSize = absorbed.largestPreviousSize;
            kept.candidateIds = absorbed.candidateIds;
            kept.mayHaveUnobservedId = absorbed.mayHaveUnobservedId;
        } else if (absorbed.largestPreviousSize == kept.largestPreviousSize) {
            kept.candidateIds.addAll(absorbed.candidateIds);
            kept.mayHaveUnobservedId |= absorbed.mayHaveUnobservedId;
        }
    }

    private void applyBan(StoredBan ban, long version) {
        if (ban.banned()) {
            bannedKeys.add(ban.key());
            touchComponent(ban.key(), version).bannedMembers.add(ban.key());
        } else if (bannedKeys.remove(ban.key())) {
            touchComponent(ban.key(), version).bannedMembers.remove(ban.key());
        }
    }

    /** Returns the component of key, which is created if needed, and notes its size before version. */
    private Component touchComponent(String key, long version) {
        Component component = componentsByKey.computeIfAbsent(key, _ -> new Component(key, version));
        if (component.changeVersion != version) {
            component.changeVersion = version;
            component.largestPreviousSize = component.members.size();
        }
        return component;
    }

    private record Changes(List<StoredEdge> edges, List<StoredBan> bans) {}

    /** A component at the current version. Ids are opaque, so it has the set of ids that the survivor rule allows. */
    static final class Component {
        private final List<String> members = new ArrayList<>();
        private final Set<String> bannedMembers = new HashSet<>();
        private final List<StoredEdge> edges = new ArrayList<>();
        private Set<String> candidateIds = new HashSet<>();
        private boolean mayHaveUnobservedId = true;
        private long changeVersion;
        /** The size of its largest part in the version before changeVersion. */
        private int largestPreviousSize;

        private Component(String key, long version) {
            members.add(key);
            changeVersion = version;
        }

        List<String> getMembers() {
            return members;
        }

        Set<String> getBannedMembers() {
            return bannedMembers;
        }

        List<StoredEdge> getEdges() {
            return edges;
        }

        String describeCandidateIds() {
            return candidateIds + (mayHaveUnobservedId ? " or a new id" : "");
        }
    }
}
