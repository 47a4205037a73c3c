package io.stitchgraph.http.admission;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.util.NetUtil;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.http.request.Route;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may use a route. With tokens, the bearer token's role decides. Without tokens, every local
 * program has every right, and only requests that a browser sends for another origin are refused. A removed
 * server refuses everyone. Thread-safe.
 */
public final class AccessControl {
    private static final String BEARER_PREFIX = "Bearer ";

    private final AccessState state;
    private final String bindHostName;
    private final String originPrefix;

    public AccessControl(AccessState state, String bindHostName) {
        this.state = state;
        this.bindHostName = bindHostName;
        originPrefix = state.getSslContext() == null ? "http://" : "https://";
    }

    /** Throws a 503 if route is the readiness probe, and this server must get no calls. */
    public void checkPublicAccess(Route route) {
        if (route == Route.READY) {
            checkRemoval();
            checkCertificateExpiry();
        }
    }

    public boolean hasTokenName(String name) {
        List<Token> tokens = state.getTokens();
        return tokens != null
                && tokens.stream().anyMatch(token -> token.getName().equals(name));
    }

    private void checkRemoval() {
        String removalReason = state.getRemovalReason();
        if (removalReason != null) {
            throw new ApiException(ApiError.UNAVAILABLE, removalReason);
        }
    }

    private void checkCertificateExpiry() {
        String expiry = state.describeExpiredCertificate();
        if (expiry != null) {
            throw new ApiException(ApiError.UNAVAILABLE, expiry);
        }
    }

    /** Returns the entries of the bearer token, in the order of their roles. */
    private static List<Token> findEntries(@Nullable String authorization, List<Token> tokens) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(ApiError.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        // The head has one char for each byte, so ISO-8859-1 restores the bytes that the client sent.
        byte[] hash =
                hashToken(authorization.substring(BEARER_PREFIX.length()).trim().getBytes(ISO_8859_1));
        List<Token> entries = new ArrayList<>(1);
        for (Token token : tokens) {
            if (token.hasHash(hash)) {
                entries.add(token);
            }
        }
        if (entries.isEmpty()) {
            throw new ApiException(ApiError.UNAUTHENTICATED, "the bearer token is not valid for this cluster");
        }
        return entries;
    }

    public static byte[] hashToken(byte[] token) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(token);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform must provide SHA-256", e);
        }
    }

    private void checkSameOrigin(RequestHead head, boolean isLoopback) {
        String host = head.host();
        if (isLoopback && host != null && !isTrustedHost(host)) {
            throw createDenial("without tokens, the Host header must be localhost or an IP address");
        }
        String origin = head.origin();
        String fetchSite = head.fetchSite();
        if ((origin != null && !origin.equalsIgnoreCase(originPrefix + host))
                || (fetchSite != null && !fetchSite.equals("same-origin") && !fetchSite.equals("none"))) {
            throw createDenial("without tokens, requests from a web page on another origin are refused");
        }
    }

    /** DNS rebinding needs a name that its owner can point at loopback, which excludes these. */
    private boolean isTrustedHost(String host) {
        int portIndex = host.lastIndexOf(':');
        String name = portIndex > host.lastIndexOf(']') ? host.substring(0, portIndex) : host;
        return name.equalsIgnoreCase(bindHostName)
                || name.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name);
    }

    private static String formatRole(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    private static ApiException createDenial(String message) {
        return new ApiException(ApiError.PERMISSION_DENIED, message);
    }

    /** The access of one request or stream. Its token is hashed again only when the tokens change. Owned by one thread. */
    public final class Session {
        private final RequestHead head;
        private final boolean isLoopback;
        private @Nullable List<Token> checkedTokens;

        /** Null until the client is authenticated, and empty if the server needs no token. */
        private @Nullable List<Token> entries;

        public Session(RequestHead head, boolean isLoopback) {
            this.head = head;
            this.isLoopback = isLoopback;
        }

        /** Throws a 401, a 403 or a 503 unless the client has a role now. */
        @SuppressWarnings("ReferenceEquality") // AccessState replaces the list at each change.
        public void authenticate() {
            checkRemoval();
            List<Token> tokens = state.getTokens();
            if (entries == null || tokens != checkedTokens) {
                if (tokens == null) {
                    checkSameOrigin(head, isLoopback);
                }
                entries = tokens == null ? List.of() : findEntries(head.authorization(), tokens);
                checkedTokens = tokens;
            }
        }

        /** Returns the name of the client's token, which is empty without one. Call it after {@link #authenticate} has succeeded. */
        public String getTokenName() {
            return requireNonNull(entries).isEmpty() ? "" : entries.getLast().getName();
        }

        /** Returns true if the client has every right. Call it after {@link #authenticate} has succeeded. */
        public boolean isAdmin() {
            return requireNonNull(entries).isEmpty()
                    || entries.stream().anyMatch(entry -> entry.getRole() == Role.ADMIN);
        }

        /** Throws a 403 unless the client may call route. Call it after {@link #authenticate} has succeeded. */
        public void checkRoute(Route route) {
            for (int index = 0; index < requireNonNull(entries).size(); index++) {
                if (route.permitsRole(entries.get(index).getRole())) {
                    return;
                }
            }
            if (!entries.isEmpty()) {
                throw createDenial("this call needs a token with the role " + formatRole(requireNonNull(route.role))
                        + ", and the given token has the role "
                        + formatRole(entries.getLast().getRole()));
            }
        }
    }
}
