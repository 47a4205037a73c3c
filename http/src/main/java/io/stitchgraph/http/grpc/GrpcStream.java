package io.stitchgraph.http.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.call.ThreadContext;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC stream. It splits its input into {@link StreamCall}s, which run concurrently, and gathers their responses.
 *
 * <p>While too many calls are open or too many bytes unsent, it starts no call and returns no window, so a client that
 * does not read holds at most one window of input and the responses of the calls that had started. Both count against
 * {@link Admission}. After a refusal of the stream, each new call gets that refusal, and the trailers follow the last
 * response. Owned by the connection's HTTP thread.
 */
final class GrpcStream {
    /** The compression flag and the length that precede each message. */
    static final int PREFIX_BYTES = 5;

    static final int MAX_OPEN_CALL_COUNT = 4096;
    static final int MAX_UNSENT_BYTES = 256 << 10;

    /** The memory that this stream holds for as long as it is open. */
    final int stateBytes;

    private final GrpcConnection connection;
    private final int streamId;
    private final AccessControl.Session session;
    private final ThreadContext context;
    private final Admission.Reservation backlogReservation;

    /** Input that no call has taken yet. */
    private ByteBuf backlog = Unpooled.EMPTY_BUFFER;

    private int unreturnedWindowBytes;
    private @Nullable StreamCall receivingCall;
    private boolean isInputEnded;
    private boolean isInputDiscarded;

    private @Nullable ByteBuf output;
    private List<StreamCall> outputCalls = new ArrayList<>();
    private int lastOutputBytes;
    private int openCallCount;
    private long unsentBytes;
    private long progressCount;

    /** What the calls with an unsent response hold of the small requests' budget. */
    private long unsentCallBytes;

    private @Nullable RoutingMessage sentRouting;

    private @Nullable ApiException refusal;
    private boolean isHeadSent;
    private boolean areTrailersSent;
    private volatile boolean isClosed;

    // The timer resets these, so the path of a call reads no clock for timeouts.
    private long recentInputBytes;
    private long recentOutputBytes;
    private long inputStallMillis;
    private long outputStallMillis;

    GrpcStream(GrpcConnection connection, int streamId, AccessControl.Session session, int stateBytes) {
        this.stateBytes = stateBytes;
        this.connection = connection;
        this.streamId = streamId;
        this.session = session;
        context = connection.hub.context;
        backlogReservation = context.admission().createReservation();
    }

    /** Throws the refusal unless the client may read. */
    void start() {
        session.authenticate();
        sendRouting();
    }

    /** Ends the stream with cause, once its open calls have their responses. */
    void refuse(ApiException cause) {
        if (refusal == null) {
            refusal = cause;
            if (!isHeadSent) {
                context.statistics().recordRequest(null, cause.getError(), 0);
            }
            connection.scheduleFlush();
        }
    }

    /** Returns the client's access, or throws the refusal if no call may start. */
    AccessControl.Session getValidSession() {
        revalidateSession();
        if (refusal != null) {
            throw refusal;
        }
        return session;
    }

    private void revalidateSession() {
        try {
            session.authenticate();
        } catch (ApiException e) {
            refuse(e);
        }
    }

    boolean isClosed() {
        return isClosed || !connection.isActive();
    }

    /** Returns the memory that waits for the client, except for large calls, which have their own bound. */
    long getWaitingBytes() {
        return backlog.capacity()
                + unsentCallBytes
                + (receivingCall == null ? 0 : receivingCall.getReservation().getSmallRequestBytes());
    }

    /** Returns the connection's count at this stream's last completed write. */
    long getProgressCount() {
        return progressCount;
    }

    boolean hasCalls() {
        return openCallCount > 0;
    }

    void receiveData(ByteBuf data, boolean isEnd) {
        unreturnedWindowBytes += data.readableBytes();
        recentInputBytes += data.readableBytes();
        isInputEnded |= isEnd;
        if (!backlog.isReadable()) {
            readMessages(data);
        }
        if (data.isReadable()) {
            backlog = backlog.capacity() == 0 ? Unpooled.buffer(data.readableBytes()) : backlog;
            backlog.discardSomeReadBytes().writeBytes(data);
        }
        readBacklog();
    }

