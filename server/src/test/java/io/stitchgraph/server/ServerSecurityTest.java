package io.stitchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSsl;
import io.stitchgraph.server.network.PeerTls;
import io.stitchgraph.server.network.TestEndpoint;
import io.stitchgraph.server.security.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ServerSecurityTest {
    @TempDir
    Path path;

    private CertificateAuthority authority;

    @BeforeEach
    void createAuthority() throws Exception {
        authority =
                CertificateAuthority.load(CertificateAuthority.create("test").getCredentials());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void loadsBoringSsl() {
        assertThat(OpenSsl.versionString()).contains("BoringSSL");
    }

    @Test
    void exchangesFramesOverMutualTls() throws Exception {
        try (var first = new TestEndpoint("test", 0, 0, loadTls(authority, 0, 0));
                var second = new TestEndpoint("test", 1, 0, loadTls(authority, 1, 1))) {
            first.setPeerPort(1, second.port);
            String text = "x".repeat(1 << 20);
            first.sendText(1, text);
            assertThat(second.frames.take().describeFrame()).isEqualTo("0:" + text);
            second.sendText(0, "reply");
            assertThat(first.frames.take().describeFrame()).isEqualTo("1:reply");
        }
    }

    @Test
    void refusesPeerWithoutTls() throws Exception {
        assertRefusedInBothDirections(null);
    }

    @Test
    void refusesCertificateOfAnotherAuthority() throws Exception {
        assertRefusedInBothDirections(loadTls(CertificateAuthority.create("test"), 1, 1));
    }

    @Test
    void refusesCertificateOfAnotherServer() throws Exception {
        assertRefusedInBothDirections(loadTls(authority, 2, 2));
    }

    @Test
    void refusesToStartWithCertificateOfAnotherServer() {
        assertThatThrownBy(() -> loadTls(authority, 2, 1)).hasMessageContaining("server-1.stitchgraph.internal");
    }

    private void assertRefusedInBothDirections(PeerTls invalidTls) throws Exception {
        try (var valid = new TestEndpoint("test", 0, 0, loadTls(authority, 0, 0));
                var invalid = new TestEndpoint("test", 1, 0, invalidTls)) {
            invalid.setPeerPort(0, valid.port);
            invalid.sendText(0, "inbound");
            assertThat(invalid.disconnects.take()).isZero();
            valid.setPeerPort(1, invalid.port);
            valid.sendText(1, "outbound");
            assertThat(valid.disconnects.take()).isEqualTo(1);
            assertThat(valid.frames).isEmpty();
            assertThat(invalid.frames).isEmpty();
        }
    }

    /** Returns contexts that trust the test's authority and present a certificate from issuer. */
    private PeerTls loadTls(CertificateAuthority issuer, int certifiedId, int serverId) throws Exception {
        var credentials = issuer.issueCertificate(certifiedId, "127.0.0.1");
        Files.writeString(path.resolve("ca.pem"), authority.getCredentials().certificatePem());
        Files.writeString(path.resolve("server.pem"), credentials.certificatePem());
        Files.writeString(path.resolve("server.key"), credentials.keyPem());
        var security =
                new ServerConfig.Security("ca.pem", "server.pem", "server.key", "server.pem", "server.key", Map.of());
        return ServerSecurity.load(path.resolve("config.json"), security, serverId)
                .peerTls();
    }
}
