package io.stitchgraph.example;

import io.stitchgraph.client.ChangeEvent;
import io.stitchgraph.client.ChangePage;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ComponentsResult;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Follows the change feed, and decides again about the approved accounts that have since come near a ban. One thread may use
 * it.
 */
public final class RecheckService {
    private static final int MAX_HOPS = 2;
    private static final int MAX_DEGREE = 30;
    private static final int PAGE_LIMIT = 1000;
    private static final SearchOptions LIMITS =
            SearchOptions.DEFAULT.withMaxHops(MAX_HOPS).withMaxDegree(MAX_DEGREE);

    private final StitchgraphClient graph;
    private final Set<String> approvedAccounts;
    private final Consumer<GraphPath> onRevoked;

    /** The approved accounts that no fresh search has covered yet, oldest first. The feed has no event for a new node. */
    private final Set<String> pendingAccounts = new LinkedHashSet<>();

    /** An account leaves approvedAccounts when onRevoked has received its path to a ban. */
    public RecheckService(StitchgraphClient graph, Set<String> approvedAccounts, Consumer<GraphPath> onRevoked) {
        this.graph = graph;
        this.approvedAccounts = approvedAccounts;
        this.onRevoked = onRevoked;
    }

    /** Follows account from the next page on. A stale check can miss the newest edges, so that page searches again. */
    public void addApprovedAccount(String account) {
        approvedAccounts.add(account);
        pendingAccounts.add(account);
    }

    /** Rechecks every account, and returns a cursor for the changes since. It is the first step, and follows a lost cursor. */
    public String recheckAllAccounts() {
        long version = graph.readVersion();
        pendingAccounts.addAll(approvedAccounts);
        return processPage(graph.readChanges(version, PAGE_LIMIT, Duration.ZERO));
    }

    /** Processes the page at cursor, and returns the next cursor. A page may be processed again after a failure. */
    public String processNextPage(String cursor, Duration maxWait) {
        try {
            return processPage(graph.readNextChanges(cursor, PAGE_LIMIT, maxWait));
        } catch (StitchgraphException failure) {
            // The cluster no longer has the cursor's history.
            if (failure.getCode() == ErrorCode.VERSION_EXPIRED || failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
                return recheckAllAccounts();
            }
            throw failure;
        }
    }

    private String processPage(ChangePage page) {
        // A load's merges have no events, and a removal can leave a hub with so few edges that a path may pass it.
        if (page.events().stream()
                .anyMatch(event -> event instanceof ChangeEvent.Loaded || event instanceof ChangeEvent.Removed)) {
            recheckAccounts(approvedAccounts);
            return page.nextCursor();
        }
        pendingAccounts.retainAll(approvedAccounts);
        recheckAccounts(pendingAccounts);
        for (ChangeEvent event : page.events()) {
            if (event instanceof ChangeEvent.Flagged flagged) {
                recheckAccounts(listCandidates(flagged));
            } else if (event instanceof ChangeEvent.Ban ban && ban.banned()) {
                recheckAccounts(listNearNodes(ban.node()));
            }
        }
        return page.nextCursor();
    }

    /** Returns the members of the flagged component, or the approved accounts if those are fewer. */
    private Collection<String> listCandidates(ChangeEvent.Flagged event) {
        if (event.previousSize() > approvedAccounts.size()) {
            return approvedAccounts;
        }
        List<String> members = new ArrayList<>();
        graph.listComponentMembers(event.previousComponentId(), false, ReadMode.pinned(event.version() - 1))
                .forEachRemaining(members::add);
        return members;
    }

    /** Returns the nodes that a search could lead from to bannedNode. A component with an earlier ban is not flagged again. */
    private Set<String> listNearNodes(String bannedNode) {
        Set<String> nodes = new HashSet<>(Set.of(bannedNode));
        List<String> frontier = List.of(bannedNode);
        for (int hopCount = 0; hopCount < MAX_HOPS; hopCount++) {
            List<String> nextFrontier = new ArrayList<>();
            for (String node : frontier) {
                // The degree of a path's end is not limited.
                for (VersionedEdge edge : listEdges(node, hopCount == 0 ? Integer.MAX_VALUE : MAX_DEGREE)) {
                    Stream.of(edge.source(), edge.target()).filter(nodes::add).forEach(nextFrontier::add);
                }
            }
            frontier = nextFrontier;
        }
        return nodes;
    }

    /** Returns no edge if node has more than maxDegree. */
    private List<VersionedEdge> listEdges(String node, int maxDegree) {
        List<VersionedEdge> edges = new ArrayList<>();
        Iterator<VersionedEdge> iterator = graph.listNeighbors(node, ReadMode.FRESH);
        while (edges.size() <= maxDegree && iterator.hasNext()) {
            edges.add(iterator.next());
        }
        return edges.size() > maxDegree ? List.of() : edges;
    }

    /** An account that does not exist yet stays pending. One that has been erased has no path, and its search would fail. */
    private void recheckAccounts(Collection<String> candidates) {
        List<String> accounts =
                candidates.stream().filter(approvedAccounts::contains).toList();
        for (int start = 0; start < accounts.size(); start += PAGE_LIMIT) {
            ComponentsResult result = graph.readComponents(
                    accounts.subList(start, Math.min(start + PAGE_LIMIT, accounts.size())), ReadMode.FRESH);
            for (Component component : result.components()) {
                if (component.bannedCount() > 0) {
                    revokeIfNearBan(component.node(), result.version());
                }
                if (component.exists()) {
                    pendingAccounts.remove(component.node());
                }
            }
        }
    }

    private void revokeIfNearBan(String account, long version) {
        GraphPath path = graph.findPathToBan(List.of(account), LIMITS, ReadMode.pinned(version))
                .path();
        if (path.isFound()) {
            onRevoked.accept(path);
            approvedAccounts.remove(account);
        }
    }
}