    private void readBacklog() {
        if (isClosed) {
            return;
        }
        readMessages(backlog);
        if (!backlog.isReadable() && backlog.capacity() > 0) {
            backlog = Unpooled.EMPTY_BUFFER;
            backlogReservation.release();
        }
        if (backlog.isReadable()) {
            reserveBacklog();
        }
        if (isPaused() && backlog.isReadable()) {
            return;
        }
        if (unreturnedWindowBytes > 0 && !isInputEnded) {
            // This can run inside the codec's callback, which accounts for the frame's bytes before it.
            connection.returnWindow(streamId, unreturnedWindowBytes);
            unreturnedWindowBytes = 0;
        }
        if (isInputEnded) {
            if (receivingCall != null || backlog.isReadable()) {
                discardInput(ApiException.createInvalidArgument("the stream ended inside a message"));
            }
            connection.scheduleFlush();
        }
    }

    private void reserveBacklog() {
        try {
            backlogReservation.release();
            backlogReservation.reserveBytes(backlog.capacity());
        } catch (ApiException e) {
            discardInput(e);
        }
    }

    private boolean isPaused() {
        return !isInputDiscarded
                && (sentRouting == null || openCallCount >= MAX_OPEN_CALL_COUNT || unsentBytes >= MAX_UNSENT_BYTES);
    }

    /** Leaves in input only the start of a message, or what must wait for the end of a pause. */
    private void readMessages(ByteBuf input) {
        while (input.isReadable() && !isInputDiscarded) {
            if (receivingCall == null) {
                if (isPaused() || input.readableBytes() < PREFIX_BYTES) {
                    return;
                }
                long messageBytes = input.getUnsignedInt(input.readerIndex() + 1);
                if (input.readableBytes() < PREFIX_BYTES + Math.min(messageBytes, StreamCall.MAX_ID_FIELD_BYTES)) {
                    return;
                }
                if (input.readByte() != 0) {
                    discardInput(new ApiException(ApiError.UNSUPPORTED_MEDIA_TYPE, "messages must not be compressed"));
                    break;
                }
                input.skipBytes(Integer.BYTES);
                openCallCount++;
                receivingCall = new StreamCall(connection.hub, this, messageBytes);
                receivingCall.admitMessage(input);
            }
            StreamCall call = receivingCall;
            if (call != null && call.appendMessage(input)) {
                receivingCall = null;
                inputStallMillis = 0;
                call.dispatchMessage();
            }
        }
        if (isInputDiscarded) {
            input.skipBytes(input.readableBytes());
        }
    }

    /** Ends the stream with cause, and starts no call that has not been received completely. */
    void discardInput(ApiException cause) {
        refuse(cause);
        isInputDiscarded = true;
        backlog = Unpooled.EMPTY_BUFFER;
        backlogReservation.release();
        StreamCall call = receivingCall;
        receivingCall = null;
        if (call != null) {
            call.fail(cause);
        }
    }

    /** Queues message, which has its prefix, and finishes call once it has been written. Takes ownership of message. */
    void sendResponse(StreamCall call, ByteBuf message) {
        unsentCallBytes += call.getReservation().getSmallRequestBytes();
        if (isClosed) {
            message.release();
            finishCall(call, System.nanoTime());
            return;
        }
        appendOutput(message);
        outputCalls.add(call);
    }

    private void finishCalls(List<StreamCall> calls) {
        long nowNanos = System.nanoTime();
        for (StreamCall call : calls) {
            finishCall(call, nowNanos);
        }
    }

    private void finishCall(StreamCall call, long nowNanos) {
        openCallCount--;
        unsentCallBytes -= call.getReservation().getSmallRequestBytes();
        call.finish(nowNanos);
    }

