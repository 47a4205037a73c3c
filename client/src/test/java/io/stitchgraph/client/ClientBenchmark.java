package io.stitchgraph.client;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Measures the client alone, against a stub in another process that answers every request at once. The arguments are a
 * mode and a loopback port. Modes: "stub" runs the stub; "reads" and "jdk-reads" keep 64 reads in flight with this
 * client or with java.net.http; "mixed" sends 40,000 reads/s and 300,000 edges/s open-loop.
 */
final class ClientBenchmark {
    private static final int ROUND_COUNT = 3;
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int CONCURRENCY = 64;
    private static final int READS_PER_SECOND = 40_000;
    private static final int EDGES_PER_TWO_READS = 15;

    private ClientBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        int port = Integer.parseInt(arguments[1]);
        if (arguments[0].equals("stub")) {
            startStub(port);
            return;
        }
        String url = "http://127.0.0.1:" + port;
        HttpClient jdkClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(Runnable::run)
                .build();
        HttpRequest jdkRequest = HttpRequest.newBuilder(URI.create(url + "/v1/connected?a=card:1&b=card:2"))
                .build();
        try (StitchgraphClient client =
                new StitchgraphClient(new ClientOptions(List.of(URI.create(url))).setHttpOnly(true))) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                switch (arguments[0]) {
                    case "reads" ->
                        measureClosedLoop(() -> client.async().readConnected("card:1", "card:2", ReadMode.FRESH));
                    case "jdk-reads" ->
                        measureClosedLoop(
                                () -> jdkClient.sendAsync(jdkRequest, HttpResponse.BodyHandlers.ofByteArray()));
                    case "mixed" -> measureMixedLoad(client);
                    default -> throw new IllegalArgumentException("unknown mode=" + arguments[0]);
                }
            }
        }
    }

    private static void measureClosedLoop(Supplier<CompletableFuture<?>> reader) throws InterruptedException {
        Semaphore permits = new Semaphore(CONCURRENCY);
        AtomicLong successCount = new AtomicLong();
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < ROUND_NANOS) {
            permits.acquire();
            reader.get().whenComplete((result, error) -> {
                successCount.addAndGet(error == null ? 1 : 0);
                permits.release();
            });
        }
        permits.acquire(CONCURRENCY);
        System.out.printf(
                "%.0f reads/s, %.1f us of CPU a read%n",
                successCount.get() * 1e9 / (System.nanoTime() - startNanos),
                (getCpuNanos() - startCpuNanos) / 1e3 / successCount.get());
    }

    private static void measureMixedLoad(StitchgraphClient client) throws InterruptedException {
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / READS_PER_SECOND;
        long[] latencies = new long[(int) (ROUND_NANOS / intervalNanos)];
        CountDownLatch unfinishedReads = new CountDownLatch(latencies.length);
        EdgeWriter writer = client.createEdgeWriter();
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        for (int index = 0; index < latencies.length; index++) {
            int readIndex = index;
            long scheduledNanos = startNanos + index * intervalNanos;
            while (scheduledNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            client.async()
                    .readConnected("card:" + index, "account:1", ReadMode.FRESH)
                    .whenComplete((result, error) -> {
                        latencies[readIndex] = error == null ? System.nanoTime() - scheduledNanos : Long.MAX_VALUE;
                        unfinishedReads.countDown();
                    });
            for (int edgeIndex = 0; index % 2 == 0 && edgeIndex < EDGES_PER_TWO_READS; edgeIndex++) {
                writer.write(new Edge(
                        "account:" + (1_000_000_000 + index), "card:" + (1_000_000_000 + edgeIndex), "paid_with"));
            }
        }
        writer.close();
        unfinishedReads.await();
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        Arrays.sort(latencies);
        System.out.printf(
                "%.0f edges/s, %.0f reads/s, %.2f cores, read p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms%n",
                writer.getAcknowledgedCount() * 1e9 / elapsedNanos,
                latencies.length * 1e9 / elapsedNanos,
                (getCpuNanos() - startCpuNanos) / elapsedNanos,
                latencies[latencies.length / 2] / 1e6,
                latencies[latencies.length / 100 * 99] / 1e6,
                latencies[latencies.length / 1000 * 999] / 1e6);
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static void startStub(int port) throws InterruptedException {
        byte[] body = StubServer.CONNECTED.getBytes(StandardCharsets.UTF_8);
        new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(3, NioIoHandler.newFactory()))
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new HttpServerCodec(), new SimpleChannelInboundHandler<Object>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, Object message) {
                                if (message instanceof LastHttpContent) {
                                    FullHttpResponse response = new DefaultFullHttpResponse(
                                            HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
                                    HttpUtil.setContentLength(response, body.length);
                                    context.writeAndFlush(response);
                                }
                            }
                        });
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .sync();
    }
}
