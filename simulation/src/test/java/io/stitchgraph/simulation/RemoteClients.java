package io.stitchgraph.simulation;

import io.stitchgraph.client.ClientEstimates;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.testkit.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients on the machines of a {@link LoadedNetwork}, which receive routings, choose servers and hedge as the Java client does. */
final class RemoteClients {
    private static final int CALL_BYTES = 200;

    /** The size of a routing is about this times the number of servers. */
    private static final int ROUTING_BYTES_PER_SERVER = 48;

    private static final int CALLS_PER_TOKEN = 20;
    private static final int MAX_TOKEN_COUNT = 256;
    private static final long PROBE_DELAY_NANOS = 10_000_000;

    private static final long TICK_NANOS = 20_000_000;

    private final class Client {
        final int id;
        final @Nullable Routing[] routings = new Routing[serverCount];
        final long[] lastAnswerNanos = new long[serverCount];
        final BitSet silentIds = new BitSet();
        final ClientEstimates estimates = new ClientEstimates(serverCount);
        final List<Long> writeNanos = new ArrayList<>();
        final List<Long> readNanos = new ArrayList<>();
        int sourceId;
        int balance = CALLS_PER_TOKEN * MAX_TOKEN_COUNT;

        Client(int id) {
            this.id = id;
            sourceId = random.nextInt(serverCount);
        }

        void runTick() {
            estimates.markSlowServers(
                    cluster.getServerIds().stream()
                            .filter(serverId -> !isAvoided(serverId))
                            .toList(),
                    TICK_NANOS);
            if (silentIds.get(sourceId) || isAvoided(sourceId)) {
                sourceId = drawServer(cluster.getServerIds(), -1).orElse(sourceId);
            }
            scheduler.schedule(TICK_NANOS, this::runTick);
        }

        private boolean isUsable(int serverId) {
            return !silentIds.get(serverId) && !isAvoided(serverId) && !estimates.isSlow(serverId);
        }

        private boolean isAvoided(int serverId) {
            return isAvoidedBy(serverId, serverId) || isAvoidedBy(sourceId, serverId);
        }

        private boolean isAvoidedBy(int senderId, int serverId) {
            Routing routing = routings[senderId];
            return routing != null && routing.avoidedIds().contains(serverId);
        }

        int selectServer(int shardId, boolean isWrite, int excludedId) {
            Routing routing = routings[sourceId];
            if (routing == null) {
                return random.nextInt(serverCount);
            }
            Routing.Shard shard = routing.shards().get(shardId);
            return drawServer(isWrite ? List.of(shard.leaderId()) : List.of(), excludedId)
                    .or(() -> drawServer(shard.replicaIds(), excludedId))
                    .or(() -> drawServer(cluster.getServerIds(), excludedId))
                    .orElse(shard.leaderId());
        }

        private Optional<Integer> drawServer(List<Integer> serverIds, int excludedId) {
            List<Integer> usableIds = serverIds.stream()
                    .filter(serverId -> serverId != excludedId && isUsable(serverId))
                    .toList();
            return usableIds.isEmpty() ? Optional.empty() : Optional.of(Draws.drawElement(random, usableIds));
        }

        /** A silent server gets no calls until it has answered one, or a probe. */
        void recordSilence(int serverId, long sinceNanos) {
            if (lastAnswerNanos[serverId] <= sinceNanos && !silentIds.get(serverId)) {
                silentIds.set(serverId);
                scheduler.schedule(
                        PROBE_DELAY_NANOS,
                        () -> network.transmitFrame(
                                id,
                                serverId,
                                CALL_BYTES,
                                () -> network.transmitFrame(
                                        serverId, id, CALL_BYTES, () -> silentIds.clear(serverId))));
            }
        }
    }

    private final class Call<T> {
        final Client client = Draws.drawElement(random, clients);
        final long startNanos = scheduler.getNanoTime();
        final int shardId;
        final boolean isWrite;
        final int firstId;
        final LongConsumer onLatency;
        final BiConsumer<GraphService, Callback<T>> operation;
        boolean isDone;

        Call(int shardId, boolean isWrite, LongConsumer onLatency, BiConsumer<GraphService, Callback<T>> operation) {
            this.shardId = shardId;
            this.isWrite = isWrite;
            this.onLatency = onLatency;
            this.operation = operation;
            firstId = client.selectServer(shardId, isWrite, -1);
        }

