package io.stitchgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest extends StreamFixture {
    @TempDir
    Path directory;

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=test-ca")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private StubServer startTlsServer(X509Bundle authority, String certifiedAddress) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=server")
                .addSanIpAddress(certifiedAddress)
                .buildIssuedBy(authority);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        return register(new StubServer(server, StubServer.respondWith(200, StubServer.CONNECTED)));
    }

    private StitchgraphClient createTlsClient(StubServer server, X509Bundle authority) throws IOException {
        return createClient(new ClientOptions(List.of(URI.create("https://127.0.0.1:" + server.getPort())))
                .setCaFile(Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()))
                .setToken("secret")
                .setTimeout(Duration.ofSeconds(20))
                .setMaxAttempts(1));
    }

    @Test
    void sendsTokenOverVerifiedConnectionOnly() throws Exception {
        X509Bundle authority = createAuthority();
        StubServer server = startTlsServer(authority, "127.0.0.1");
        StitchgraphClient client = createTlsClient(server, authority);
        assertThat(client.readConnected("a", "b", ReadMode.FRESH).connected()).isTrue();
        assertThat(server.requests.get(0).authorization()).isEqualTo("Bearer secret");

        StubServer plainServer = startServer(StubServer.neverRespond());
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.getStatus(plainServer.getUrl()));
        assertThat(plainServer.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsOverTlsWithCaFileOrCallersContext(boolean usesCallersContext) throws Exception {
        X509Bundle authority = createAuthority();
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=server")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        SslContext serverContext = SslContextBuilder.forServer(identity.toKeyManagerFactory())
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        "http/1.1",
                        "h2"))
                .build();
        StubStreamServer server = register(new StubStreamServer(1, 0, serverContext));
        server.publishRouting(createRouting(List.of(server)));
        ClientOptions options = createStreamOptions(server);
        if (usesCallersContext) {
            options.setSslContext(createClientContext(authority));
        } else {
            options.setCaFile(Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
        }
        assertThat(createRoutedClient(options).writeEdges(EDGES)).isEqualTo(1);
        assertThat(server.requests).hasSize(1);
    }

    @Test
    void verifiesHostNameWithCallersContext() throws Exception {
        X509Bundle authority = createAuthority();
        StubServer server = startTlsServer(authority, "127.0.0.2");
        StitchgraphClient client =
                createClient(new ClientOptions(List.of(URI.create("https://127.0.0.1:" + server.getPort())))
                        .setSslContext(createClientContext(authority))
                        .setMaxAttempts(1));
        assertThat(assertFails(ErrorCode.CONNECTION_FAILED, client::readVersion))
                .hasCauseInstanceOf(SSLException.class);
    }

    private static SSLContext createClientContext(X509Bundle authority) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
        return context;
    }

    @Test
    void verifiesHostNameWithUnderscore() throws Exception {
        X509Bundle authority = createAuthority();
        Path caFile = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
        assertThat(runHandshake(caFile, authority, "graph_db_1")).isTrue();
        assertThatThrownBy(() -> runHandshake(caFile, authority, "graph_db_2"))
                .hasStackTraceContaining("lacks the DNS name graph_db_1");
        assertThatThrownBy(() -> runHandshake(caFile, createAuthority(), "graph_db_1"))
                .hasCauseInstanceOf(SSLException.class);
    }

    /** Connects to graph_db_1 in memory, since that name does not resolve. */
    private static boolean runHandshake(Path caFile, X509Bundle issuer, String certifiedName) throws Exception {
        // The builder refuses an underscore too, so this is the DER of one DNS name.
        String names = "30%02x82%02x%s"
                .formatted(
                        certifiedName.length() + 2,
                        certifiedName.length(),
                        HexFormat.of().formatHex(certifiedName.getBytes(US_ASCII)));
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=server")
                .addExtensionOctetString("2.5.29.17", false, HexFormat.of().parseHex(names))
                .buildIssuedBy(issuer);
        var client = new EmbeddedChannel();
        var server = new EmbeddedChannel(SslContextBuilder.forServer(identity.toKeyManagerFactory())
                .build()
                .newHandler(client.alloc()));
        SslHandler handler = ServerTrust.createSslContext(caFile).newHandler(client.alloc(), "graph_db_1", 7400);
        client.pipeline().addLast(handler);
        while (!client.outboundMessages().isEmpty()) {
            server.writeInbound(client.outboundMessages().remove());
            while (!server.outboundMessages().isEmpty()) {
                client.writeInbound(server.outboundMessages().remove());
            }
        }
        return handler.handshakeFuture().isSuccess();
    }

    @Test
    void rejectsCertificateOfOtherAuthorityOrHost() throws Exception {
        X509Bundle authority = createAuthority();
        for (StubServer server :
                List.of(startTlsServer(createAuthority(), "127.0.0.1"), startTlsServer(authority, "127.0.0.2"))) {
            StitchgraphClient client = createTlsClient(server, authority);
            assertThat(assertFails(ErrorCode.CONNECTION_FAILED, () -> client.writeBans(List.of("a"), true)))
                    .isNotInstanceOf(UnknownOutcomeException.class)
                    .hasMessageContaining("check the CA file")
                    .hasCauseInstanceOf(SSLException.class);
            assertThat(server.requests).isEmpty();
        }
    }
}
