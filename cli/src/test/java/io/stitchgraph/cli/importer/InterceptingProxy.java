package io.stitchgraph.cli.importer;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stitchgraph.http.request.RequestHead;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Forwards one request at a time to a server, so that a test can stop or delay a command before any request. */
final class InterceptingProxy implements AutoCloseable {
    private static final String REFUSAL = "{\"error\":{\"code\":\"%s\",\"message\":\"stopped\"}}";

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private volatile UnaryOperator<byte[]> responseFilter = UnaryOperator.identity();

    /** @param admitsPath returns false to refuse a request, for which the command sends no retry */
    InterceptingProxy(URI target, Predicate<String> admitsPath) throws IOException {
        this(target, admitsPath, 400, "INVALID_ARGUMENT");
    }

    InterceptingProxy(URI target, Predicate<String> admitsPath, int refusalStatus, String refusalCode)
            throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                if (admitsPath.test(exchange.getRequestURI().getPath())) {
                    forwardRequest(target, exchange);
                } else {
                    sendResponse(
                            exchange,
                            refusalStatus,
                            REFUSAL.replace("%s", refusalCode).getBytes(StandardCharsets.UTF_8));
                }
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        server.start();
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    void omitFromResponses(String regex) {
        responseFilter = body ->
                new String(body, StandardCharsets.UTF_8).replaceAll(regex, "").getBytes(StandardCharsets.UTF_8);
    }

    /** Waits for the request in progress. */
    @Override
    public void close() {
        server.stop(0);
        client.close();
    }

    private void forwardRequest(URI target, HttpExchange exchange) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(target.resolve(exchange.getRequestURI()))
                .header(
                        "Content-Type",
                        exchange.getRequestHeaders()
                                .getOrDefault("Content-Type", List.of("application/json"))
                                .getFirst())
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        for (String name : List.of(RequestHead.REQUIRED_VERSION.toString(), RequestHead.RESTORE_ID.toString())) {
            exchange.getRequestHeaders().getOrDefault(name, List.of()).forEach(value -> request.header(name, value));
        }
        HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        sendResponse(exchange, response.statusCode(), responseFilter.apply(response.body()));
    }

    private static void sendResponse(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
