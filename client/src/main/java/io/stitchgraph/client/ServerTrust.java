package io.stitchgraph.client;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's verification of a server's chain and host name. The JDK refuses every host name with an underscore, so such
 * a name must instead equal a DNS name of the certificate, with no wildcard.
 */
public final class ServerTrust extends X509ExtendedTrustManager {
    private static final Integer DNS_NAME_TYPE = 2;

    private final X509ExtendedTrustManager delegate;

    private ServerTrust(X509ExtendedTrustManager delegate) {
        this.delegate = delegate;
    }

    /** Returns a client context that trusts the certificates in caFile, or the JDK's trust store if it is null. */
    public static SslContext createSslContext(@Nullable Path caFile) {
        return createSslContext(caFile, SslContextBuilder.forClient());
    }

    /** Like {@link #createSslContext(Path)}, but it offers only HTTP/2. */
    static SslContext createHttp2Context(@Nullable Path caFile) {
        return createSslContext(
                caFile,
                SslContextBuilder.forClient()
                        .applicationProtocolConfig(new ApplicationProtocolConfig(
                                ApplicationProtocolConfig.Protocol.ALPN,
                                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                                ApplicationProtocolNames.HTTP_2)));
    }

    private static SslContext createSslContext(@Nullable Path caFile, SslContextBuilder builder) {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(caFile == null ? null : readTrustStore(caFile));
            return builder.endpointIdentificationAlgorithm("HTTPS")
                    .trustManager(new ServerTrust((X509ExtendedTrustManager) factory.getTrustManagers()[0]))
                    .build();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("caFile=" + caFile + " must be a readable PEM file of certificates", e);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        String host = engine.getPeerHost();
        if (host == null || !host.contains("_")) {
            delegate.checkServerTrusted(chain, authType, engine);
            return;
        }
        delegate.checkServerTrusted(chain, authType);
        Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
        if (names == null
                || names.stream()
                        .noneMatch(name ->
                                DNS_NAME_TYPE.equals(name.get(0)) && host.equalsIgnoreCase((String) name.get(1)))) {
            throw new CertificateException("the certificate lacks the DNS name " + host);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, engine);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }

    private static KeyStore readTrustStore(Path caFile) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream input = Files.newInputStream(caFile)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("ca-" + store.size(), certificate);
            }
        }
        if (store.size() == 0) {
            throw new CertificateException("the file has no certificate");
        }
        return store;
    }
}
