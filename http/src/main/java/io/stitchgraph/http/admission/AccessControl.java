package io.stitchgraph.http.admission;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.NetUtil;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.http.request.Route;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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

    /** Throws a 401, a 403 or a 503 unless the request is permitted. requiredRole is null for a public route. */
    public void checkAccess(RequestHead head, @Nullable Role requiredRole, boolean isLoopback) {
        boolean isReadinessProbe = requiredRole == null && Route.findByTarget(head.target()) == Route.READY;
        if (requiredRole != null || isReadinessProbe) {
            checkRemoval();
        }
        if (isReadinessProbe) {
            checkCertificateExpiry();
        }
        if (requiredRole != null) {
            checkRole(findRole(head, isLoopback, state.getTokenHashes()), requiredRole);
        }
    }

    private void checkRemoval() {
        String removalReason = state.getRemovalReason();
        if (removalReason != null) {
            throw new ApiException(ApiError.UNAVAILABLE, removalReason);
        }
    }

    private Role findRole(RequestHead head, boolean isLoopback, @Nullable Map<Role, List<byte[]>> tokenHashes) {
        if (tokenHashes == null) {
            checkSameOrigin(head, isLoopback);
            return Role.ADMIN;
        }
        return authenticate(head.authorization(), tokenHashes);
    }

    private static void checkRole(Role role, Role requiredRole) {
        if (role.compareTo(requiredRole) < 0) {
            throw createDenial("this call needs a token with the role " + formatRole(requiredRole)
                    + ", and the given token has the role " + formatRole(role));
        }
    }

    private void checkCertificateExpiry() {
        String expiry = state.describeExpiredCertificate();
        if (expiry != null) {
            throw new ApiException(ApiError.UNAVAILABLE, expiry);
        }
    }

    private static Role authenticate(@Nullable String authorization, Map<Role, List<byte[]>> tokenHashes) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(ApiError.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        // The head has one char for each byte, so ISO-8859-1 restores the bytes that the client sent.
        byte[] hash =
                hashToken(authorization.substring(BEARER_PREFIX.length()).trim().getBytes(ISO_8859_1));
        Role grantedRole = null;
        for (Role role : Role.values()) {
            for (byte[] knownHash : tokenHashes.getOrDefault(role, List.of())) {
                if (MessageDigest.isEqual(hash, knownHash)) {
                    grantedRole = role;
                }
            }
        }
        if (grantedRole == null) {
            throw new ApiException(ApiError.UNAUTHENTICATED, "the bearer token is not valid for this cluster");
        }
        return grantedRole;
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

    /** The access of one stream. Its token is hashed again only when the tokens change. Owned by one thread. */
    public final class Session {
        private final RequestHead head;
        private final boolean isLoopback;
        private @Nullable Map<Role, List<byte[]>> checkedHashes;
        private @Nullable Role role;

        public Session(RequestHead head, boolean isLoopback) {
            this.head = head;
            this.isLoopback = isLoopback;
        }

        /** Throws the refusal unless the client has a role now. */
        @SuppressWarnings("ReferenceEquality") // AccessState replaces the map at each change.
        public void authenticate() {
            checkRemoval();
            Map<Role, List<byte[]>> tokenHashes = state.getTokenHashes();
            if (role == null || tokenHashes != checkedHashes) {
                role = findRole(head, isLoopback, tokenHashes);
                checkedHashes = tokenHashes;
            }
        }

        /** Call it after {@link #authenticate} has succeeded. */
        public void checkRole(Role requiredRole) {
            AccessControl.checkRole(Objects.requireNonNull(role), requiredRole);
        }
    }
}
