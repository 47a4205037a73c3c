package io.stitchgraph.protocol.removal.local;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that a {@link SplitSearch} has seen, in the parts that the surviving edges among them connect. Until the
 * switch, edges are only added, so a part stays connected at every later version. Owned by the event loop.
 */
final class KnownGraph {
    private static final byte[] FIRST_POSITION = {};

    /** A node, and where the read of its edges continues at the current version. */
    static final class Node {
        final byte[] key;
        Part part;
        byte[] position = FIRST_POSITION;
        int pageCount;

        private Node(byte[] key, Part part) {
            this.key = key;
            this.part = part;
        }
    }

    /** Connected nodes. It has no members after another part has absorbed it. */
    static final class Part {
        final List<Node> members = new ArrayList<>(1);

        /** The members that have unread edges at the current version, apart from those that are being read. */
        final ArrayDeque<Node> frontier = new ArrayDeque<>(1);

        boolean hasEdge;

        /** Whether the search of the previous version has left this part unfinished. */
        boolean wasOpen;

        /** The state of the first member at the current version. */
        boolean isFirstMemberBanned;

        List<byte[]> listKeys() {
            return members.stream().map(node -> node.key).toList();
        }

        int getSize() {
            return members.size();
        }

        /** While no read is in flight, a closed part is a whole component of the graph without the matching edges. */
        boolean isClosed() {
            return frontier.isEmpty();
        }
    }

    private final Map<ByteBuffer, Node> nodesByKey = new HashMap<>();
    private final List<Part> parts = new ArrayList<>();

    int getNodeCount() {
        return nodesByKey.size();
    }

    List<Part> listParts() {
        parts.removeIf(part -> part.members.isEmpty());
        return List.copyOf(parts);
    }

    /** Any node may have gained edges. */
    void startVersion() {
        for (Part part : listParts()) {
            part.wasOpen = !part.isClosed();
            part.frontier.clear();
            for (Node node : part.members.reversed()) {
                node.position = FIRST_POSITION;
                part.frontier.add(node);
            }
        }
    }

    /** Adds an end of a matching edge, as a part of its own unless it is known. */
    void addEnd(byte[] key) {
        if (!nodesByKey.containsKey(ByteBuffer.wrap(key))) {
            parts.add(new Part());
            addNode(key, parts.getLast());
        }
    }

    /** Adds a surviving edge. */
    void addEdge(Node node, byte[] neighborKey) {
        Node neighbor = nodesByKey.get(ByteBuffer.wrap(neighborKey));
        if (neighbor == null) {
            addNode(neighborKey, node.part);
        } else if (neighbor.part != node.part) {
            mergeParts(node.part, neighbor.part);
        }
        node.part.hasEdge = true;
    }

    private void addNode(byte[] key, Part part) {
        var node = new Node(key, part);
        nodesByKey.put(ByteBuffer.wrap(key), node);
        part.members.add(node);
        part.frontier.add(node);
    }

    private static void mergeParts(Part first, Part second) {
        Part larger = first.getSize() >= second.getSize() ? first : second;
        Part smaller = larger == first ? second : first;
        smaller.members.forEach(node -> node.part = larger);
        larger.members.addAll(smaller.members);
        larger.frontier.addAll(smaller.frontier);
        smaller.members.clear();
        smaller.frontier.clear();
    }
}
