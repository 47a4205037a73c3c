package io.stitchgraph.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stitchgraph.schema.EdgesWritten;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.Response;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Opens a client's connections and runs its code until that is compiled. It sends only reads. */
final class WarmUp {
    private static final long MAX_CONNECT_SECONDS = 10;
    private static final long MAX_EXERCISE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int ROUND_COUNT = 80;
    /** Over HTTP, this also opens the connections that a burst of calls needs. */
    private static final int CALLS_PER_ROUND = 128;
    /** The first calls of a JVM load classes, which takes longer than a check's timeout. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

    private WarmUp() {}

    static void run(Transport transport, CallSettings clientSettings) {
        CallSettings settings = new CallSettings(
                Math.max(clientSettings.timeoutNanos(), MIN_TIMEOUT.toNanos()), clientSettings.maxAttempts(), "", null);
        CompletableFuture<Void> streams =
                transport.startStreams().completeOnTimeout(null, MAX_CONNECT_SECONDS, TimeUnit.SECONDS);
        transport.await(() -> streams);
        transport.await(() -> transport.send(new Operations.ReadComponents(List.of(), ReadMode.FRESH), settings));
        long startNanos = System.nanoTime();
        for (int round = 0; round < ROUND_COUNT && System.nanoTime() - startNanos < MAX_EXERCISE_NANOS; round++) {
            List<CompletableFuture<?>> reads = new ArrayList<>();
            for (int index = 0; index < CALLS_PER_ROUND; index++) {
                reads.add(sendRead(transport, settings, index));
                exerciseWriteCodec();
            }
            // It expires unsent, so that the first real timeout loads no class.
            reads.add(sendRead(transport, settings.subtractElapsedTime(settings.timeoutNanos()), round));
            // A read may fail for its key's shard alone, which is no reason to fail a service's start.
            transport.await(() -> CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .exceptionally(error -> null));
        }
    }

    private static CompletableFuture<?> sendRead(Transport transport, CallSettings settings, int index) {
        String key = Monitor.createProbeKey();
        return switch (index % 3) {
            case 0 -> transport.send(new Operations.ReadComponent(key, ReadMode.FRESH), settings);
            case 1 -> transport.send(new Operations.ReadComponents(List.of(key), ReadMode.FRESH), settings);
            default -> transport.send(new Operations.ReadConnected(key, key, ReadMode.FRESH), settings);
        };
    }

    /** Encodes a payment and decodes an answer to it, in memory. */
    private static void exerciseWriteCodec() {
        String key = Monitor.createProbeKey();
        var write = new Operations.WriteEdges<>(
                List.of(new Edge(key, "probe:a", "probe"), new Edge(key, "probe:b")),
                List.of(key),
                SkipMode.NONE,
                false,
                Function.<EdgeWriteResult>identity());
        write.isStreamable();
        write.findRoutingKey();
        write.encodeRequest();
        MessageCodec.encodeCall(write, key);
        write.decodeBody(new Call.Body(("{\"version\":1,\"components\":[{\"node\":\"" + key + "\",\"exists\":true,"
                        + "\"banned\":false,\"componentId\":\"c1\",\"size\":3,\"bannedCount\":0}]}")
                .getBytes(StandardCharsets.UTF_8)));
        Response response = Response.newBuilder()
                .setEdgesWritten(EdgesWritten.newBuilder()
                        .setVersion(1)
                        .addComponents(
                                NodeState.newBuilder().setComponentId("c1").setSize(3)))
                .build();
        try {
            write.decodeMessage(Response.parseFrom(response.toByteArray()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("cannot parse an encoded message", e);
        }
    }
}
