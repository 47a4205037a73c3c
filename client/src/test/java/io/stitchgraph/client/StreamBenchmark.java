package io.stitchgraph.client;

import com.sun.management.OperatingSystemMXBean;
import io.stitchgraph.schema.Routing;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Measures the throughput and CPU time of the client's streams, against stub servers in another process. The arguments
 * are "stub" or "payments", the first loopback port and, for the stubs, their count.
 */
final class StreamBenchmark {
    private static final int ROUND_COUNT = 4;
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int CALLER_COUNT = 2;
    private static final int CALLS_PER_CALLER = 2_000;

    private StreamBenchmark() {}

    public static void main(String[] arguments) {
        int firstPort = Integer.parseInt(arguments[1]);
        if (arguments[0].equals("stub")) {
            startStubs(firstPort, Integer.parseInt(arguments[2]));
            return;
        }
        var options = new ClientOptions(List.of(URI.create("http://127.0.0.1:" + firstPort)));
        try (var client = new StitchgraphClient(options)) {
            client.warmUp();
            for (int round = 0; round < ROUND_COUNT; round++) {
                runRound(client.async());
            }
        }
    }

    private static void startStubs(int firstPort, int serverCount) {
        List<StubStreamServer> servers = IntStream.range(0, serverCount)
                .mapToObj(id -> new StubStreamServer(id, firstPort + id, null))
                .toList();
        Routing.Builder routing = Routing.newBuilder().setClusterId("benchmark");
        for (StubStreamServer server : servers) {
            routing.addServersBuilder().setId(server.id).setUrl(server.getUrl().toString());
            routing.addShardsBuilder().setLeader(server.id).addReplicas(server.id);
            server.handler = request -> {
                server.requests.clear();
                return server.createAnswer(request);
            };
        }
        servers.forEach(server -> server.publishRouting(routing));
    }

    private static void runRound(AsyncStitchgraphClient client) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        AtomicLong failureCount = new AtomicLong();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        long callCount = IntStream.range(0, CALLER_COUNT)
                .parallel()
                .mapToLong(index -> sendPayments(client, startNanos, failureCount))
                .sum();
        System.out.printf(
                "%.0f calls/s, %.1f us of CPU a call, %d failures%n",
                callCount * 1e9 / (System.nanoTime() - startNanos),
                (system.getProcessCpuTime() - startCpuNanos) / 1e3 / callCount,
                failureCount.get());
    }

    private static long sendPayments(AsyncStitchgraphClient client, long startNanos, AtomicLong failureCount) {
        Semaphore permits = new Semaphore(CALLS_PER_CALLER);
        long callCount = 0;
        for (; System.nanoTime() - startNanos < ROUND_NANOS; callCount++) {
            permits.acquireUninterruptibly();
            String account = "account:" + callCount;
            String card = "card:" + callCount;
            client.writeEdges(List.of(new Edge(account, card), new Edge(account, "device:1")), List.of(card))
                    .whenComplete((result, error) -> {
                        if (error != null) {
                            failureCount.incrementAndGet();
                        }
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(CALLS_PER_CALLER);
        return callCount;
    }
}
