package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;

/** A scripted HTTP server on loopback that records the requests other than the client's probes. */
final class StubServer implements AutoCloseable {
    static final String CONNECTED = "{\"connected\":true,\"version\":7,\"lagMillis\":0}";
    static final String VERSION = "{\"version\":7}";

    record ReceivedRequest(String method, String target, String body, String authorization) {}

    static {
        // The server writes the head and the body separately, which would wait for a delayed ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
    volatile HttpHandler handler;
    /** With an id, it names and checks its cluster like a server. */
    volatile String clusterId;

    /** Like a proxy, it answers without a cluster id if this returns a status other than 0 for the request's target. */
    volatile ToIntFunction<String> proxyStatus = target -> 0;

    private final HttpServer server;
    private final ExecutorService executor = Executors.newCachedThreadPool();

    StubServer(HttpHandler handler) throws IOException {
        this(HttpServer.create(), handler);
    }

    StubServer(HttpServer server, HttpHandler handler) throws IOException {
        this.server = server;
        this.handler = handler;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(executor);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    static HttpHandler respondWith(int status, String body) {
        return exchange -> {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
            exchange.close();
        };
    }

    static HttpHandler respondWithError(int status, String message) {
        return respondWith(status, "{\"error\":{\"code\":\"X\",\"message\":\"" + message + "\"}}");
    }

    /** Behaves like a paused process: the connection stays open and nothing is sent. */
    static HttpHandler neverRespond() {
        return exchange -> {};
    }

    /** Uses each handler for one request, and the last one for all further requests. */
    static HttpHandler respondInOrder(HttpHandler... handlers) {
        AtomicInteger index = new AtomicInteger();
        return exchange -> handlers[Math.min(index.getAndIncrement(), handlers.length - 1)].handle(exchange);
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("nanoseconds past the deadline")
                    .isNegative();
            Thread.sleep(5);
        }
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + getPort());
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String target = exchange.getRequestURI().toString().replaceFirst("[?&]timeoutMillis=\\d+$", "");
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        int status = proxyStatus.applyAsInt(target);
        if (status != 0) {
            respondWith(status, "proxy error").handle(exchange);
            return;
        }
        String ownId = clusterId;
        if (ownId != null) {
            exchange.getResponseHeaders().add(ClusterBinding.HEADER, ownId);
            String requiredId = exchange.getRequestHeaders().getFirst(ClusterBinding.HEADER);
            if (requiredId != null && !requiredId.equals(ownId)) {
                respondWithError(421, "another cluster").handle(exchange);
                return;
            }
        }
        if (target.equals("/health/live")) {
            respondWith(200, "{}").handle(exchange);
            return;
        }
        if (target.equals("/v1/component")) {
            respondWithError(400, "node is required").handle(exchange);
            return;
        }
        if (!target.contains("node=probe:")) {
            requests.add(new ReceivedRequest(
                    exchange.getRequestMethod(),
                    target,
                    body,
                    exchange.getRequestHeaders().getFirst("Authorization")));
        }
        handler.handle(exchange);
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }
}
