package io.stitchgraph.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.stitchgraph.http.admission.AccessSettings;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.request.Addresses;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.http.transport.ResponseWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Status, health, metrics and administration. Stateless; each method runs on the exchange's HTTP thread. */
public final class OperatorEndpoints {
    private static final String PROMETHEUS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    private static final int MAX_TEXT_BYTES = 512;

    private final GraphService service;
    private final AccessState access;
    private final Function<ServerStatus, String> metricsFormatter;
    private final Supplier<AccessSettings> accessSettings;

    public OperatorEndpoints(
            GraphService service,
            AccessState access,
            Supplier<AccessSettings> accessSettings,
            Function<ServerStatus, String> metricsFormatter) {
        this.service = service;
        this.access = access;
        this.accessSettings = accessSettings;
        this.metricsFormatter = metricsFormatter;
    }

    void getStatus(Exchange exchange) {
        fetchStatus(
                exchange,
                status -> exchange.respondWithFields(
                        status.shards().size() + status.servers().size(),
                        json -> StatusJson.writeFields(json, status)));
    }

    /** The answer passes through the protocol loop, so a blocked loop fails the probe by timeout. */
    void checkLiveness(Exchange exchange) {
        exchange.<Boolean>callService(
                callback -> callback.handleSuccess(true),
                isLive -> exchange.respondWithFields(1, json -> json.writeBooleanField("live", isLive)));
    }

    void checkReadiness(Exchange exchange) {
        fetchStatus(exchange, status -> {
            if (!status.ready()) {
                throw new ApiException(ApiError.UNAVAILABLE, "this server is not ready; /v1/status gives the reason");
            }
            exchange.respondWithFields(1, json -> json.writeBooleanField("ready", true));
        });
    }

    void checkRestartability(Exchange exchange) {
        fetchStatus(exchange, status -> {
            if (status.restartBlocker() != null) {
                throw new ApiException(
                        ApiError.UNAVAILABLE,
                        "a restart of this server is not safe; restartBlocker in /v1/status gives the reason");
            }
            exchange.respondWithFields(1, json -> json.writeBooleanField("restartable", true));
        });
    }

    void scrapeMetrics(Exchange exchange) {
        exchange.getReservation().reserveScrape();
        fetchStatus(
                exchange,
                status -> exchange.compute(
                        true,
                        () -> metricsFormatter.apply(status).getBytes(UTF_8),
                        text -> exchange.respond(
                                HttpResponseStatus.OK,
                                ResponseWriter.createHeaders(PROMETHEUS_CONTENT_TYPE),
                                Unpooled.wrappedBuffer(text))));
    }

    void addServer(Query query, Exchange exchange) {
        exchange.parseBody(
                OperatorEndpoints::parseServer,
                server -> changePlacement(query, exchange, new PlacementChange.AddServer(server)));
    }

    void removeServer(Query query, Exchange exchange) {
        String idText = query.getPath().substring(Route.REMOVE_SERVER.path.length());
        int serverId = (int) Query.parseLong("the server id in the path", idText, 0, Integer.MAX_VALUE);
        changePlacement(query, exchange, new PlacementChange.RemoveServer(serverId));
    }

    void getAccessSettings(Exchange exchange) {
        AccessSettings settings = accessSettings.get();
        exchange.respondWithFields(settings.placeholderIds().size(), json -> {
            json.writeObjectFieldStart("tokenHashes");
            for (Map.Entry<Role, List<String>> role : settings.tokenHashes().entrySet()) {
                writeStrings(json, role.getKey().name(), role.getValue());
            }
            json.writeEndObject();
            writeStrings(json, "placeholderIds", settings.placeholderIds());
        });
    }

    private static void writeStrings(JsonGenerator json, String name, List<String> values) throws IOException {
        json.writeFieldName(name);
        json.writeArray(values.toArray(String[]::new), 0, values.size());
    }

    void bootstrapServer(Exchange exchange) {
        callForNumber(exchange, service::bootstrapServer, "foundedReplicaCount");
    }

    void finalizeUpgrade(Query query, Exchange exchange) {
        callForNumber(
                exchange, callback -> service.finalizeUpgrade(query.getTimeoutMillis(), callback), "clusterVersion");
    }

    void forceVerification(Exchange exchange) {
        callForNumber(
                exchange, callback -> callback.handleSuccess(service.forceVerification()), "verifiedReplicaCount");
    }

    /** The body is absent or an empty object. */
    private static void callForNumber(Exchange exchange, Consumer<Callback<Integer>> change, String fieldName) {
        Runnable call = () -> exchange.<Integer>callService(
                change, number -> exchange.respondWithFields(1, json -> json.writeNumberField(fieldName, number)));
        if (exchange.hasBody()) {
            exchange.parseBody(OperatorEndpoints::parseEmptyObject, _ -> call.run());
        } else {
            call.run();
        }
    }

    private void fetchStatus(Exchange exchange, Consumer<ServerStatus> handler) {
        String expiry = access.describeExpiredCertificate();
        exchange.<ServerStatus>callService(
                callback -> callback.handleSuccess(service.getStatus()),
                status -> handler.accept(expiry == null ? status : status.withFault(expiry)));
    }

    private void changePlacement(Query query, Exchange exchange, PlacementChange change) {
        exchange.<Long>callService(
                callback -> service.changePlacement(change, query.getTimeoutMillis(), callback),
                epoch -> exchange.respondWithFields(1, json -> json.writeNumberField("placementEpoch", epoch)));
    }

    private static boolean parseEmptyObject(JsonReader reader) throws IOException {
        reader.startObject();
        if (reader.nextField() != null) {
            throw reader.createUnknownFieldRefusal();
        }
        return true;
    }

    private static ServerAddress parseServer(JsonReader reader) throws IOException {
        Integer id = null;
        String peerAddress = null;
        String url = null;
        String machine = null;
        String zone = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "id" -> id = reader.requireFirst(id).readNonNegativeInt();
                case "peerAddress" ->
                    peerAddress = readAddress(reader.requireFirst(peerAddress), Addresses::parseAddress, "HOST:PORT");
                case "url" ->
                    url = readAddress(
                            reader.requireFirst(url), Addresses::checkBaseUrl, "http://HOST:PORT or https://HOST:PORT");
                case "machine" -> machine = readString(reader.requireFirst(machine));
                case "zone" -> zone = readString(reader.requireFirst(zone));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new ServerAddress(
                reader.requireField("id", id),
                reader.requireField("peerAddress", peerAddress),
                reader.requireField("url", url),
                reader.requireField("machine", machine),
                reader.requireField("zone", zone));
    }

    private static String readString(JsonReader reader) throws IOException {
        return new String(reader.readText(MAX_TEXT_BYTES), UTF_8);
    }

    private static String readAddress(JsonReader reader, Consumer<String> validator, String expectedForm)
            throws IOException {
        String text = readString(reader);
        try {
            validator.accept(text);
        } catch (IllegalArgumentException _) {
            throw reader.createRefusal("must have the form " + expectedForm + ", with a port from 1 to 65535");
        }
        return text;
    }
}
