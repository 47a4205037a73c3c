package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.schema.Response;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request once, and appends it to the history with its response. Half of the calls that both protocols offer
 * use the streaming protocol. It follows the cluster's membership through
 * the status responses that it receives. Thread-safe.
 */
final class RecordingClient implements AutoCloseable {
    private static final long RESPONSE_MARGIN_MILLIS = 2000;
    /** Each has one selector thread. A queue in front of it would widen the recorded intervals. */
    private static final int HTTP_CLIENT_COUNT = 8;

    private static final long EXPORT_TIMEOUT_MILLIS = 120_000;

    private record Answer(int status, boolean hasRetryAfter, String text) {}

    private interface PendingAnswer {
        Answer awaitAnswer() throws ExecutionException, TimeoutException, InterruptedException;
    }

    private final HistoryFile history;
    private final List<HttpClient> httpClients;
    private final @Nullable String token;
    private final boolean isBesideBench;
    private final Map<Integer, URI> serverUrls = new ConcurrentHashMap<>();
    private final ChannelCredentials tlsCredentials;
    private final Map<Integer, ServerStream> streams = new ConcurrentHashMap<>();
    private volatile Placement placement;
    private volatile List<Integer> serverIds = List.of();

    /** Reads the membership from url, which must be a server of an empty cluster. */
    RecordingClient(HistoryFile history, URI url, @Nullable Path caFile, @Nullable String token, boolean isBesideBench)
            throws IOException, GeneralSecurityException, InterruptedException {
        this.history = history;
        this.token = token;
        this.isBesideBench = isBesideBench;
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(2));
        if (caFile != null) {
            builder.sslContext(createSslContext(caFile));
        }
        tlsCredentials = caFile == null
                ? TlsChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .trustManager(caFile.toFile())
                        .build();
        httpClients = Stream.generate(builder::build).limit(HTTP_CLIENT_COUNT).toList();
        var response = httpClients
                .getFirst()
                .send(buildRequest(url, Request.createGet(Request.STATUS)), BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(url + " answered " + response.statusCode() + ": " + response.body());
        }
        JsonNode status = Json.parseTree(response.body());
        if (status.required("version").asLong()
                > status.required("oldestVersion").asLong()) {
            throw new IOException("the cluster must be empty, but it has version=" + status.get("version"));
        }
        placement = Placement.parseStatus(status);
        adoptMembership(status);
    }

    boolean isBesideBench() {
        return isBesideBench;
    }

    List<Integer> getServerIds() {
        return serverIds;
    }

    /** Returns the placement with the highest epoch that a status has shown. */
    Placement getPlacement() {
        return placement;
    }

    int getShardCount() {
        return placement.replicas().size() - 1;
    }

    int chooseServerId(RandomGenerator random) {
        List<Integer> candidateIds = serverIds;
        return candidateIds.get(random.nextInt(candidateIds.size()));
    }

    /** Returns a missing node if the server does not answer. */
    JsonNode fetchStatus(int serverId) throws InterruptedException {
        Exchange exchange =
                sendRequest(serverId, Request.createGet(Request.STATUS).withParameter("timeoutMillis", 1000));
        if (!exchange.succeeded()) {
            return MissingNode.getInstance();
        }
        JsonNode status = exchange.parseResponse();
        updateMembership(status);
        return status;
    }

    Exchange sendRequest(int serverId, Request request) throws InterruptedException {
        URI url = Objects.requireNonNull(serverUrls.get(serverId));
        // The gaps in service stay comparable if one protocol measures them.
        if (request.purpose() == Request.Purpose.GAP_PROBE
                || !StreamTranslation.isTranslatable(request)
                || ThreadLocalRandom.current().nextBoolean()) {
            return sendHttpRequest(serverId, url, request);
        }
        checkTokenTransport(url);
        ServerStream stream = streams.compute(
                serverId,
                (_, previous) -> previous != null && previous.isOpen()
                        ? previous
                        : new ServerStream(
                                url,
                                tlsCredentials,
                                token,
                                description -> history.appendEvent(new Event.Stall(description))));
        long startMicros = history.getTimeMicros();
        Future<Response> future = stream.sendRequest(request);
        return recordExchange(serverId, request, startMicros, true, () -> {
            try {
                Response response =
                        future.get(request.parseTimeoutMillis() + RESPONSE_MARGIN_MILLIS, TimeUnit.MILLISECONDS);
                // The streaming protocol has no Retry-After.
                return new Answer(
                        StreamTranslation.translateStatus(response),
                        true,
                        StreamTranslation.translateBody(request, response));
            } catch (TimeoutException e) {
                stream.close();
                throw e;
            }
        });
    }

    private Exchange sendHttpRequest(int serverId, URI url, Request request) throws InterruptedException {
        HttpRequest httpRequest = buildRequest(url, request);
        boolean isExport = request.path().equals(Request.EXPORT);
        var bodyHandler = isExport && isBesideBench ? BenchExportFilter.createBodyHandler() : BodyHandlers.ofString();
        long timeoutMillis = isExport ? EXPORT_TIMEOUT_MILLIS : request.parseTimeoutMillis() + RESPONSE_MARGIN_MILLIS;
        long startMicros = history.getTimeMicros();
        var future = httpClients.get(serverId % HTTP_CLIENT_COUNT).sendAsync(httpRequest, bodyHandler);
        return recordExchange(serverId, request, startMicros, false, () -> {
            try {
                HttpResponse<String> response = future.get(timeoutMillis, TimeUnit.MILLISECONDS);
                return new Answer(
                        response.statusCode(),
                        response.headers().firstValue("Retry-After").isPresent(),
                        response.body());
            } finally {
                future.cancel(true);
            }
        });
    }

    private Exchange recordExchange(
            int serverId, Request request, long startMicros, boolean isStreamed, PendingAnswer pendingAnswer)
            throws InterruptedException {
        var answer = new Answer(0, false, "interrupted");
        Exchange exchange;
        try {
            answer = pendingAnswer.awaitAnswer();
        } catch (ExecutionException | TimeoutException e) {
            answer = new Answer(0, false, e.toString());
        } finally {
            // An interrupted write may still take effect, so it is recorded too.
            exchange = new Exchange(
                    request,
                    serverId,
                    startMicros,
                    history.getTimeMicros(),
                    answer.status(),
                    answer.hasRetryAfter(),
                    answer.text(),
                    isStreamed);
            history.appendEvent(exchange);
        }
        return exchange;
    }

    @Override
    public void close() {
        httpClients.forEach(HttpClient::shutdownNow);
        streams.values().forEach(ServerStream::close);
    }

    private synchronized void updateMembership(JsonNode status) {
        if (status.required("placementEpoch").asLong() > placement.epoch()) {
            adoptMembership(status);
        }
    }

    private void adoptMembership(JsonNode status) {
        var newServerIds = new ArrayList<Integer>();
        for (JsonNode server : status.required("servers")) {
            newServerIds.add(server.required("id").asInt());
            serverUrls.put(
                    newServerIds.getLast(), URI.create(server.required("url").asText()));
        }
        serverIds = List.copyOf(newServerIds);
        placement = Placement.parseStatus(status);
    }

    private HttpRequest buildRequest(URI url, Request request) {
        String query = request.query().entrySet().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), StandardCharsets.UTF_8))
                .collect(Collectors.joining("&"));
        var builder = HttpRequest.newBuilder(url.resolve(request.path() + (query.isEmpty() ? "" : "?" + query)));
        checkTokenTransport(url);
        if (token != null) {
            builder.header("Authorization", "Bearer " + token);
        }
        if (request.body() != null) {
            builder.header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(request.body()));
        }
        return builder.build();
    }

    private void checkTokenTransport(URI url) {
        if (token != null
                && !url.getScheme().equals("https")
                && !url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")) {
            throw new IllegalArgumentException(url + " would get the token in clear text; use https");
        }
    }

    private static SSLContext createSslContext(Path caFile) throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (var input = Files.newInputStream(caFile)) {
            for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
        }
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, factory.getTrustManagers(), null);
        return context;
    }
}
