package io.stitchgraph.server.network;

import io.netty.handler.ssl.SslContext;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * Mutual TLS between servers. Both contexts verify the peer's chain against the trusted CAs. A DNS subject alternative
 * name binds a certificate to a cluster and a server id, so that one server cannot connect as another, even if several
 * clusters share a CA.
 */
public record PeerTls(SslContext initiatorContext, SslContext acceptorContext) {
    private static final int DNS_NAME_TYPE = 2;
    private static final String DOMAIN = ".stitchgraph.internal";

    /** Returns the name that the certificate of serverId must contain. It is never resolved. */
    public static String getCertificateName(String clusterId, int serverId) {
        return "server-" + serverId + "." + clusterId + DOMAIN;
    }

    /** Returns the subject of the CA that is generated for a cluster. */
    public static String getAuthorityName(String clusterId) {
        return "CN=Stitchgraph cluster " + clusterId;
    }

    /** The name of releases up to 0.3.0 lacks the cluster, so it counts only if the issuer is the cluster's own CA. */
    public static boolean isIssuedFor(X509Certificate certificate, String clusterId, int serverId) {
        return hasName(certificate, getCertificateName(clusterId, serverId))
                || (hasName(certificate, "server-" + serverId + DOMAIN)
                        && certificate.getIssuerX500Principal().equals(new X500Principal(getAuthorityName(clusterId))));
    }

    private static boolean hasName(X509Certificate certificate, String dnsName) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null && names.contains(List.of(DNS_NAME_TYPE, dnsName));
        } catch (CertificateParsingException exception) {
            return false;
        }
    }
}