    /** Queues the newest routing unless the stream has it. A client that does not read skips the earlier ones. */
    void sendRouting() {
        RoutingMessage routing = connection.hub.getRouting();
        if (routing == null || routing == sentRouting || unsentBytes >= MAX_UNSENT_BYTES || isClosed) {
            return;
        }
        revalidateSession();
        if (refusal == null && !areTrailersSent) {
            boolean isFirst = sentRouting == null;
            sentRouting = routing;
            appendOutput(Unpooled.wrappedBuffer(routing.getBytes()));
            if (isFirst) {
                readBacklog();
            }
        }
    }

    private void appendOutput(ByteBuf message) {
        if (output == null) {
            output = connection.allocateBuffer(lastOutputBytes);
            connection.scheduleFlush();
        }
        unsentBytes += message.readableBytes();
        output.writeBytes(message);
        message.release();
    }

    /** Passes the queued responses to the codec, and then the trailers if the stream has ended. */
    void writeOutput() {
        ByteBuf data = output;
        if (data != null) {
            List<StreamCall> calls = outputCalls;
            int byteCount = data.readableBytes();
            output = null;
            lastOutputBytes = Math.min(byteCount, MAX_UNSENT_BYTES);
            outputCalls = new ArrayList<>(calls.size());
            if (!isHeadSent) {
                isHeadSent = true;
                connection.writeHeaders(streamId, connection.createResponseHeaders(), false);
            }
            connection.writeData(streamId, data).addListener(_ -> handleWriteEnd(calls, byteCount));
        }
        boolean isEnding = refusal != null || (isInputEnded && !backlog.isReadable());
        if (isEnding && openCallCount == 0 && !areTrailersSent && !isClosed) {
            writeTrailers();
        }
    }

    private void handleWriteEnd(List<StreamCall> calls, int byteCount) {
        unsentBytes -= byteCount;
        recentOutputBytes += byteCount;
        progressCount = connection.markProgress();
        finishCalls(calls);
        if (backlog.isReadable() || isInputEnded || refusal != null || sentRouting != connection.hub.getRouting()) {
            // The codec is in the middle of a flush, and must not be entered again.
            context.httpThread().execute(this::resumeStream);
        }
    }

    private void resumeStream() {
        sendRouting();
        readBacklog();
        connection.scheduleFlush();
    }

    private void writeTrailers() {
        areTrailersSent = true;
        isInputDiscarded = true;
        GrpcStatus status = refusal == null ? GrpcStatus.OK : GrpcStatus.fromRefusal(refusal);
        connection
                .writeHeaders(
                        streamId,
                        status.addToTrailers(
                                isHeadSent ? new DefaultHttp2Headers() : connection.createResponseHeaders()),
                        true)
                .addListener(
                        _ -> context.httpThread().execute(() -> connection.resetStream(streamId, Http2Error.NO_ERROR)));
    }

    /** Runs every periodMillis. It ends an idle stream whose token was removed, and a stalled connection. */
    void checkProgress(long periodMillis) {
        revalidateSession();
        boolean isReceiving = receivingCall != null || (backlog.isReadable() && !isPaused());
        if (!isReceiving || recentInputBytes >= Limits.PROGRESS_BYTES) {
            recentInputBytes = 0;
            inputStallMillis = 0;
        } else {
            inputStallMillis += periodMillis;
        }
        boolean isSending = unsentBytes > 0 || areTrailersSent;
        outputStallMillis = isSending && recentOutputBytes == 0 ? outputStallMillis + periodMillis : 0;
        recentOutputBytes = 0;
        if (Math.max(inputStallMillis, outputStallMillis) >= context.limits().stallTimeoutMillis()) {
            connection.close();
        }
    }

    /** A started call keeps its reservation until the service has answered, because the work continues. */
    void handleClose() {
        isClosed = true;
        if (output != null) {
            output.release();
            output = null;
        }
        finishCalls(outputCalls);
        outputCalls = List.of();
        isInputDiscarded = true;
        backlog = Unpooled.EMPTY_BUFFER;
        backlogReservation.release();
        if (receivingCall != null) {
            receivingCall.releaseResources();
            receivingCall = null;
        }
    }
}
