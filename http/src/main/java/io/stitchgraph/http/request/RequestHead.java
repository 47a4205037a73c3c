package io.stitchgraph.http.request;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the server uses of a request line and its headers. Strings have one char for each byte.
 *
 * @param target the path and the query string, also of a target in absolute form
 * @param contentLength 0 if the header is absent
 * @param contentEncoding in lower case; "identity" if the header is absent
 * @param host the authority of a target in absolute form, or else the Host header
 * @param hasValidHostCount false if Host is repeated, or is missing in HTTP/1.1
 * @param clusterIds each cluster that the caller requires the server to belong to
 * @param idempotencyKey empty if the header is absent
 * @param requiredVersion the unparsed header, or null
 * @param importId the unparsed header, or null
 * @param restoreId the unparsed header, or null
 * @param requestId the caller's if it is valid, or else a random one
 */
public record RequestHead(
        String method,
        String target,
        HttpVersion version,
        boolean isKeepAlive,
        long contentLength,
        boolean isChunked,
        boolean isContinueExpected,
        boolean isJson,
        boolean isBinary,
        String contentEncoding,
        @Nullable String host,
        boolean hasValidHostCount,
        @Nullable String authorization,
        @Nullable String origin,
        @Nullable String fetchSite,
        List<String> clusterIds,
        String idempotencyKey,
        @Nullable String requiredVersion,
        @Nullable String importId,
        @Nullable String restoreId,
        String requestId) {
    public static final AsciiString CLUSTER_ID = AsciiString.cached("stitchgraph-cluster-id");
    public static final AsciiString X_REQUEST_ID = AsciiString.cached("x-request-id");
    public static final AsciiString REQUIRED_VERSION = AsciiString.cached("stitchgraph-required-version");
    public static final AsciiString IMPORT_ID = AsciiString.cached("stitchgraph-import-id");
    public static final AsciiString RESTORE_ID = AsciiString.cached("stitchgraph-restore-id");
    public static final int MAX_REQUEST_ID_LENGTH = 128;

    private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
    private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");
    private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("(?i)https?://([^/?#@]+)(?:/|(?=\\?)|$)");

    /** request may be malformed. */
    public static RequestHead fromRequest(HttpRequest request) {
        HttpHeaders headers = request.headers();
        CharSequence mimeType = HttpUtil.getMimeType(request);
        List<String> hosts = headers.getAll(HttpHeaderNames.HOST);
        String host = hosts.isEmpty() ? null : hosts.getFirst();
        String target = request.uri();
        if (!target.startsWith("/")) {
            Matcher prefix = ABSOLUTE_FORM_PREFIX.matcher(target);
            if (prefix.lookingAt()) {
                host = prefix.group(1);
                target = "/" + target.substring(prefix.end());
            }
        }
        return new RequestHead(
                request.method().name(),
                target,
                request.protocolVersion(),
                HttpUtil.isKeepAlive(request),
                request.decoderResult().isFailure() ? 0 : HttpUtil.getContentLength(request, 0L),
                HttpUtil.isTransferEncodingChunked(request),
                HttpUtil.is100ContinueExpected(request),
                mimeType != null
                        && HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(AsciiString.trim(mimeType)),
                mimeType != null
                        && HttpHeaderValues.APPLICATION_OCTET_STREAM.contentEqualsIgnoreCase(
                                AsciiString.trim(mimeType)),
                headers.contains(HttpHeaderNames.CONTENT_ENCODING)
                        ? String.join(", ", headers.getAll(HttpHeaderNames.CONTENT_ENCODING))
                                .toLowerCase(Locale.ROOT)
                        : "identity",
                host,
                hosts.size() == 1
                        || (hosts.isEmpty() && request.protocolVersion().equals(HttpVersion.HTTP_1_0)),
                headers.get(HttpHeaderNames.AUTHORIZATION),
                headers.get(HttpHeaderNames.ORIGIN),
                headers.get(SEC_FETCH_SITE),
                headers.getAll(CLUSTER_ID),
                headers.get(IDEMPOTENCY_KEY, ""),
                headers.get(REQUIRED_VERSION),
                headers.get(IMPORT_ID),
                headers.get(RESTORE_ID),
                chooseRequestId(headers.get(X_REQUEST_ID)));
    }

    /** Throws a 421 if the request is meant for another cluster. */
    public void checkCluster(String serverClusterId) {
        for (String clusterId : clusterIds) {
            if (!clusterId.equals(serverClusterId)) {
                throw new ApiException(
                        ApiError.MISDIRECTED_REQUEST,
                        "the request is for clusterId=" + ApiException.abbreviateText(clusterId)
                                + ", but this server has clusterId=" + serverClusterId);
            }
        }
    }

    /** Returns whether the body is compressed with gzip, or throws a 415 for any other compression. */
    public boolean isGzipEncoded() {
        return switch (contentEncoding) {
            case "identity", "" -> false;
            case "gzip", "x-gzip" -> true;
            default ->
                throw new ApiException(
                        ApiError.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Encoding must be gzip or identity, not "
                                + ApiException.abbreviateText(contentEncoding));
        };
    }

    /** A valid id is visible ASCII without spaces, so it cannot forge a field of a log line. */
    public static String chooseRequestId(@Nullable String callerId) {
        return callerId != null
                        && !callerId.isEmpty()
                        && callerId.length() <= MAX_REQUEST_ID_LENGTH
                        && callerId.chars().allMatch(character -> character > ' ' && character <= '~')
                ? callerId
                : HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    /** Returns the total length of the header values that this record holds and whose length the client chooses. */
    public int countHeaderLength() {
        int length = contentEncoding.length()
                + Objects.toString(host, "").length()
                + Objects.toString(authorization, "").length()
                + Objects.toString(origin, "").length()
                + Objects.toString(fetchSite, "").length()
                + Objects.toString(requiredVersion, "").length()
                + Objects.toString(importId, "").length()
                + Objects.toString(restoreId, "").length()
                + idempotencyKey.length();
        for (String clusterId : clusterIds) {
            length += clusterId.length();
        }
        return length;
    }
}
