package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.protocol.api.ChangePage;
import java.io.IOException;

/** Writes a page of the change feed. */
final class ChangeJson {
    private ChangeJson() {}

    static void writePageFields(JsonGenerator json, ChangePage page) throws IOException {
        json.writeArrayFieldStart("events");
        for (ChangeEvent event : page.events()) {
            json.writeStartObject();
            json.writeStringField("kind", event.getKindName());
            json.writeNumberField("version", event.version());
            if (event instanceof ChangeEvent.Flagged flagged) {
                json.writeStringField("previousComponentId", page.componentIds().apply(flagged.previousLabel()));
                json.writeNumberField("previousSize", flagged.previousSize());
                json.writeStringField("componentId", page.componentIds().apply(flagged.label()));
            } else if (event instanceof ChangeEvent.Ban ban) {
                GraphJson.writeTextField(json, "node", ban.key());
                json.writeBooleanField("banned", ban.banned());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeNumberField("resolvedVersion", page.resolvedVersion());
        json.writeNumberField("latestVersion", page.latestVersion());
        json.writeStringField("nextCursor", page.nextCursor());
    }
}
