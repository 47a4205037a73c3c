package io.stitchgraph.http.endpoint;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.http.transport.ResponseWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Serves the console's files and both protocols' schemas. They hold no data, so they need no token. Thread-safe. */
public final class StaticEndpoints {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'";

    /** Relative, so that the redirect keeps the path prefix of a proxy. */
    private static final String RELATIVE_CONSOLE_PATH = "console/";

    private static final String RESOURCE_DIRECTORY = "/io/stitchgraph/http/";
    private static final String CONSOLE_DIRECTORY = RESOURCE_DIRECTORY + "console/";
    private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]+\\.(html|css|js|svg)");
    private static final Map<String, String> RESOURCE_ALIASES = Map.of(
            "", CONSOLE_DIRECTORY + "index.html", "d3.js", "/META-INF/resources/webjars/d3/7.9.0/dist/d3.min.js");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "proto", "text/plain; charset=utf-8",
            "yaml", "application/yaml");

    /** Holds only resources that exist, so its size is bounded. */
    private final Map<String, byte[]> cachedResources = new ConcurrentHashMap<>();

    void getOpenApi(Exchange exchange) {
        sendResource(RESOURCE_DIRECTORY + "openapi.yaml", Route.OPENAPI.path, exchange);
    }

    void getSchema(Exchange exchange) {
        sendResource("/stitchgraph.proto", Route.SCHEMA.path, exchange);
    }

    void getConsoleFile(Query query, Exchange exchange) {
        String path = query.getPath();
        if (!path.startsWith(Route.CONSOLE.path)) {
            redirectToConsole(query.getRawQueryString(), exchange);
            return;
        }
        String fileName = path.substring(Route.CONSOLE.path.length());
        if (!fileName.isEmpty() && !FILE_NAME.matcher(fileName).matches()) {
            throw ApiException.createNotFound(path);
        }
        sendResource(RESOURCE_ALIASES.getOrDefault(fileName, CONSOLE_DIRECTORY + fileName), path, exchange);
    }

    private static void redirectToConsole(String queryString, Exchange exchange) {
        boolean isKept = !queryString.isEmpty()
                && queryString.chars().allMatch(character -> character > ' ' && character <= '~');
        HttpHeaders headers = ResponseWriter.createHeaders(HttpHeaderValues.TEXT_PLAIN)
                .add(HttpHeaderNames.LOCATION, RELATIVE_CONSOLE_PATH + (isKept ? "?" + queryString : ""));
        exchange.respond(HttpResponseStatus.FOUND, headers, Unpooled.EMPTY_BUFFER);
    }

    private void sendResource(String resourceName, String path, Exchange exchange) {
        HttpHeaders headers = ResponseWriter.createHeaders(
                        requireNonNull(CONTENT_TYPES.get(resourceName.substring(resourceName.lastIndexOf('.') + 1))))
                .add(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .add("x-content-type-options", "nosniff")
                .add("referrer-policy", "same-origin");
        exchange.compute(
                !cachedResources.containsKey(resourceName),
                () -> cachedResources.computeIfAbsent(resourceName, _ -> readResource(resourceName, path)),
                content -> exchange.respond(
                        HttpResponseStatus.OK,
                        headers,
                        Unpooled.wrappedBuffer(content).asReadOnly()));
    }

    private static byte[] readResource(String resourceName, String path) {
        try (InputStream input = StaticEndpoints.class.getResourceAsStream(resourceName)) {
            if (input == null) {
                throw ApiException.createNotFound(path);
            }
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
