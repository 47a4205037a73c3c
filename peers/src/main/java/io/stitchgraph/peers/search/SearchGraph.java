package io.stitchgraph.peers.search;

import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticEdge;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.graph.TrafficProfile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** The graph of "stitchgraph generate --profile hubs" in memory, with the right answer to each search. */
final class SearchGraph {
    static final int MAX_HOPS = 4;
    static final int MAX_DEGREE = 30;
    static final int NOT_FOUND = -1;

    record Query(String key, int expectedHops) {}

    private final SyntheticGraph graph =
            new SyntheticGraph(TrafficProfile.HUBS.createParameters(1, "generated"), Slice.WHOLE);
    private final long paymentCount;

    /** The other end of each of a node's distinct edges. */
    private final Long2ObjectOpenHashMap<LongArrayList> neighborsById = new Long2ObjectOpenHashMap<>();

    private final LongSet bannedIds = new LongOpenHashSet();

    SearchGraph(long edgeCount) {
        paymentCount = Slice.WHOLE.countPayments(edgeCount);
        for (Payment payment : listDistinctPayments()) {
            for (SyntheticEdge edge : payment.edges()) {
                addNeighbor(edge.source(), edge.target());
                addNeighbor(edge.target(), edge.source());
            }
            payment.bans().forEach(node -> bannedIds.add(node.getId()));
        }
    }

    /** Each query starts at the account of a uniformly drawn payment. */
    List<Query> drawQueries(int count) {
        return new Random(1)
                .longs(count, 0, paymentCount)
                .mapToObj(position ->
                        graph.getPayment(position).edges().getLast().source().getId())
                .map(id -> new Query(graph.getKeyCodec().formatKey(id), computeDistance(id)))
                .toList();
    }

    /** Writes nodes.csv and edges.csv for Neo4j's importer. */
    void writeCsvFiles(Path directory) throws IOException {
        try (Writer nodes = Files.newBufferedWriter(directory.resolve("nodes.csv"));
                Writer edges = Files.newBufferedWriter(directory.resolve("edges.csv"))) {
            nodes.write("key:ID,:LABEL\n");
            for (long id : neighborsById.keySet().toLongArray()) {
                nodes.write(
                        graph.getKeyCodec().formatKey(id) + (bannedIds.contains(id) ? ",Node;Banned\n" : ",Node\n"));
            }
            edges.write(":START_ID,:END_ID,:TYPE\n");
            for (Payment payment : listDistinctPayments()) {
                for (SyntheticEdge edge : payment.edges()) {
                    edges.write(graph.getKeyCodec().formatKey(edge.source()) + ","
                            + graph.getKeyCodec().formatKey(edge.target()) + "," + edge.getType() + "\n");
                }
            }
        }
    }

    private Iterable<Payment> listDistinctPayments() {
        return () -> LongStream.range(0, paymentCount)
                .mapToObj(graph::getPayment)
                .filter(payment -> payment.kind() != Payment.Kind.REPEAT)
                .iterator();
    }

    private void addNeighbor(Node node, Node neighbor) {
        neighborsById.computeIfAbsent(node.getId(), _ -> new LongArrayList(1)).add(neighbor.getId());
    }

    private int computeDistance(long startId) {
        LongSet visited = new LongOpenHashSet(new long[] {startId});
        long[] frontier = {startId};
        for (int hops = 0; hops <= MAX_HOPS; hops++) {
            if (LongStream.of(frontier).anyMatch(bannedIds::contains)) {
                return hops;
            }
            frontier = LongStream.of(frontier)
                    .filter(id -> id == startId || neighborsById.get(id).size() <= MAX_DEGREE)
                    .flatMap(id -> neighborsById.get(id).longStream())
                    .filter(visited::add)
                    .toArray();
        }
        return NOT_FOUND;
    }
}
