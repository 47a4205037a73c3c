package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.core.Edge;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.endpoint.ClusterIdentity;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.WriteEdges;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the CPU time and the allocation of the HTTP layer for each request, over a service that does no work. The
 * client keeps one request in flight on each connection. journal/http-hot-path.md has the command and the results.
 *
 * <p>Arguments: the port, the connection count, and then scenarios: check, edges-N, members-N or stream-N. The last is
 * edges-N on one stream, with as many calls in flight as the others have connections.
 */
final class HttpBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long WARMUP_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RUN_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int RUN_COUNT = 3;

    private interface Load {
        /** Returns the number of requests. */
        long sendRequests(long durationNanos) throws Exception;
    }

    private HttpBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]));
        var group = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("http-loop", true), EpollIoHandler.newFactory());
        var options = new HttpServer.Options(
                address,
                group,
                EpollServerSocketChannel.class,
                new AccessState(),
                HttpServer.DEFAULT_PLACEHOLDER_IDS,
                Path.of("."),
                new ClusterIdentity("test", 2));
        try (HttpServer server =
                HttpServer.start(options, new NettyProtocolLoop(group.next()), new ConstantService(), Map.of())) {
            List<SocketChannel> connections = new ArrayList<>();
            while (connections.size() < Integer.parseInt(arguments[1])) {
                connections.add(SocketChannel.open(server.getAddress()));
            }
            for (String scenario : List.of(arguments).subList(2, arguments.length)) {
                if (scenario.startsWith("stream-")) {
                    runStreamScenario(scenario, server.getAddress(), connections.size());
                } else {
                    byte[] bytes = formatRequest(scenario).getBytes(ISO_8859_1);
                    ByteBuffer request = ByteBuffer.allocateDirect(bytes.length).put(bytes);
                    runScenario(scenario, nanos -> sendRequests(connections, request, nanos));
                }
            }
        }
    }

    private static void runStreamScenario(String scenario, InetSocketAddress address, int callCount) throws Exception {
        var write = WriteEdges.newBuilder().addCheck(ByteString.copyFromUtf8(createKey(0)));
        for (int index = 0; index < Integer.parseInt(scenario.substring("stream-".length())); index++) {
            write.addEdges(io.stitchgraph.schema.Edge.newBuilder()
                    .setSource(ByteString.copyFromUtf8(createKey(index)))
                    .setTarget(ByteString.copyFromUtf8(createKey(~index)))
                    .setType(ByteString.copyFromUtf8("paid_with")));
        }
        byte[] request =
                Request.newBuilder().setId(1).setWriteEdges(write).build().toByteArray();
        try (var client = new GrpcClient(NettyChannelBuilder.forAddress(address).usePlaintext(), null)) {
            client.readResponse();
            runScenario(scenario, nanos -> {
                long requestCount = 0;
                for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < nanos; ) {
                    client.call.request(callCount);
                    for (int index = 0; index < callCount; index++) {
                        client.call.sendMessage(request);
                    }
                    for (int index = 0; index < callCount; index++, requestCount++) {
                        if (!client.takeResponse().hasEdgesWritten()) {
                            throw new IOException("a call was refused");
                        }
                    }
                }
                return requestCount;
            });
        }
    }

    private static void runScenario(String scenario, Load load) throws Exception {
        load.sendRequests(WARMUP_NANOS);
        long[] threadIds = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("http-"))
                .mapToLong(Thread::threadId)
                .toArray();
        System.out.printf("%-15s", scenario);
        for (int run = 0; run < RUN_COUNT; run++) {
            long startNanos = sum(THREADS.getThreadCpuTime(threadIds));
            long startBytes = sum(THREADS.getThreadAllocatedBytes(threadIds));
            long requestCount = load.sendRequests(RUN_NANOS);
            System.out.printf(
                    " | %9.2f us %8d B",
                    (sum(THREADS.getThreadCpuTime(threadIds)) - startNanos) / 1e3 / requestCount,
                    (sum(THREADS.getThreadAllocatedBytes(threadIds)) - startBytes) / requestCount);
        }
        System.out.println();
    }

    private static long sendRequests(List<SocketChannel> connections, ByteBuffer request, long durationNanos)
            throws IOException {
        ByteBuffer response = ByteBuffer.allocateDirect(8 << 20);
        long requestCount = 0;
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < durationNanos; ) {
            for (SocketChannel connection : connections) {
                connection.write(request.clear());
            }
            for (SocketChannel connection : connections) {
                readResponse(connection, response.clear());
                requestCount++;
            }
        }
        return requestCount;
    }

    /** No response of these scenarios has "}" before its end, except the check's, which arrives in one read. */
    private static void readResponse(SocketChannel connection, ByteBuffer response) throws IOException {
        do {
            if (connection.read(response) < 0) {
                throw new IOException("the server closed the connection");
            }
        } while (response.get(response.position() - 1) != '}');
        if (response.get("HTTP/1.1 ".length()) != '2') {
            throw new IOException("unexpected response: " + UTF_8.decode(response.flip()));
        }
    }

    private static String formatRequest(String scenario) {
        if (scenario.equals("check")) {
            return RawClient.formatHead("GET", "/v1/component?node=" + URLEncoder.encode(createKey(0), UTF_8));
        }
        int count = Integer.parseInt(scenario.substring(scenario.indexOf('-') + 1));
        if (scenario.startsWith("members")) {
            return RawClient.formatHead("GET", "/v1/members?node=a&limit=" + count);
        }
        String edges = IntStream.range(0, count)
                .mapToObj(index -> "{'source':'%s','target':'%s','type':'paid_with'}"
                        .formatted(createKey(index), createKey(~index)))
                .collect(Collectors.joining(","));
        return RawClient.formatPost("/v1/edges", "{'edges':[" + edges + "],'check':['" + createKey(0) + "']}");
    }

    /** Returns a 24-byte key. */
    private static String createKey(int index) {
        return "account:%016x".formatted(index * 0x9E3779B97F4A7C15L);
    }

    private static long sum(long[] values) {
        return Arrays.stream(values).sum();
    }

    private static final class ConstantService extends FakeGraphService {
        private static final ReadStamp STAMP = new ReadStamp(123_456_789, 0);

        private final List<byte[]> members = IntStream.range(0, 100_000)
                .mapToObj(index -> createKey(index).getBytes(UTF_8))
                .toList();

        @Override
        public void writeEdges(
                List<Edge> edges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback) {
            readComponents(checkKeys, ReadMode.FRESH, timeoutMillis, callback);
        }

        @Override
        public void readComponents(
                List<byte[]> keys, ReadMode mode, long timeoutMillis, Callback<Components> callback) {
            callback.handleSuccess(
                    new Components(List.of(new Components.NodeState(keys.getFirst(), false, "c12345", 12, 1)), STAMP));
        }

        @Override
        public void listMembers(ListingStart start, int limit, long timeoutMillis, Callback<Page<byte[]>> callback) {
            callback.handleSuccess(new Page<>("c12345", limit, members.subList(0, limit), null, STAMP));
        }
    }
}
