package io.stitchgraph.http.admission;

import io.netty.handler.ssl.SslContext;
import io.stitchgraph.http.request.Role;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What decides access to a listener and may change while it runs. A new instance means plain HTTP without tokens.
 * Thread-safe.
 */
public final class AccessState {
    /** The certificate in file that expires first. */
    public record CertificateExpiry(String file, Instant time) {}

    private volatile @Nullable SslContext sslContext;
    private volatile @Nullable CertificateExpiry certificateExpiry;
    private volatile @Nullable List<Token> tokens;
    private volatile @Nullable String removalReason;

    /** Applies to later connections. */
    public void setSslContext(SslContext newContext) {
        sslContext = newContext;
    }

    public void setCertificateExpiry(CertificateExpiry expiry) {
        certificateExpiry = expiry;
    }

    /** Takes the entries of each role, as {@link Token} parses them. Applies to later requests, also on open connections. */
    public void setTokenHashes(Map<Role, List<String>> entries) {
        tokens = Arrays.stream(Role.values())
                .flatMap(role -> entries.getOrDefault(role, List.of()).stream().map(entry -> new Token(role, entry)))
                .toList();
    }

    /** Makes the listener refuse the API and the readiness probe for good. */
    public void setRemovalReason(String reason) {
        removalReason = reason;
    }

    public @Nullable SslContext getSslContext() {
        return sslContext;
    }

    /** Returns null unless a certificate has expired. */
    public @Nullable String describeExpiredCertificate() {
        CertificateExpiry expiry = certificateExpiry;
        return expiry != null && Instant.now().isAfter(expiry.time())
                ? "a certificate expired at " + expiry.time() + "; the log names its file"
                : null;
    }

    public @Nullable CertificateExpiry getCertificateExpiry() {
        return certificateExpiry;
    }

    /** Returns them in the order of their roles, or null if the server needs no token. */
    public @Nullable List<Token> getTokens() {
        return tokens;
    }

    @Nullable
    public String getRemovalReason() {
        return removalReason;
    }
}
