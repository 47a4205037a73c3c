package io.stitchgraph.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the server uses of a request line and its headers. Strings have one char for each byte.
 *
 * @param contentLength 0 if the header is absent
 */
record RequestHead(
        String method,
        String target,
        HttpVersion version,
        boolean isKeepAlive,
        long contentLength,
        boolean isChunked,
        boolean isContinueExpected,
        boolean isJson,
        @Nullable String host,
        @Nullable String authorization,
        @Nullable String origin,
        @Nullable String fetchSite) {
    private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");

    /** request may be malformed. */
    static RequestHead fromRequest(HttpRequest request) {
        HttpHeaders headers = request.headers();
        CharSequence mimeType = HttpUtil.getMimeType(request);
        return new RequestHead(
                request.method().name(),
                request.uri(),
                request.protocolVersion(),
                HttpUtil.isKeepAlive(request),
                request.decoderResult().isFailure() ? 0 : HttpUtil.getContentLength(request, 0L),
                HttpUtil.isTransferEncodingChunked(request),
                HttpUtil.is100ContinueExpected(request),
                mimeType != null
                        && HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(AsciiString.trim(mimeType)),
                headers.get(HttpHeaderNames.HOST),
                headers.get(HttpHeaderNames.AUTHORIZATION),
                headers.get(HttpHeaderNames.ORIGIN),
                headers.get(SEC_FETCH_SITE));
    }
}
