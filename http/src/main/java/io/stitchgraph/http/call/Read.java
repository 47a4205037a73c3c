package io.stitchgraph.http.call;

import io.netty.buffer.ByteBuf;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Runs one read and sends its result with its version and lag.
 *
 * <p>The lag of a stale read counts until the response, so the time from the service's callback to the end of
 * serialization is added to it. If the sum exceeds maxLagMillis, the read is repeated as a fresh one. Owned by the HTTP
 * thread; the handoffs to the protocol loop and the worker order the accesses from those threads.
 */
public final class Read<T> {
    /** Starts the read on the service's loop. */
    public interface Call<T> {
        void start(ReadMode mode, long timeoutMillis, Callback<T> callback);
    }

    /** Encodes a response. It applies lagMeter last, which returns the lag or {@link ReadStamp#NO_LAG}. */
    public interface Encoder<T> {
        ByteBuf encode(T result, ToLongFunction<ReadStamp> lagMeter);
    }

    /** How one type of result is sent in one protocol. */
    public record Format<T>(ToIntFunction<T> itemCounter, Encoder<T> encoder) {}

    private final ApiCall apiCall;
    private final ServiceLink link;
    private final ReadMode mode;
    private final Format<T> format;
    private final Call<T> call;

    private long resultNanos;
    private long lagMillis;

    private Read(ApiCall apiCall, ServiceLink link, ReadMode mode, Format<T> format, Call<T> call) {
        this.link = link;
        this.apiCall = apiCall;
        this.mode = mode;
        this.format = format;
        this.call = call;
    }

    public static <T> void start(ApiCall apiCall, ReadMode mode, Format<T> format, Call<T> call) {
        start(apiCall, apiCall.context.mainLink(), mode, format, call);
    }

    /** call may use only the service of link. */
    static <T> void start(ApiCall apiCall, ServiceLink link, ReadMode mode, Format<T> format, Call<T> call) {
        var read = new Read<>(apiCall, link, mode, format, call);
        apiCall.callService(link, read::callService, read::serializeResult);
    }

    private void callService(Callback<T> callback) {
        call.start(
                mode,
                apiCall.getRemainingMillis(),
                mode instanceof ReadMode.Stale ? recordResultTime(callback) : callback);
    }

    private Callback<T> recordResultTime(Callback<T> callback) {
        return callback.mapResult(result -> {
            resultNanos = System.nanoTime();
            return result;
        });
    }

    private void serializeResult(T result) {
        if (format.itemCounter().applyAsInt(result) > ApiCall.MAX_INLINE_ITEM_COUNT) {
            apiCall.compute(true, () -> format.encoder().encode(result, this::measureLag), this::sendResult);
        } else {
            sendResult(format.encoder().encode(result, this::measureLag));
        }
    }

    private long measureLag(ReadStamp stamp) {
        lagMillis = stamp.lagMillis();
        // A lag of 0 marks a result that is as recent as a fresh read, which no delay invalidates.
        if (mode instanceof ReadMode.Stale && lagMillis > 0) {
            lagMillis += TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - resultNanos);
        }
        return lagMillis;
    }

    private void sendResult(ByteBuf content) {
        if (mode instanceof ReadMode.Stale(long maxLagMillis) && lagMillis > maxLagMillis) {
            content.release();
            start(apiCall, link, ReadMode.FRESH, format, call);
        } else {
            apiCall.sendResult(content);
        }
    }
}