        void start() {
            addCount("calls");
            client.balance = Math.min(client.balance + 1, CALLS_PER_TOKEN * MAX_TOKEN_COUNT);
            sendAttempt(firstId);
            scheduler.schedule(client.estimates.getHedgeNanos(isWrite), this::hedge);
        }

        private void hedge() {
            if (isDone) {
                return;
            }
            client.recordSilence(firstId, startNanos);
            if (client.balance < CALLS_PER_TOKEN) {
                addCount("hedges without a token");
                return;
            }
            client.balance -= CALLS_PER_TOKEN;
            addCount("hedges");
            sendAttempt(client.selectServer(shardId, isWrite, firstId));
        }

        private void sendAttempt(int serverId) {
            GraphCluster.Incarnation gateway = cluster.getIncarnation(serverId);
            Callback<T> callback = Callback.create(
                    _ -> network.transmitFrame(serverId, client.id, CALL_BYTES, () -> handleAnswer(serverId)),
                    (code, _) -> addCount(code.name()));
            network.transmitFrame(
                    client.id,
                    serverId,
                    CALL_BYTES,
                    () -> gateway.getLoop().execute(() -> operation.accept(gateway.getService(), callback)));
        }

        private void handleAnswer(int serverId) {
            long nowNanos = scheduler.getNanoTime();
            client.lastAnswerNanos[serverId] = nowNanos;
            client.silentIds.clear(serverId);
            if (!isDone) {
                isDone = true;
                client.estimates.recordLatency(firstId, isWrite, nowNanos - startNanos);
                (isWrite ? client.writeNanos : client.readNanos).add(nowNanos - startNanos);
                onLatency.accept(nowNanos - startNanos);
                if (serverId != firstId) {
                    addCount("hedges that won");
                }
            }
        }
    }

    private final GraphCluster cluster;
    private final Scheduler scheduler;
    private final LoadedNetwork network;
    private final SplittableRandom random;
    private final int serverCount;
    private final List<Client> clients;
    private final Map<String, Integer> counts = new TreeMap<>();

    RemoteClients(GraphCluster cluster, LoadedNetwork network, SplittableRandom random) {
        this.cluster = cluster;
        this.network = network;
        this.random = random;
        scheduler = cluster.getScheduler();
        serverCount = cluster.getServerIds().size();
        clients = IntStream.range(serverCount, network.getMachineCount())
                .mapToObj(Client::new)
                .toList();
        clients.forEach(Client::runTick);
        for (int serverId : cluster.getServerIds()) {
            GraphCluster.Incarnation server = cluster.getIncarnation(serverId);
            server.getLoop().execute(() -> server.getService().watchRouting(this::sendRouting));
        }
    }

    <T> void sendCall(
            String key, boolean isWrite, LongConsumer onLatency, BiConsumer<GraphService, Callback<T>> operation) {
        new Call<>(cluster.getShardId(key), isWrite, onLatency, operation).start();
    }

    /** Starts the measurement. */
    void resetCounts() {
        counts.clear();
        for (Client client : clients) {
            client.writeNanos.clear();
            client.readNanos.clear();
        }
        network.startEchoes();
    }

    String formatCounts() {
        return "the median client's p99: write %.1f, read %.1f ms; %s"
                .formatted(
                        computeMedianTail(client -> client.writeNanos),
                        computeMedianTail(client -> client.readNanos),
                        counts);
    }

    /** Returns the median of the clients' p99s in milliseconds, which a client's own slow machine does not affect. */
    private double computeMedianTail(Function<Client, List<Long>> getLatencies) {
        long[] tailNanos = clients.stream()
                .map(getLatencies)
                .mapToLong(nanos -> nanos.stream()
                        .sorted()
                        .skip(nanos.size() * 99L / 100)
                        .findFirst()
                        .orElse(0L))
                .sorted()
                .toArray();
        return tailNanos[tailNanos.length / 2] / 1e6;
    }

    private void addCount(String name) {
        counts.merge(name, 1, Integer::sum);
    }

    private void sendRouting(Routing routing) {
        for (Client client : clients) {
            addCount("routings");
            network.transmitFrame(
                    routing.serverId(),
                    client.id,
                    ROUTING_BYTES_PER_SERVER * serverCount,
                    () -> client.routings[routing.serverId()] = routing);
        }
    }
}
