package io.stitchgraph.checker;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import io.stitchgraph.schema.Response;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One stream to one server, on a connection of its own, through the standard gRPC client. Thread-safe. */
final class ServerStream implements AutoCloseable {
    private static final MethodDescriptor<io.stitchgraph.schema.Request, Response> METHOD = MethodDescriptor.newBuilder(
                    ProtoLiteUtils.marshaller(io.stitchgraph.schema.Request.getDefaultInstance()),
                    ProtoLiteUtils.marshaller(Response.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName("stitchgraph.v1.Stitchgraph/Exchange")
            .build();

    private final ManagedChannel channel;
    private final ClientCall<io.stitchgraph.schema.Request, Response> call;
    private final Map<Long, CompletableFuture<Response>> pendingCalls = new ConcurrentHashMap<>();
    private final AtomicLong lastId = new AtomicLong();
    private volatile @Nullable Status endStatus;

    /** violationListener receives a description of each response that no call awaits. */
    ServerStream(
            URI url, ChannelCredentials tlsCredentials, @Nullable String token, Consumer<String> violationListener) {
        boolean isTls = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : isTls ? 443 : 80;
        channel = NettyChannelBuilder.forAddress(
                        url.getHost(), port, isTls ? tlsCredentials : InsecureChannelCredentials.create())
                .disableRetry()
                .directExecutor()
                .build();
        call = channel.newCall(METHOD, CallOptions.DEFAULT);
        var headers = new Metadata();
        if (token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        }
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Response response) {
                        CompletableFuture<Response> future = pendingCalls.remove(response.getId());
                        if (future != null) {
                            future.complete(response);
                        } else if (!response.hasRouting()) {
                            violationListener.accept(url + " sent a response that no call awaits: " + response);
                        }
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        endStatus = status;
                        pendingCalls.values().forEach(future -> future.completeExceptionally(status.asException()));
                        channel.shutdownNow();
                    }
                },
                headers);
        call.request(Integer.MAX_VALUE);
    }

    boolean isOpen() {
        return endStatus == null && !channel.isShutdown();
    }

    CompletableFuture<Response> sendRequest(Request request) {
        var message = StreamTranslation.translateRequest(lastId.incrementAndGet(), request);
        var future = new CompletableFuture<Response>();
        pendingCalls.put(message.getId(), future);
        Status status = endStatus;
        if (status != null) {
            future.completeExceptionally(status.asException());
        } else {
            synchronized (this) {
                call.sendMessage(message);
            }
        }
        return future;
    }

    /** Cancels the stream, and fails its pending calls. */
    @Override
    public void close() {
        channel.shutdownNow();
    }
}
