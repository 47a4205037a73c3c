package io.stitchgraph.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Runs one read and sends its result with {@code version} and {@code lagMillis}.
 *
 * <p>The lag of a stale read counts until the response, so the time from the service's callback to the end of
 * serialization is added to it. If the sum exceeds maxLagMillis, the read is repeated as a fresh one. Owned by the HTTP
 * thread; the handoffs to the protocol loop and the worker order the accesses from those threads.
 */
final class Read<T> {
    /** Starts the read on the protocol loop. */
    interface Call<T> {
        void start(ReadMode mode, long timeoutMillis, Callback<T> callback);
    }

    /** Writes the fields of a result that precede its version. */
    interface FieldWriter<T> {
        void write(JsonGenerator json, T result) throws IOException;
    }

    /** How one type of result is sent. */
    record Format<T>(Function<T, ReadStamp> stampGetter, ToIntFunction<T> itemCounter, FieldWriter<T> fieldWriter) {}

    private final Exchange exchange;
    private final ReadMode mode;
    private final long timeoutMillis;
    private final Format<T> format;
    private final Call<T> call;

    private long resultNanos;
    private long lagMillis;

    private Read(Exchange exchange, ReadMode mode, long timeoutMillis, Format<T> format, Call<T> call) {
        this.exchange = exchange;
        this.mode = mode;
        this.timeoutMillis = timeoutMillis;
        this.format = format;
        this.call = call;
    }

    static <T> void start(Exchange exchange, ReadMode mode, long timeoutMillis, Format<T> format, Call<T> call) {
        var read = new Read<>(exchange, mode, timeoutMillis, format, call);
        exchange.callService(read::callService, read::serializeResult);
    }

    private void callService(Callback<T> callback) {
        call.start(mode, timeoutMillis, mode instanceof ReadMode.Stale ? recordResultTime(callback) : callback);
    }

    private Callback<T> recordResultTime(Callback<T> callback) {
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                resultNanos = System.nanoTime();
                callback.handleSuccess(result);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                callback.handleFailure(code, message);
            }
        };
    }

    private void serializeResult(T result) {
        exchange.serializeJson(
                format.itemCounter().applyAsInt(result), json -> writeResult(json, result), this::sendResult);
    }

    private void writeResult(JsonGenerator json, T result) throws IOException {
        ReadStamp stamp = format.stampGetter().apply(result);
        json.writeStartObject();
        format.fieldWriter().write(json, result);
        json.writeNumberField("version", stamp.version());
        lagMillis = stamp.lagMillis();
        // A lag of 0 marks a result that is as recent as a fresh read, which no delay invalidates.
        if (mode instanceof ReadMode.Stale && lagMillis > 0) {
            lagMillis += TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - resultNanos);
        }
        if (lagMillis != ReadStamp.NO_LAG) {
            json.writeNumberField("lagMillis", lagMillis);
        }
        json.writeEndObject();
    }

    private void sendResult(ByteBuf json) {
        if (mode instanceof ReadMode.Stale(long maxLagMillis) && lagMillis > maxLagMillis) {
            json.release();
            start(exchange, ReadMode.FRESH, Math.max(1, timeoutMillis - exchange.getElapsedMillis()), format, call);
        } else {
            exchange.respondWithJson(json);
        }
    }
}
