package io.stitchgraph.http.endpoint;

import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.OperationService;
import java.io.IOException;
import java.util.Map;

/** The calls with which a source knows how far its standbys have read. Each method runs on the exchange's HTTP thread. */
record StandbyEndpoints(OperationService service) {
    private record Standby(String clusterId, long version) {}

    void listStandbys(Query query, Exchange exchange) {
        submitStandby(query, exchange, new Standby("", 0));
    }

    void recordStandby(Query query, Exchange exchange) {
        exchange.parseBody(StandbyEndpoints::parseStandby, standby -> submitStandby(query, exchange, standby));
    }

    private void submitStandby(Query query, Exchange exchange, Standby standby) {
        exchange.<Map<String, Long>>callService(
                callback -> service.recordStandby(
                        standby.clusterId(), standby.version(), query.getTimeoutMillis(), callback),
                versions -> exchange.respondWithFields(1 + versions.size(), json -> {
                    json.writeArrayFieldStart("standbys");
                    for (Map.Entry<String, Long> entry : versions.entrySet()) {
                        json.writeStartObject();
                        json.writeStringField("clusterId", entry.getKey());
                        json.writeNumberField("version", entry.getValue());
                        json.writeEndObject();
                    }
                    json.writeEndArray();
                }));
    }

    private static Standby parseStandby(JsonReader reader) throws IOException {
        String clusterId = null;
        Long version = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "clusterId" -> clusterId = RestoreEndpoints.readClusterId(reader.requireFirst(clusterId));
                case "version" -> version = reader.requireFirst(version).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Standby(
                reader.requireField("clusterId", clusterId),
                Query.checkRange("version", reader.requireField("version", version), 0, Query.MAX_VERSION));
    }
}
