package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.stitchgraph.http.request.Limits;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A real server uses BoringSSL where it loads, and else the JDK. The two differ in how a connection ends. */
@ParameterizedClass
@CsvSource({"OPENSSL, TLSv1.3", "OPENSSL, TLSv1.2", "JDK, TLSv1.3", "JDK, TLSv1.2"})
class TlsTest {
    private static final String BAN = "{'nodes':['a'],'banned':true}";
    private static final String TOKEN_HEADER = "Authorization: Bearer write-token";

    @AutoClose
    private final TestServer server;

    private final RawClient transport;
    private final RawClient client;

    TlsTest(SslProvider provider, String protocol) throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server = TestServer.startWithTokens(SslContextBuilder.forServer(certificate.toKeyManagerFactory())
                .sslProvider(provider)
                .protocols(protocol)
                .build());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        transport = server.connect();
        Socket socket = context.getSocketFactory()
                .createSocket(transport.socket, "localhost", server.getPort(), /* autoClose= */ false);
        ((SSLSocket) socket).startHandshake();
        client = new RawClient(socket);
    }

    @Test
    void servesPipelinedAndLargeResponses() throws IOException {
        server.addStar("hub:1", 30_000);
        client.send(RawClient.formatHead("GET", "/v1/members?node=hub:1&limit=100000", TOKEN_HEADER)
                + RawClient.formatPost("/v1/bans", BAN, TOKEN_HEADER));
        assertThat(client.readResponse().parseJson().get("members")).hasSize(30_001);
        client.readResponse().assertJson("{'version':2}");
    }

    @Test
    void deliversPayloadTooLargeToClientThatSendsTheWholeBodyFirst() throws IOException {
        client.post("/v1/bans", " ".repeat(Limits.MAX_BODY_BYTES + 1), TOKEN_HEADER)
                .assertError(413, "PAYLOAD_TOO_LARGE");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "close_notify ends both directions")
    void answersRequestThatPrecedesCloseNotify() throws Exception {
        server.service.isHolding = true;
        client.send(RawClient.formatHead("GET", "/v1/connected?a=a&b=a", TOKEN_HEADER));
        Runnable completion = server.takeHeldCallback();
        client.socket.shutdownOutput();
        transport.socket.setSoTimeout(2000);
        // A read of the transport ends with a timeout only while the server keeps the connection open.
        assertThatThrownBy(() -> transport.socket.getInputStream().readAllBytes())
                .isInstanceOf(SocketTimeoutException.class);
        completion.run();
        assertThat(transport.socket.getInputStream().read()).isNotNegative();
    }

    /** A connection that stayed open would buffer all later input, because the closed engine consumes none. */
    @Test
    void closesConnectionAfterCloseNotify() throws IOException {
        client.get("/health/live").assertJson("{'live':true}");
        client.socket.shutdownOutput();
        transport.readUntilClose();
        assertThat(transport.socket.getInputStream().read()).isEqualTo(-1);
    }
}
