package io.stitchgraph.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings of a client. Setters validate their argument and return this object. Not thread-safe. */
public final class ClientOptions {
    final List<URI> urls;

    @Nullable
    Supplier<String> tokenSupplier;

    @Nullable
    SSLContext sslContext;

    @Nullable
    CallListener listener;

    @Nullable
    Path caFile;

    @Nullable
    ClusterBinding clusterBinding;

    Duration timeout = Duration.ofSeconds(5);
    Duration failoverDelay = Duration.ofMillis(200);
    int maxAttempts = Integer.MAX_VALUE;
    /** About 40% of what one thread of a server handles. Only tests change it. */
    long callsPerSecondPerStream = 50_000;

    int ioThreadCount = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
    int maxConnectionsPerServer = 512;
    int maxPendingCalls = 65_536;
    boolean allowPlaceholders;
    boolean allowClearTextToken;
    boolean httpOnly;

    /** Takes the base URLs of one or more servers of one cluster. The client learns the others. */
    public ClientOptions(List<URI> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls must have at least one URL");
        }
        this.urls = urls.stream().map(ClientOptions::normalizeUrl).distinct().toList();
    }

    /**
     * Returns url as scheme://host:port, followed by a proxy's path prefix if it has one. Throws IllegalArgumentException
     * if it is not a base URL.
     */
    public static URI normalizeUrl(URI url) {
        if (url.getRawAuthority() != null && url.getRawAuthority().contains("@")) {
            throw new IllegalArgumentException("url must not contain credentials; use a bearer token");
        }
        boolean isSecure = "https".equalsIgnoreCase(url.getScheme());
        if (!(isSecure || "http".equalsIgnoreCase(url.getScheme()))
                || url.getRawQuery() != null
                || url.getRawFragment() != null) {
            throw createUrlRefusal(url);
        }
        return URI.create((isSecure ? "https://" : "http://")
                + ServerAuthority.parseUrl(url)
                + URI.create(url.toASCIIString()).getRawPath().replaceFirst("/+$", ""));
    }

    /** Returns true if a request to url may cross a network without TLS. */
    public static boolean isClearText(URI url) {
        return !"https".equalsIgnoreCase(url.getScheme())
                && !ServerAuthority.parseUrl(url).isLoopback();
    }

    /** Sets the only cluster that the client calls. By default each client has a new binding without an id. */
    public ClientOptions setClusterBinding(ClusterBinding clusterBinding) {
        this.clusterBinding = clusterBinding;
        return this;
    }

    /** Sets the bearer token. It goes only to https and loopback URLs, unless {@link #setAllowClearTextToken} is set. */
    public ClientOptions setToken(@Nullable String token) {
        if (token == null) {
            return setTokenSupplier(null);
        }
        requireToken(token);
        return setTokenSupplier(() -> token);
    }

    /**
     * Like {@link #setToken}, for a token that changes. The client asks for it on its I/O threads, for each HTTP request
     * and once a second for its streams, so the supplier must be thread-safe and must not block.
     */
    public ClientOptions setTokenSupplier(@Nullable Supplier<String> tokenSupplier) {
        this.tokenSupplier = tokenSupplier;
        return this;
    }

    /** Sets the context for https URLs, instead of a CA file. Host names are verified. */
    public ClientOptions setSslContext(@Nullable SSLContext sslContext) {
        this.sslContext = sslContext;
        return this;
    }

    /** Sets the observer of all calls. With one, each call that has no request id gets a random one. */
    public ClientOptions setListener(@Nullable CallListener listener) {
        this.listener = listener;
        return this;
    }

    /** Keeps the client to HTTP/1.1 and to the given URLs: it opens no stream and learns of no other server. */
    public ClientOptions setHttpOnly(boolean httpOnly) {
        this.httpOnly = httpOnly;
        return this;
    }

    /** Lets the token go to any http URL, for a network that encrypts by other means. */
    public ClientOptions setAllowClearTextToken(boolean allowClearTextToken) {
        this.allowClearTextToken = allowClearTextToken;
        return this;
    }

    /** Sets the PEM file of trusted certificates for https URLs. The default is the JDK's trust store. */
    public ClientOptions setCaFile(@Nullable Path caFile) {
        this.caFile = caFile;
        return this;
    }

    /** Sets the time limit of one call, retries included. In an export it limits a stall. The default is 5 s. */
    public ClientOptions setTimeout(Duration timeout) {
        requirePositive("timeoutMillis", timeout.toMillis());
        this.timeout = timeout;
        return this;
    }

    /** Sets the longest wait before a hedge, and before a silent server is avoided. The default is 200 ms. */
    public ClientOptions setFailoverDelay(Duration failoverDelay) {
        requirePositive("failoverDelayMillis", failoverDelay.toMillis());
        this.failoverDelay = failoverDelay;
        return this;
    }

    /** Limits the attempts of one call; 1 disables retries and hedging. By default only the timeout limits them. */
    public ClientOptions setMaxAttempts(int maxAttempts) {
        requirePositive("maxAttempts", maxAttempts);
        this.maxAttempts = maxAttempts;
        return this;
    }

    /** Sets the number of I/O threads for small calls, and of those for the rest. The default is a quarter of the processors, from 1 to 4. */
    public ClientOptions setIoThreadCount(int ioThreadCount) {
        requirePositive("ioThreadCount", ioThreadCount);
        this.ioThreadCount = ioThreadCount;
        return this;
    }

    /** Limits the concurrent small, and the other, HTTP requests to one server; further calls wait. The default is 512. */
    public ClientOptions setMaxConnectionsPerServer(int maxConnectionsPerServer) {
        requirePositive("maxConnectionsPerServer", maxConnectionsPerServer);
        this.maxConnectionsPerServer = maxConnectionsPerServer;
        return this;
    }

    /** Limits the unfinished calls; further calls fail with RESOURCE_EXHAUSTED. The default is 65,536. */
    public ClientOptions setMaxPendingCalls(int maxPendingCalls) {
        requirePositive("maxPendingCalls", maxPendingCalls);
        this.maxPendingCalls = maxPendingCalls;
        return this;
    }

    /** Lets writes store keys whose id is a placeholder. It is for restoring an export that has such keys. */
    public ClientOptions setAllowPlaceholders(boolean allowPlaceholders) {
        this.allowPlaceholders = allowPlaceholders;
        return this;
    }

    static IllegalArgumentException createUrlRefusal(URI url) {
        return new IllegalArgumentException(
                "url=" + url + " must have the form http://HOST:PORT or https://HOST:PORT, with an optional path");
    }

    static String requireToken(@Nullable String token) {
        if (token == null || !isVisibleAscii(token)) {
            throw new IllegalArgumentException("token must be one or more printable ASCII characters without spaces");
        }
        return token;
    }

    static boolean isVisibleAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < '!' || text.charAt(index) > '~') {
                return false;
            }
        }
        return !text.isEmpty();
    }

    static void requirePositive(String name, long value) {
        if (value < 1) {
            throw new IllegalArgumentException(name + "=" + value + " must be at least 1");
        }
    }
}
