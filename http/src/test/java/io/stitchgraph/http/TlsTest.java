package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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

/** A real server uses BoringSSL where it loads, and else the JDK. The two differ in how a connection ends. */
@ParameterizedClass
@CsvSource({"OPENSSL, TLSv1.3", "OPENSSL, TLSv1.2", "JDK, TLSv1.3", "JDK, TLSv1.2"})
class TlsTest {
    private static final String BAN = "{'nodes':['a'],'banned':true}";
    private static final String TOKEN_HEADER = "Authorization: Bearer write-token";
    private static final String READ = RawClient.formatHead("GET", "/v1/connected?a=a&b=a", TOKEN_HEADER);

    @AutoClose
    private final TestServer server;

    private final boolean allowsHalfClose;
    private final RawClient transport;
    private final RawClient client;

    TlsTest(SslProvider provider, String protocol) throws Exception {
        allowsHalfClose = protocol.equals("TLSv1.3");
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
    void answersRequestThatPrecedesCloseNotify() throws Exception {
        assumeTrue(allowsHalfClose);
        server.service.isHolding = true;
        client.send(READ);
        Runnable completion = server.takeHeldCallback();
        client.socket.shutdownOutput();
        int timeoutMillis = transport.socket.getSoTimeout();
        transport.socket.setSoTimeout(2000);
        // A read ends with a timeout only while the server keeps the connection open.
        assertThatThrownBy(() -> client.socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        transport.socket.setSoTimeout(timeoutMillis);
        completion.run();
        assertThat(client.readUntilClose()).startsWith("HTTP/1.1 200").contains("\"connected\":false");
    }

    @Test
    void answersEveryPipelinedRequestThatPrecedesCloseNotify() throws IOException {
        assumeTrue(allowsHalfClose);
        client.send(RawClient.formatPost("/v1/bans", "{'nodes':['a'],'banned':true}", TOKEN_HEADER)
                .repeat(3));
        client.socket.shutdownOutput();
        for (int version = 1; version <= 3; version++) {
            client.readResponse().assertJson("{'version':" + version + "}");
        }
        assertThat(client.readUntilClose()).isEmpty();
    }

    @Test
    void closesAtCloseNotifyOfTls12WhileRequestRuns() throws Exception {
        assumeFalse(allowsHalfClose);
        server.service.isHolding = true;
        client.send(READ);
        Runnable completion = server.takeHeldCallback();
        client.socket.shutdownOutput();
        transport.readUntilClose();
        assertThat(transport.socket.getInputStream().read()).isEqualTo(-1);
        completion.run();
    }

    @Test
    void closesConnectionAfterCloseNotify() throws IOException {
        client.get("/health/live").assertJson("{'live':true}");
        client.socket.shutdownOutput();
        transport.readUntilClose();
        assertThat(transport.socket.getInputStream().read()).isEqualTo(-1);
    }
}
