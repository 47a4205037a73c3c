package io.stitchgraph.server;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.stitchgraph.http.Role;
import io.stitchgraph.server.network.PeerTls;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** A server's TLS contexts and token hashes. Netty uses BoringSSL where its native library loads, and else the JDK. */
record ServerSecurity(PeerTls peerTls, SslContext httpContext, Map<Role, List<byte[]>> tokenHashes) {
    static ServerSecurity load(Path configFile, ServerConfig.Security security, int serverId) throws IOException {
        File caFile = resolveFile(configFile, security.caFile());
        File certificateFile = resolveFile(configFile, security.peerCertificateFile());
        File keyFile = resolveFile(configFile, security.peerKeyFile());
        verifyCertificate(certificateFile.toPath(), serverId);
        var peerTls = new PeerTls(
                SslContextBuilder.forClient()
                        .keyManager(certificateFile, keyFile)
                        .trustManager(caFile)
                        .protocols("TLSv1.3")
                        .endpointIdentificationAlgorithm(null) // Connection checks the server id instead of the host.
                        .build(),
                SslContextBuilder.forServer(certificateFile, keyFile)
                        .trustManager(caFile)
                        .protocols("TLSv1.3")
                        .clientAuth(ClientAuth.REQUIRE)
                        .build());
        SslContext httpContext = SslContextBuilder.forServer(
                        resolveFile(configFile, security.httpCertificateFile()),
                        resolveFile(configFile, security.httpKeyFile()))
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        Map<Role, List<byte[]>> tokenHashes = new EnumMap<>(Role.class);
        security.tokenHashes()
                .forEach((role, hashes) -> tokenHashes.put(
                        role, hashes.stream().map(HexFormat.of()::parseHex).toList()));
        return new ServerSecurity(peerTls, httpContext, tokenHashes);
    }

    private static File resolveFile(Path configFile, String name) throws IOException {
        Path file = configFile.resolveSibling(name);
        if (!Files.isReadable(file)) {
            throw new IOException("cannot read " + file + ", which " + configFile + " names under security");
        }
        return file.toFile();
    }

    /** Reports at the start what would otherwise appear as failed handshakes on other servers. */
    private static void verifyCertificate(Path file, int serverId) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            certificate.checkValidity();
            if (!PeerTls.isIssuedFor(certificate, serverId)) {
                throw new CertificateException("it lacks the DNS name " + PeerTls.getCertificateName(serverId));
            }
        } catch (CertificateException exception) {
            throw new IOException("certificate " + file + " is not valid: " + exception.getMessage(), exception);
        }
    }
}
