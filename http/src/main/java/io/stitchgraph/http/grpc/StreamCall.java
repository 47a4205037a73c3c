package io.stitchgraph.http.grpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stitchgraph.http.call.ApiCall;
import io.stitchgraph.http.call.GraphCalls;
import io.stitchgraph.http.metrics.RequestTrace;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.schema.ListMembers;
import io.stitchgraph.schema.ListNeighbors;
import io.stitchgraph.schema.Request;
import java.util.Arrays;
import java.util.function.Supplier;

/** One request message of a {@link GrpcStream} and its response. Owned by the connection's HTTP thread. */
final class StreamCall extends ApiCall {
    /** A tag and a varint. */
    static final int MAX_ID_FIELD_BYTES = 11;

    /** The memory of a call besides its message, so that tiny messages cannot escape admission. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    private static final byte[] NO_BYTES = {};

    private final GraphCalls calls;
    private final GrpcStream stream;
    private final long messageBytes;

    private byte[] message = NO_BYTES;
    private long receivedBytes;
    private long id;
    private String requestId = "";
    private boolean isFragmented;
    private boolean isResponseStarted;

    StreamCall(StreamHub hub, GrpcStream stream, long messageBytes) {
        super(hub.context);
        calls = hub.calls;
        this.stream = stream;
        this.messageBytes = messageBytes;
    }

    /** Refuses a message that is too large now. input starts with the message, and is not consumed. */
    void admitMessage(ByteBuf input) {
        id = ProtobufRequest.peekId(input, (int) Math.min(messageBytes, MAX_ID_FIELD_BYTES));
        if (messageBytes > Limits.MAX_BODY_BYTES) {
            fail(createPayloadTooLarge());
        } else if (messageBytes > input.readableBytes()) {
            isFragmented = true;
            runGuarded(() -> reservation.checkCapacity(messageBytes));
        }
    }

    /** Consumes the bytes of input that belong to the message, also after a refusal. Returns true at its end. */
    boolean appendMessage(ByteBuf input) {
        int length = (int) Math.min(messageBytes - receivedBytes, input.readableBytes());
        if (!isResponseStarted) {
            try {
                copyBytes(input, length);
            } catch (ApiException | OutOfMemoryError e) {
                fail(e);
            }
        }
        input.skipBytes(length);
        receivedBytes += length;
        return receivedBytes == messageBytes;
    }

    private void copyBytes(ByteBuf input, int length) {
        if (receivedBytes + length > message.length) {
            int capacity = Math.clamp(2L * message.length, (int) receivedBytes + length, (int) messageBytes);
            reservation.reserveBytes(capacity - message.length + (message.length == 0 ? CALL_OVERHEAD_BYTES : 0));
            message = Arrays.copyOf(message, capacity);
        }
        input.getBytes(input.readerIndex(), message, (int) receivedBytes, length);
    }

    void dispatchMessage() {
        if (!isResponseStarted) {
            if (isFragmented) {
                trace.startStep(RequestTrace.Step.PARSE);
            } else {
                trace.replaceStep(RequestTrace.Step.PARSE);
            }
            runGuarded(this::routeMessage);
        }
    }

    private void routeMessage() {
        var request = new ProtobufRequest(message);
        discardBody();
        try {
            request.readEnvelope();
        } finally {
            id = request.getId();
        }
        requestId = request.getRequestId();
        timeoutMillis = request.getTimeoutMillis();
        route = switch (request.getCallNumber()) {
            case Request.WRITE_EDGES_FIELD_NUMBER -> Route.EDGES;
            case Request.WRITE_BANS_FIELD_NUMBER -> Route.BANS;
            case Request.READ_CONNECTED_FIELD_NUMBER -> Route.CONNECTED;
            case Request.READ_COMPONENTS_FIELD_NUMBER -> Route.COMPONENTS;
            case Request.FIND_PATH_FIELD_NUMBER -> Route.PATHS;
            case Request.FIND_VERSION_FIELD_NUMBER -> Route.VERSION;
            case Request.READ_CHANGES_FIELD_NUMBER -> Route.CHANGES;
            case Request.LIST_MEMBERS_FIELD_NUMBER -> Route.MEMBERS;
            case Request.LIST_NEIGHBORS_FIELD_NUMBER -> Route.NEIGHBORS;
            default -> throw ApiException.createInvalidArgument("call is required");
        };
        authorizeCall(stream.getValidSession());
        admitCall(() -> startCall(request));
    }

