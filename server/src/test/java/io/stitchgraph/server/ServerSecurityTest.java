package io.stitchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSsl;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.stitchgraph.http.admission.AccessSettings;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.server.network.PeerTls;
import io.stitchgraph.server.network.TestEndpoint;
import io.stitchgraph.server.security.CertificateAuthority;
import io.stitchgraph.server.security.CertificateAuthority.Credentials;
import io.stitchgraph.server.security.Tokens;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ServerSecurityTest {
    private static final String NAME = PeerTls.getCertificateName("test", 0);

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
        var other = CertificateAuthority.create("test");
        writeCredentials(other.issueCertificate("test", 1, "127.0.0.1"));
        Files.writeString(path.resolve("ca.pem"), other.getCredentials().certificatePem(), StandardOpenOption.APPEND);
        assertRefusedInBothDirections(loadFiles("test", 1));
    }

    @Test
    void refusesCertificateOfAnotherServer() throws Exception {
        assertRefusedInBothDirections(loadTls(authority, 2, 2));
    }

    @Test
    void refusesToStartWithCertificateOfAnotherServer() {
        assertThatThrownBy(() -> loadTls(authority, 2, 1)).hasMessageContaining("server-1.test.stitchgraph.internal");
    }

    @Test
    void refusesCertificateOfAnotherClusterUnderSharedAuthority() throws Exception {
        authority = CertificateAuthority.create("corporate");
        writeCredentials(authority.issueCertificate("staging", 1, "127.0.0.1"));
        assertThatThrownBy(() -> loadFiles("test", 1)).hasMessageContaining("server-1.test.stitchgraph.internal");
        assertRefusedInBothDirections(loadFiles("staging", 1));
    }

    @Test
    void acceptsNameWithoutClusterOnlyFromClustersOwnAuthority() throws Exception {
        writeCredentials(issueCertificate("server-1.stitchgraph.internal", "EC", Duration.ofDays(1)));
        try (var released = new TestEndpoint("test", 1, 0, loadFiles("test", 1));
                var renewed = new TestEndpoint("test", 0, 0, loadTls(authority, 0, 0))) {
            released.setPeerPort(0, renewed.port);
            released.sendText(0, "frame");
            assertThat(renewed.frames.take().describeFrame()).isEqualTo("1:frame");
        }

        authority = CertificateAuthority.create("corporate");
        writeCredentials(issueCertificate("server-1.stitchgraph.internal", "EC", Duration.ofDays(1)));
        assertThatThrownBy(() -> loadFiles("test", 1)).hasMessageContaining("lacks the DNS name");
        assertRefusedInBothDirections(loadFiles("corporate", 1));
    }

    @Test
    void loadsRsaKeyAndNamesUnsupportedKeyType() throws Exception {
        writeCredentials(issueCertificate(NAME, "RSA", Duration.ofDays(1)));
        assertThat(loadFiles("test", 0)).isNotNull();
        writeCredentials(issueCertificate(NAME, "Ed25519", Duration.ofDays(1)));
        assertThatThrownBy(() -> loadFiles("test", 0)).hasMessageContainingAll("server.pem", "key type Ed25519");
    }

    @Test
    void refusesToStartWithExpiredOrUntrustedCertificate() throws Exception {
        writeCredentials(issueCertificate(NAME, "EC", Duration.ofHours(-1)));
        assertThatThrownBy(() -> loadFiles("test", 0)).hasMessageContainingAll("server.pem", "Expired");
        writeCredentials(CertificateAuthority.create("test").issueCertificate("test", 0, "127.0.0.1"));
        assertThatThrownBy(() -> loadFiles("test", 0)).hasMessageContainingAll("server.pem", "ca.pem");
    }

    @Test
    void reloadsTokensAtOnceAndCertificateWhenItsKeyHasArrived() throws Exception {
        writeCredentials(issueCertificate(NAME, "EC", Duration.ofHours(1)));
        var access = new AccessState();
        var reloader = new SecurityReloader(path.resolve("config.json"), writeConfig("old"), access);
        var oldContext = access.getSslContext();
        List<Boolean> trustChanges = new ArrayList<>();
        SecurityReloader.PeerTlsListener listener = (_, hasTrustChanged) -> trustChanges.add(hasTrustChanged);

        Credentials renewed = issueCertificate(NAME, "EC", Duration.ofDays(90));
        Files.writeString(path.resolve("server.pem"), renewed.certificatePem());
        writeConfig("new");
        reloader.reloadFiles(listener);
        assertThat(AccessSettings.create(access, List.of()).tokenHashes().get(Role.READ))
                .containsExactly(Tokens.hashToken("new"));
        assertThat(access.getSslContext()).isSameAs(oldContext);
        assertThat(access.getCertificateExpiry().time()).isBefore(Instant.now().plus(Duration.ofDays(1)));

        writeCredentials(renewed);
        Files.writeString(path.resolve("config.json"), "{");
        reloader.reloadFiles(listener);
        reloader.reloadFiles(listener);
        assertThat(access.getTokens()).hasSize(1);
        assertThat(access.getSslContext()).isNotSameAs(oldContext);
        assertThat(access.getCertificateExpiry().time()).isAfter(Instant.now().plus(Duration.ofDays(89)));

        authority = CertificateAuthority.create("test");
        writeCredentials(authority.issueCertificate("test", 0, "127.0.0.1"));
        reloader.reloadFiles(listener);
        assertThat(trustChanges).containsExactly(false, true);
    }

    @Test
    void keepsHttpCertificateUntilItsReplacementIsValid() throws Exception {
        writeCredentials(issueCertificate(NAME, "EC", Duration.ofDays(90)));
        writeHttpCertificate(-1, 1);
        ServerConfig config = TestConfigs.createConfig(
                "test",
                0,
                1,
                new ServerConfig.Security("ca.pem", "server.pem", "server.key", "http.pem", "http.key", Map.of()));
        JsonFiles.writeFile(path.resolve("config.json"), config);
        var access = new AccessState();
        var reloader = new SecurityReloader(path.resolve("config.json"), config, access);
        var oldContext = access.getSslContext();

        for (int startDay : new int[] {1, -2}) {
            writeHttpCertificate(startDay, startDay + 1);
            reloader.reloadFiles((_, _) -> {});
            assertThat(access.getSslContext()).isSameAs(oldContext);
        }
        writeHttpCertificate(-1, 2);
        reloader.reloadFiles((_, _) -> {});
        assertThat(access.getSslContext()).isNotSameAs(oldContext);
    }

    /** The days of the validity are relative to now. */
    private void writeHttpCertificate(int startDay, int endDay) throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=localhost")
                .notBefore(Instant.now().plus(Duration.ofDays(startDay)))
                .notAfter(Instant.now().plus(Duration.ofDays(endDay)))
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(path.resolve("http.pem"), bundle.getCertificatePEM());
        Files.writeString(path.resolve("http.key"), bundle.getPrivateKeyPEM());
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
        writeCredentials(issuer.issueCertificate("test", certifiedId, "127.0.0.1"));
        return loadFiles("test", serverId);
    }

    private Credentials issueCertificate(String peerName, String algorithm, Duration validity) throws Exception {
        return authority.issueCertificate(
                peerName,
                List.of("127.0.0.1"),
                KeyPairGenerator.getInstance(algorithm).generateKeyPair(),
                validity);
    }

    private void writeCredentials(Credentials credentials) throws Exception {
        Files.writeString(path.resolve("ca.pem"), authority.getCredentials().certificatePem());
        Files.writeString(path.resolve("server.pem"), credentials.certificatePem());
        Files.writeString(path.resolve("server.key"), credentials.keyPem());
    }

    private PeerTls loadFiles(String clusterId, int serverId) throws Exception {
        var files = ServerSecurity.PemFiles.read(path.resolve("config.json"), createSecurity("token"));
        return ServerSecurity.load(files, clusterId, serverId).peerTls();
    }

    private ServerConfig writeConfig(String token) throws Exception {
        ServerConfig config = TestConfigs.createConfig("test", 0, 1, createSecurity(token));
        JsonFiles.writeFile(path.resolve("config.json"), config);
        return config;
    }

    private static ServerConfig.Security createSecurity(String token) {
        return new ServerConfig.Security(
                "ca.pem",
                "server.pem",
                "server.key",
                "server.pem",
                "server.key",
                Map.of(Role.READ, List.of(Tokens.hashToken(token))));
    }
}
