package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.protocol.ball.Ball;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lower bounds of the hops that remain from a node of a shortest path from the root to a ban. The filter lacks the write's own edges,
 * so those lower the bounds of their ends. A shortest path reaches an own neighbor of the root only in its first hop. Any other end
 * may follow any node, so its bound limits all others.
 */
final class DistanceBounds {
    /** An own edge in one direction, by the hashes of its keys. */
    private record Hop(long fromHash, long toHash, boolean isNearRoot) {}

    private final Ball ball;
    private final Long2IntOpenHashMap ownBounds = new Long2IntOpenHashMap(0);
    private int maxBound;
    private final int rootBound;

    /** ownEdges has only those of an allowed type. */
    DistanceBounds(Ball ball, byte[] root, List<Edge> ownEdges) {
        this.ball = ball;
        Partitioner partitioner = ball.partitioner();
        int radius = ball.coverage().radius();
        maxBound = radius + 1;
        ownBounds.defaultReturnValue(maxBound);
        Set<ByteBuffer> rootNeighbors = new HashSet<>();
        List<byte[]> neighborKeys = new ArrayList<>();
        List<Edge> otherEdges = new ArrayList<>();
        for (Edge edge : ownEdges) {
            byte[] neighbor = Arrays.equals(edge.source(), root)
                    ? edge.target()
                    : Arrays.equals(edge.target(), root) ? edge.source() : null;
            if (neighbor == null) {
                otherEdges.add(edge);
            } else {
                neighborKeys.add(neighbor);
                rootNeighbors.add(ByteBuffer.wrap(neighbor));
            }
        }
        List<Hop> hops = new ArrayList<>();
        for (Edge edge : otherEdges) {
            long sourceHash = partitioner.hashKey(edge.source());
            long targetHash = partitioner.hashKey(edge.target());
            hops.add(new Hop(sourceHash, targetHash, rootNeighbors.contains(ByteBuffer.wrap(edge.source()))));
            hops.add(new Hop(targetHash, sourceHash, rootNeighbors.contains(ByteBuffer.wrap(edge.target()))));
        }
        for (int round = 0; round < radius; round++) {
            hops.forEach(this::relaxHop);
        }
        int bound = Math.min(ball.boundStartDistance(partitioner.hashKey(root)), maxBound);
        for (byte[] neighbor : neighborKeys) {
            bound = Math.min(bound, 1 + getBound(partitioner.hashKey(neighbor)));
        }
        rootBound = Math.max(1, bound);
    }

    Ball getBall() {
        return ball;
    }

    int getRootBound() {
        return rootBound;
    }

    int getBound(long keyHash) {
        int bound = Math.min(ball.boundDistance(keyHash), maxBound);
        return ownBounds.isEmpty() ? bound : Math.min(bound, ownBounds.get(keyHash));
    }

    private void relaxHop(Hop hop) {
        int bound = 1 + getBound(hop.toHash());
        if (bound < ownBounds.get(hop.fromHash())) {
            ownBounds.put(hop.fromHash(), bound);
        }
        if (!hop.isNearRoot()) {
            maxBound = Math.min(maxBound, bound + 1);
        }
    }
}
