package io.stitchgraph.server;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.admission.AccessState.CertificateExpiry;
import io.stitchgraph.server.ServerSecurity.PemFiles;
import io.stitchgraph.server.network.PeerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the tokens and certificates equal to the files, and warns of their expiry. It compares contents, so it works
 * however the files are replaced. Files that do not load leave the previous ones in use. Used by one thread at a time.
 */
final class SecurityReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SecurityReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration WARNING_INTERVAL = Duration.ofDays(1);

    /** Receives renewed peer contexts. hasTrustChanged is true if a CA is no longer trusted. */
    interface PeerTlsListener {
        void setTls(PeerTls tls, boolean hasTrustChanged);
    }

    private final Path configFile;
    private final ServerConfig config;
    private final AccessState access;
    private byte[] configBytes = new byte[0];
    private ServerConfig.Security configured;
    private PemFiles files;
    private ServerSecurity security;
    private @Nullable String loggedFailure;
    private Instant nextWarningTime = Instant.MIN;

    /** Loads the files into access, or throws. config must have a security section. */
    SecurityReloader(Path configFile, ServerConfig config, AccessState access) throws IOException {
        this.configFile = configFile;
        this.config = config;
        this.access = access;
        configured = requireNonNull(config.security());
        files = PemFiles.read(configFile, configured);
        security =
                ServerSecurity.load(files, config.clusterId(), config.server().id());
        access.setTokenHashes(configured.tokenHashes());
        publishCertificates();
    }

    PeerTls getPeerTls() {
        return security.peerTls();
    }

    void startThread(PeerTlsListener listener) {
        Thread.ofPlatform().name("security-reloader").daemon().start(() -> {
            while (true) {
                warnAboutExpiry(Instant.now());
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                reloadFiles(listener);
            }
        });
    }

    /** The tokens come first, so that a bad certificate cannot delay a revocation, nor the reverse. */
    void reloadFiles(PeerTlsListener listener) {
        String failure = null;
        try {
            reloadTokens();
        } catch (IOException exception) {
            failure = "the previous tokens stay in use: " + exception;
        }
        try {
            reloadCertificates(listener);
        } catch (IOException exception) {
            failure = failure != null ? failure : "the previous certificates stay in use: " + exception.getMessage();
        }
        if (failure != null && !failure.equals(loggedFailure)) {
            LOGGER.warn("{}", failure);
        }
        loggedFailure = failure;
    }

    private void reloadTokens() throws IOException {
        // Parsing a large cluster's configuration every second would be most of an idle server's work.
        byte[] newBytes = Files.readAllBytes(configFile);
        if (Arrays.equals(newBytes, configBytes)) {
            return;
        }
        ServerConfig newConfig = ServerConfig.read(configFile);
        ServerConfig.Security newSecurity = newConfig.security();
        if (newSecurity == null || !newConfig.clusterId().equals(config.clusterId())) {
            throw new IOException(configFile + " must keep its clusterId and its security section");
        }
        boolean haveTokensChanged = !newSecurity.tokenHashes().equals(configured.tokenHashes());
        configBytes = newBytes;
        configured = newSecurity;
        if (haveTokensChanged) {
            access.setTokenHashes(configured.tokenHashes());
            LOGGER.info("reloaded the token hashes from {}", configFile);
        }
    }

    private void reloadCertificates(PeerTlsListener listener) throws IOException {
        PemFiles newFiles = PemFiles.read(configFile, configured);
        if (newFiles.equals(files)) {
            return;
        }
        if (!newFiles.httpCertificate().equals(files.httpCertificate())) {
            ServerSecurity.requireUnexpired(newFiles.httpCertificate());
        }
        security = ServerSecurity.load(
                newFiles, config.clusterId(), config.server().id());
        boolean hasTrustChanged =
                !newFiles.ca().parseCertificates().containsAll(files.ca().parseCertificates());
        files = newFiles;
        publishCertificates();
        listener.setTls(security.peerTls(), hasTrustChanged);
        LOGGER.info(
                "reloaded the certificates; the first expires at {}",
                security.expiry().time());
    }

    private void publishCertificates() {
        access.setSslContext(security.httpContext());
        access.setCertificateExpiry(security.expiry());
        nextWarningTime = security.expiry().time().minus(WARNING_PERIOD);
    }

    private void warnAboutExpiry(Instant now) {
        if (now.isBefore(nextWarningTime)) {
            return;
        }
        CertificateExpiry expiry = security.expiry();
        nextWarningTime = now.plus(WARNING_INTERVAL);
        if (now.isBefore(expiry.time())) {
            nextWarningTime = nextWarningTime.isBefore(expiry.time()) ? nextWarningTime : expiry.time();
            LOGGER.warn(
                    "certificate {} expires at {}; replace it, which needs no restart", expiry.file(), expiry.time());
        } else {
            LOGGER.error(
                    "certificate {} expired at {}; replace it, which needs no restart", expiry.file(), expiry.time());
        }
    }
}
