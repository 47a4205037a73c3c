package io.stitchgraph.server.security;

import io.netty.util.NetUtil;
import io.stitchgraph.server.network.PeerTls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority. All keys are ECDSA P-256. A running server never needs this class. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    private final X509CertificateHolder certificate;
    private final PrivateKey privateKey;

    /** A certificate and its PKCS #8 private key. */
    public record Credentials(String certificatePem, String keyPem) {
        @Override
        public String toString() {
            return certificatePem;
        }
    }

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey privateKey) {
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    public static CertificateAuthority create(String clusterId) throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        var name = new X500Name(PeerTls.getAuthorityName(clusterId));
        X509v3CertificateBuilder builder = startCertificate(name, name, keys.getPublic(), VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
    }

    /** The certificates may be a bundle, as during a change of the CA. The key selects one of them. */
    public static CertificateAuthority load(Credentials credentials) throws IOException, GeneralSecurityException {
        if (!(parsePem(credentials.keyPem()) instanceof PrivateKeyInfo keyInfo)) {
            throw new IOException("the CA's key file must contain an unencrypted PKCS #8 key");
        }
        PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
        var bundle = new ByteArrayInputStream(credentials.certificatePem().getBytes(StandardCharsets.UTF_8));
        for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(bundle)) {
            if (isKeyPair(certificate.getPublicKey(), key)) {
                return new CertificateAuthority(new X509CertificateHolder(certificate.getEncoded()), key);
            }
        }
        throw new IOException(
                "the CA's certificate file has no certificate for the CA's key, which must be an ECDSA key");
    }

    private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
        try {
            signature.initSign(privateKey);
            byte[] signed = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signed);
        } catch (InvalidKeyException | SignatureException _) {
            return false; // One of the keys has another algorithm or curve.
        }
    }

    public Credentials getCredentials() throws IOException {
        return encodeCredentials(certificate, privateKey);
    }

    /** Issues a certificate that names the server for its peers and hosts (DNS names or IP addresses) for its clients. */
    public Credentials issueCertificate(String clusterId, int serverId, String... hosts)
            throws IOException, GeneralSecurityException {
        return issueCertificate(
                PeerTls.getCertificateName(clusterId, serverId), List.of(hosts), generateKeys(), VALIDITY);
    }

    /** Issues a certificate for keys that expires after validity. */
    public Credentials issueCertificate(String peerName, List<String> hosts, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        GeneralName[] names = Stream.concat(Stream.of(peerName), hosts.stream())
                .map(CertificateAuthority::createAlternativeName)
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = startCertificate(
                        certificate.getSubject(), new X500Name("CN=" + peerName), keys.getPublic(), validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        return encodeCredentials(signCertificate(builder, privateKey), keys.getPrivate());
    }

    private static GeneralName createAlternativeName(String host) {
        String bareHost = host.replace("[", "").replace("]", "");
        boolean isIpAddress = NetUtil.isValidIpV4Address(bareHost) || NetUtil.isValidIpV6Address(bareHost);
        return new GeneralName(isIpAddress ? GeneralName.iPAddress : GeneralName.dNSName, bareHost);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, X500Name subject, PublicKey key, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key));
        } catch (OperatorCreationException exception) {
            throw new GeneralSecurityException("the CA's key must be an ECDSA key", exception);
        }
    }

    private static Credentials encodeCredentials(X509CertificateHolder certificate, PrivateKey key) throws IOException {
        return new Credentials(
                formatPem("CERTIFICATE", certificate.getEncoded()), formatPem("PRIVATE KEY", key.getEncoded()));
    }

    private static String formatPem(String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    private static Object parsePem(String text) throws IOException {
        try (var parser = new PEMParser(new StringReader(text))) {
            return parser.readObject();
        }
    }
}