    private void startCall(ProtobufRequest request) {
        boolean isLarge = messageBytes > MAX_INLINE_BODY_BYTES;
        switch (requireNonNull(route)) {
            case EDGES -> {
                reserveEdgeWrite();
                // The calls inside compute have too many targets to be inlined.
                if (isLarge) {
                    compute(true, () -> request.readEdgeWrite(calls.requests), this::writeEdges);
                } else {
                    writeEdges(request.readEdgeWrite(calls.requests));
                }
            }
            case BANS -> compute(isLarge, request::readBanWrite, this::writeBans);
            case CONNECTED -> {
                ProtobufRequest.KeyRead read = request.readConnectedRead();
                calls.readConnected(
                        this,
                        read.keys().getFirst(),
                        read.keys().getLast(),
                        read.mode(),
                        ProtobufResponses.createConnectedFormat(id));
            }
            case COMPONENTS ->
                compute(
                        isLarge,
                        request::readComponentsRead,
                        read -> calls.readComponents(
                                this, read.keys(), read.mode(), ProtobufResponses.createComponentsFormat(id)));
            case VERSION ->
                calls.findVersion(
                        this,
                        request.readVersionTime(),
                        result -> sendResult(ProtobufResponses.encodeVersionTime(id, result)));
            case PATHS -> {
                ProtobufRequest.PathRead read = request.readPathRead();
                calls.findPath(this, read.query(), read.mode(), ProtobufResponses.createPathFormat(id));
            }
            case CHANGES ->
                calls.readChanges(
                        this,
                        request.readChangeQuery(),
                        page -> encodeAndSend(
                                page.events().size(), () -> ProtobufResponses.encodeChangePage(id, page)));
            case MEMBERS -> {
                ProtobufRequest.PageRead read = request.readPageRead("list_members", ListMembers.getDescriptor());
                calls.listMembers(
                        this, read.start(), read.limit(), read.mode(), ProtobufResponses.createMemberFormat(id));
            }
            case NEIGHBORS -> {
                ProtobufRequest.PageRead read = request.readPageRead("list_neighbors", ListNeighbors.getDescriptor());
                calls.listNeighbors(
                        this, read.start(), read.limit(), read.mode(), ProtobufResponses.createEdgePageFormat(id));
            }
            default -> throw new IllegalStateException("route=" + route + " is not a call of the stream");
        }
    }

    /** A stream does not wait for a response before its next call, so a delay would slow no client down. */
    @Override
    protected void sendPacedRefusal(ApiException refusal) {
        fail(refusal);
    }

    private void writeEdges(GraphRequests.EdgeWrite write) {
        calls.writeEdges(this, write, result -> {
            if (result.components().nodes().size() > MAX_INLINE_ITEM_COUNT) {
                compute(true, () -> ProtobufResponses.encodeEdgeWrite(id, write, result), this::sendResult);
            } else {
                sendResult(ProtobufResponses.encodeEdgeWrite(id, write, result));
            }
        });
    }

    private void writeBans(GraphRequests.BanWrite write) {
        calls.writeBans(
                this,
                write,
                /* allowPlaceholders= */ false,
                result ->
                        encodeAndSend(result.skippedKeys().size(), () -> ProtobufResponses.encodeBanWrite(id, result)));
    }

    private void encodeAndSend(int itemCount, Supplier<ByteBuf> encoder) {
        compute(itemCount > MAX_INLINE_ITEM_COUNT, encoder, this::sendResult);
    }

    @Override
    public void sendResult(ByteBuf content) {
        reserveResponse(content, CALL_OVERHEAD_BYTES);
        isResponseStarted = true;
        startStep(RequestTrace.Step.SEND);
        stream.sendResponse(this, content);
    }

    /** Without an id no response can name this call, so the stream ends with the error. */
    @Override
    public void fail(Throwable cause) {
        ApiException refusal = convertFailure(cause);
        if (isResponseStarted) {
            return;
        }
        setError(refusal.getError());
        discardBody();
        reservation.release();
        sendResult(id == 0 ? Unpooled.EMPTY_BUFFER : ProtobufResponses.encodeError(id, refusal));
        if (id == 0) {
            stream.discardInput(refusal);
        }
    }

    @Override
    public boolean isPeerClosed() {
        return stream.isClosed();
    }

    @Override
    public String getRequestId() {
        requestId = RequestHead.chooseRequestId(requestId);
        return requestId;
    }

    @Override
    public long getBodyBytes() {
        return messageBytes;
    }

    @Override
    public void discardBody() {
        message = NO_BYTES;
    }
}
