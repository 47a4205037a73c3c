package io.stitchgraph.http;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.Response;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One stream of the standard gRPC client. It sends any bytes as a message, and reads only when asked to. */
final class GrpcClient implements AutoCloseable {
    private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream input) {
            try {
                return input.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    final ClientCall<byte[], byte[]> call;
    volatile Metadata responseHeaders;

    private final ManagedChannel channel;
    private final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    private final CompletableFuture<Status> status = new CompletableFuture<>();

    /** token may be null. */
    GrpcClient(NettyChannelBuilder builder, String token) {
        this(builder, token, new Metadata());
    }

    GrpcClient(NettyChannelBuilder builder, String token, Metadata headers) {
        this(builder.flowControlWindow(64 << 10).build(), token, headers);
    }

    private GrpcClient(ManagedChannel channel, String token, Metadata headers) {
        this.channel = channel;
        call = channel.newCall(
                MethodDescriptor.newBuilder(BYTES, BYTES)
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .setFullMethodName("stitchgraph.v1.Stitchgraph/Exchange")
                        .build(),
                CallOptions.DEFAULT);
        if (token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        }
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onHeaders(Metadata metadata) {
                        responseHeaders = metadata;
                    }

                    @Override
                    public void onMessage(byte[] message) {
                        messages.add(message);
                    }

                    @Override
                    public void onClose(Status finalStatus, Metadata trailers) {
                        status.complete(finalStatus);
                    }
                },
                headers);
    }

    static NettyChannelBuilder createBuilder(TestServer server) {
        return NettyChannelBuilder.forAddress("127.0.0.1", server.getPort()).proxyDetector(_ -> null);
    }

    static GrpcClient connect(TestServer server, String token) {
        return new GrpcClient(createBuilder(server).usePlaintext(), token);
    }

    /** Opens another stream on the same connection. */
    GrpcClient openSibling() {
        return new GrpcClient(channel, null, new Metadata());
    }

    void send(long id, Request.Builder request) {
        call.sendMessage(request.setId(id).build().toByteArray());
    }

    Response readResponse() throws Exception {
        call.request(1);
        return takeResponse();
    }

    /** Returns a response that has already been requested from call. */
    Response takeResponse() throws Exception {
        return Response.parseFrom(requireNonNull(messages.poll(30, TimeUnit.SECONDS), "no response; " + status));
    }

    Response execute(Request.Builder request) throws Exception {
        send(1, request);
        return readResponse();
    }

    boolean isClosed() {
        return status.isDone();
    }

    Status awaitStatus() throws Exception {
        call.request(Integer.MAX_VALUE);
        return status.get(30, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
