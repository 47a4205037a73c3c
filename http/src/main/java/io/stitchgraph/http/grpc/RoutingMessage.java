package io.stitchgraph.http.grpc;

import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.schema.Response;
import org.jspecify.annotations.Nullable;

/** A routing as a message of the stream. The first stream that needs it encodes it for all. Thread-safe. */
public final class RoutingMessage {
    private final String clusterId;
    private final Routing routing;
    private byte @Nullable [] bytes;

    public RoutingMessage(String clusterId, Routing routing) {
        this.clusterId = clusterId;
        this.routing = routing;
    }

    /** The caller must not change the result. */
    synchronized byte[] getBytes() {
        if (bytes == null) {
            var message = io.stitchgraph.schema.Routing.newBuilder()
                    .setClusterId(clusterId)
                    .setServerId(routing.serverId())
                    .setHashSeed(routing.hashSeed());
            for (ServerAddress server : routing.servers()) {
                message.addServers(io.stitchgraph.schema.Routing.Server.newBuilder()
                        .setId(server.id())
                        .setUrl(server.url())
                        .setZone(server.zone())
                        .setAvoid(routing.avoidedIds().contains(server.id())));
            }
            for (Routing.Shard shard : routing.shards()) {
                message.addShards(io.stitchgraph.schema.Routing.Shard.newBuilder()
                        .setLeader(shard.leaderId())
                        .addAllReplicas(shard.replicaIds()));
            }
            bytes = ProtobufResponses.encodeMessage(
                    Response.newBuilder().setRouting(message).build());
        }
        return bytes;
    }
}
