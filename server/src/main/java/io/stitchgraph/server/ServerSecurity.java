package io.stitchgraph.server;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.http.admission.AccessState.CertificateExpiry;
import io.stitchgraph.server.network.PeerTls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A server's TLS contexts. Netty uses BoringSSL where its native library loads, and else the JDK. Loading reports what
 * would otherwise appear as failed handshakes on other servers and on clients.
 */
record ServerSecurity(PeerTls peerTls, SslContext httpContext, CertificateExpiry expiry) {
    /** Netty's BoringSSL engine signs with no other key type. */
    private static final Set<String> KEY_ALGORITHMS = Set.of("EC", "RSA");

    /** One file's content at one moment. */
    record PemFile(Path path, String text) {
        static PemFile read(Path configFile, String name) throws IOException {
            Path path = configFile.resolveSibling(name);
            if (!Files.isReadable(path)) {
                throw new IOException("cannot read " + path + ", which " + configFile + " names under security");
            }
            return new PemFile(path, Files.readString(path, StandardCharsets.ISO_8859_1));
        }

        InputStream openStream() {
            return new ByteArrayInputStream(text.getBytes(StandardCharsets.ISO_8859_1));
        }

        List<X509Certificate> parseCertificates() throws IOException {
            // A file may also hold the key, or text.
            String blocks = text.replaceAll("(?s)-----BEGIN (?!CERTIFICATE-).*?-----END [^\\n]*", "");
            try {
                List<X509Certificate> certificates =
                        CertificateFactory.getInstance("X.509")
                                .generateCertificates(new PemFile(path, blocks).openStream())
                                .stream()
                                .map(X509Certificate.class::cast)
                                .toList();
                if (certificates.isEmpty()) {
                    throw new CertificateException("the file has no certificate");
                }
                return certificates;
            } catch (CertificateException exception) {
                throw createRefusal(this, exception.getMessage());
            }
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    /** The files that the configuration names. */
    record PemFiles(PemFile ca, PemFile peerCertificate, PemFile peerKey, PemFile httpCertificate, PemFile httpKey) {
        static PemFiles read(Path configFile, ServerConfig.Security security) throws IOException {
            return new PemFiles(
                    PemFile.read(configFile, security.caFile()),
                    PemFile.read(configFile, security.peerCertificateFile()),
                    PemFile.read(configFile, security.peerKeyFile()),
                    PemFile.read(configFile, security.httpCertificateFile()),
                    PemFile.read(configFile, security.httpKeyFile()));
        }
    }

    static ServerSecurity load(PemFiles files, String clusterId, int serverId) throws IOException {
        List<X509Certificate> authorities = files.ca().parseCertificates();
        List<X509Certificate> peerChain = parseChain(files.peerCertificate());
        List<X509Certificate> httpChain = parseChain(files.httpCertificate());
        Instant httpStartTime = httpChain.getFirst().getNotBefore().toInstant();
        if (httpStartTime.isAfter(Instant.now())) {
            throw createRefusal(files.httpCertificate(), "its validity begins at " + httpStartTime);
        }
        if (!PeerTls.isIssuedFor(peerChain.getFirst(), clusterId, serverId)) {
            throw createRefusal(
                    files.peerCertificate(),
                    "it lacks the DNS name " + PeerTls.getCertificateName(clusterId, serverId)
                            + "; issue one with that name");
        }
        // Of several CA certificates with the issuer's name, the peers can use the one that lasts longest.
        Stream<CertificateExpiry> issuerExpiry = authorities.stream()
                .filter(ca ->
                        ca.getSubjectX500Principal().equals(peerChain.getLast().getIssuerX500Principal()))
                .max(Comparator.comparing(ServerSecurity::getExpiryTime))
                .stream()
                .map(ca -> new CertificateExpiry(files.ca().toString(), getExpiryTime(ca)));
        CertificateExpiry expiry = Stream.concat(
                        Stream.of(
                                findExpiry(files.peerCertificate(), peerChain),
                                findExpiry(files.httpCertificate(), httpChain)),
                        issuerExpiry)
                .min(Comparator.comparing(CertificateExpiry::time))
                .orElseThrow();
        return new ServerSecurity(createPeerTls(files, authorities), createHttpContext(files), expiry);
    }

    /** A start accepts an expired HTTP certificate, so that the server's replicas keep running. */
    static void requireUnexpired(PemFile certificate) throws IOException {
        Instant expiryTime = findExpiry(certificate, parseChain(certificate)).time();
        if (expiryTime.isBefore(Instant.now())) {
            throw createRefusal(certificate, "it expired at " + expiryTime);
        }
    }

    private static PeerTls createPeerTls(PemFiles files, List<X509Certificate> authorities) throws IOException {
        PemFile certificate = files.peerCertificate();
        try {
            var tls = new PeerTls(
                    SslContextBuilder.forClient()
                            .keyManager(
                                    certificate.openStream(), files.peerKey().openStream())
                            .trustManager(authorities)
                            .protocols("TLSv1.3")
                            .endpointIdentificationAlgorithm(null) // Connection checks the server's name instead.
                            .build(),
                    SslContextBuilder.forServer(
                                    certificate.openStream(), files.peerKey().openStream())
                            .trustManager(authorities)
                            .protocols("TLSv1.3")
                            .clientAuth(ClientAuth.REQUIRE)
                            .build());
            verifyHandshake(tls.initiatorContext(), tls.acceptorContext());
            return tls;
        } catch (SSLException | RuntimeException exception) {
            throw createRefusal(
                    certificate,
                    "it must be current, match the key %s, come from a CA in %s and allow server and client authentication: %s"
                            .formatted(files.peerKey(), files.ca(), describeCause(exception)));
        }
    }

    private static SslContext createHttpContext(PemFiles files) throws IOException {
        try {
            SslContext context = SslContextBuilder.forServer(
                            files.httpCertificate().openStream(),
                            files.httpKey().openStream())
                    .protocols("TLSv1.3", "TLSv1.2")
                    .applicationProtocolConfig(HttpServer.APPLICATION_PROTOCOLS)
                    .build();
            // Which CAs the clients trust is unknown here, so this handshake in memory tests only the key.
            verifyHandshake(
                    SslContextBuilder.forClient()
                            .trustManager(InsecureTrustManagerFactory.INSTANCE)
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    context);
            return context;
        } catch (SSLException | RuntimeException exception) {
            throw createRefusal(
                    files.httpCertificate(),
                    "it must match the key " + files.httpKey() + ": " + describeCause(exception));
        }
    }

    /** Connects the two contexts in memory. A failed handshake throws from writeInbound. */
    private static void verifyHandshake(SslContext clientContext, SslContext serverContext) throws SSLException {
        var client = new EmbeddedChannel();
        var server = new EmbeddedChannel();
        try {
            SslHandler serverHandler = serverContext.newHandler(server.alloc());
            server.pipeline().addLast(serverHandler);
            client.pipeline().addLast(clientContext.newHandler(client.alloc()));
            while (!client.outboundMessages().isEmpty()
                    || !server.outboundMessages().isEmpty()) {
                transferRecords(client, server);
                transferRecords(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new SSLException(
                        "the handshake did not end",
                        serverHandler.handshakeFuture().cause());
            }
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                channel.pipeline().close();
                channel.releaseOutbound();
            }
        }
    }

    private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.outboundMessages().remove());
        }
    }

    private static List<X509Certificate> parseChain(PemFile file) throws IOException {
        List<X509Certificate> chain = file.parseCertificates();
        var key = chain.getFirst().getPublicKey();
        if (!KEY_ALGORITHMS.contains(key.getAlgorithm())) {
            String type =
                    key instanceof EdECKey edwardsKey ? edwardsKey.getParams().getName() : key.getAlgorithm();
            throw createRefusal(file, "the key type " + type + " is not supported; use an ECDSA or RSA key");
        }
        return chain;
    }

    /** Later certificates of a chain may be cross-signed roots that no verifier needs, so only two count. */
    private static CertificateExpiry findExpiry(PemFile file, List<X509Certificate> chain) {
        return new CertificateExpiry(
                file.toString(),
                chain.stream()
                        .limit(2)
                        .map(ServerSecurity::getExpiryTime)
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    private static Instant getExpiryTime(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    private static String describeCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure.toString() : describeCause(cause);
    }

    private static IOException createRefusal(PemFile file, @Nullable String reason) {
        return new IOException("certificate " + file + " is not valid: " + reason);
    }
}
