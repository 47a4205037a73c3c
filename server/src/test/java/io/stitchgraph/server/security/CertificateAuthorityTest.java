package io.stitchgraph.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.server.security.CertificateAuthority.Credentials;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
    @Test
    void selectsTheCertificateOfItsKeyFromABundle() throws Exception {
        Credentials own = CertificateAuthority.create("own").getCredentials();
        String otherPem = CertificateAuthority.create("other").getCredentials().certificatePem();

        var loaded =
                CertificateAuthority.load(new Credentials(otherPem + own.certificatePem() + otherPem, own.keyPem()));

        assertThat(loaded.getCredentials().certificatePem()).isEqualTo(own.certificatePem());
        assertThatThrownBy(() -> CertificateAuthority.load(new Credentials(otherPem, own.keyPem())))
                .hasMessageContaining("no certificate for the CA's key");
    }
}
