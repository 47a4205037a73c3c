package io.stitchgraph.server.network;

import io.netty.handler.ssl.SslContext;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;

/**
 * Mutual TLS between servers. Both contexts verify the peer's chain against the cluster's CA. A certificate is bound to
 * a server id by a DNS subject alternative name, so that one server cannot speak for another.
 */
public record PeerTls(SslContext initiatorContext, SslContext acceptorContext) {
    private static final int DNS_NAME_TYPE = 2;

    /** Returns the name that the certificate of serverId must contain. It is never resolved. */
    public static String getCertificateName(int serverId) {
        return "server-" + serverId + ".stitchgraph.internal";
    }

    public static boolean isIssuedFor(X509Certificate certificate, int serverId) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null && names.contains(List.of(DNS_NAME_TYPE, getCertificateName(serverId)));
        } catch (CertificateParsingException exception) {
            return false;
        }
    }
}
