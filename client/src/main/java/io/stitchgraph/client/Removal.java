package io.stitchgraph.client;

import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * What {@link StitchgraphClient#startRemoval} takes out of the graph. Immutable. Each instance names one operation, so
 * starting it again returns that operation, and removes nothing that was written since.
 */
public final class Removal {
    /** The most edges or nodes of one removal. */
    public static final int MAX_ITEM_COUNT = 10_000;

    private final RequestEncoder.FieldWriter fields;
    private final String requestId;

    private Removal(RequestEncoder.FieldWriter fields, String requestId) {
        this.fields = fields;
        this.requestId = requestId;
    }

    private Removal(RequestEncoder.FieldWriter fields) {
        this(fields, UUID.randomUUID().toString());
    }

    /** Matches edges by source, target and type. Their nodes stay, with their bans. */
    public static Removal ofEdges(List<Edge> edges) {
        List<Edge> copy = List.copyOf(edges);
        return new Removal(json -> RequestEncoder.writeEdges(json, copy));
    }

    /** Matches nodes, their edges in both directions and their bans. If blocks is true, later writes skip the nodes. */
    public static Removal ofNodes(List<String> nodes, boolean blocks) {
        List<String> copy = List.copyOf(nodes);
        return new Removal(json -> {
            RequestEncoder.writeStrings(json, "nodes", copy);
            json.writeBooleanField("block", blocks);
        });
    }

    /** Matches the edges of a bulk load that no other write or load has stored too. Its bans stay. */
    public static Removal ofLoad(String loadOperationId) {
        return new Removal(json -> json.writeStringField("loadOperationId", loadOperationId));
    }

    /** Matches every edge whose first version is in the inclusive range, whoever has written it. */
    public static Removal ofVersions(long fromVersion, long toVersion) {
        return new Removal(json -> {
            json.writeNumberField("fromVersion", fromVersion);
            json.writeNumberField("toVersion", toVersion);
        });
    }

    /** Matches the edges that no write has named since time, which may be rounded down by a week. */
    public static Removal ofLastSeenBefore(Instant time) {
        return new Removal(json -> json.writeStringField("lastSeenBefore", time.toString()));
    }

    /** Returns another operation, which also removes the unbanned nodes that it leaves without an edge. */
    public Removal withIsolatedNodes() {
        return withFlag("removeIsolatedNodes");
    }

    /** Returns another operation, which only reports removedEdgeCount. */
    public Removal asDryRun() {
        return withFlag("dryRun");
    }

    /** Names the operation, so that another process can start the same one. Call it last. */
    public Removal withRequestId(String newRequestId) {
        return new Removal(fields, newRequestId);
    }

    byte[] encodeBody() {
        return RequestEncoder.encodeObject(json -> {
            fields.writeFields(json);
            json.writeStringField("requestId", requestId);
        });
    }

    private Removal withFlag(String name) {
        return new Removal(json -> {
            fields.writeFields(json);
            json.writeBooleanField(name, true);
        });
    }
}
