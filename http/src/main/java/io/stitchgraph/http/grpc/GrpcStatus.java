package io.stitchgraph.http.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http2.Http2Headers;
import io.stitchgraph.http.request.ApiException;
import java.util.HexFormat;

/** The status with which a stream ends. */
record GrpcStatus(int code, String message) {
    static final GrpcStatus OK = new GrpcStatus(0, "");

    static GrpcStatus fromRefusal(ApiException refusal) {
        int code = switch (refusal.getError()) {
            case INVALID_ARGUMENT -> 3;
            case DEADLINE_EXCEEDED -> 4;
            case PERMISSION_DENIED -> 7;
            case RESOURCE_EXHAUSTED, PAYLOAD_TOO_LARGE, LIMIT_EXCEEDED -> 8;
            case MISDIRECTED_REQUEST, FAILED_PRECONDITION -> 9;
            case NOT_FOUND, METHOD_NOT_ALLOWED, UNSUPPORTED_MEDIA_TYPE -> 12; // UNIMPLEMENTED
            case VERSION_EXPIRED -> 11; // OUT_OF_RANGE
            case INTERNAL -> 13;
            case UNAVAILABLE -> 14;
            case UNAUTHENTICATED -> 16;
        };
        return new GrpcStatus(code, String.valueOf(refusal.getMessage()));
    }

    /** Returns trailers. */
    Http2Headers addToTrailers(Http2Headers trailers) {
        var text = new StringBuilder();
        for (byte value : message.getBytes(UTF_8)) {
            if (value >= ' ' && value <= '~' && value != '%') {
                text.append((char) value);
            } else {
                text.append('%').append(HexFormat.of().withUpperCase().toHexDigits(value));
            }
        }
        trailers.addInt("grpc-status", code);
        return message.isEmpty()
                ? trailers
                : trailers.add("grpc-message", text.toString().strip());
    }
}
