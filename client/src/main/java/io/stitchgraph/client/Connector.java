package io.stitchgraph.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Opens channels, with TLS and host name verification for https URLs, and holds the credentials. Name lookups and the
 * cryptography of handshakes run on threads of their own, so they delay no call. Thread-safe.
 */
final class Connector implements AutoCloseable {
    private static final int THREADS_PER_POOL = 2;
    private static final long THREAD_IDLE_SECONDS = 10;

    final Dialer dialer = new Dialer(System::nanoTime);

    private final HostResolver resolver = new HostResolver();
    private final boolean usesTls;
    private final @Nullable SSLContext callerContext;
    private final @Nullable SslContext httpContext;
    private final @Nullable SslContext streamContext;
    private final @Nullable Supplier<String> tokenSupplier;
    private final boolean refusesClearText;
    private final ThreadPoolExecutor resolverThreads = createThreadPool("stitchgraph-resolver");
    private final ThreadPoolExecutor handshakeThreads = createThreadPool("stitchgraph-handshake");

    Connector(ClientOptions options) {
        if (options.sslContext != null && options.caFile != null) {
            throw new IllegalArgumentException("sslContext and caFile=" + options.caFile + " must not both be set");
        }
        usesTls = options.urls.stream().anyMatch(Connector::isSecure);
        callerContext = options.sslContext;
        boolean needsContext = usesTls && callerContext == null;
        httpContext = needsContext ? ServerTrust.createSslContext(options.caFile) : null;
        streamContext = needsContext && !options.httpOnly ? ServerTrust.createHttp2Context(options.caFile) : null;
        tokenSupplier = options.tokenSupplier;
        refusesClearText = tokenSupplier != null && !options.allowClearTextToken;
        for (URI url : options.urls) {
            if (refusesClearText && ClientOptions.isClearText(url)) {
                throw new IllegalArgumentException(describeClearText(url));
            }
        }
    }

    /** Returns why a URL that is not among the configured ones may not receive a request, or null if it may. */
    @Nullable
    String findRefusal(URI url) {
        if (isSecure(url) != usesTls) {
            return "url=" + url + " must have the scheme of the client's URLs";
        }
        return refusesClearText && ClientOptions.isClearText(url) ? describeClearText(url) : null;
    }

    /** Returns the value of the Authorization header, or throws UNAUTHENTICATED if the token supplier fails. */
    @Nullable
    String getAuthorization() {
        try {
            return tokenSupplier == null ? null : "Bearer " + ClientOptions.requireToken(tokenSupplier.get());
        } catch (RuntimeException e) {
            throw new StitchgraphException(ErrorCode.UNAUTHENTICATED, "the token supplier failed: " + e, e);
        }
    }

    /** Runs one of the callbacks on loop, later. The channel is then ready for the protocol's handlers. */
    void connect(IoLoop loop, URI url, boolean isHttp2, Consumer<Channel> onConnect, Consumer<Throwable> onFailure) {
        ServerAuthority server = ServerAuthority.parseUrl(url);
        Consumer<Channel> onOpen =
                isSecure(url) ? channel -> startTls(channel, server, isHttp2, onConnect, onFailure) : onConnect;
        resolverThreads.execute(() -> {
            try {
                List<InetAddress> addresses = resolver.resolveHost(server.host());
                loop.submit(() -> dialer.openChannel(loop.eventLoop, server, addresses, onOpen, onFailure));
            } catch (UnknownHostException e) {
                loop.submit(() -> onFailure.accept(new IOException("cannot resolve host=" + server.host())));
            }
        });
    }

    static String describeFailure(Throwable cause) {
        // A TLS engine's own message is generic. Its cause names the certificate problem.
        Throwable detail = cause instanceof SSLException ? Objects.requireNonNullElse(cause.getCause(), cause) : cause;
        String message = Objects.requireNonNullElse(
                detail.getMessage(), detail.getClass().getSimpleName());
        return cause instanceof SSLException ? "TLS error (check the CA file and the URL): " + message : message;
    }

    @Override
    public void close() {
        resolverThreads.shutdown();
        handshakeThreads.shutdown();
    }

    private void startTls(
            Channel channel,
            ServerAuthority server,
            boolean isHttp2,
            Consumer<Channel> onConnect,
            Consumer<Throwable> onFailure) {
        SslHandler tls;
        try {
            tls = new SslHandler(createEngine(channel, server, isHttp2), handshakeThreads);
        } catch (RuntimeException e) {
            channel.close();
            onFailure.accept(e);
            return;
        }
        // The handshake's future reports the same exception.
        ChannelInboundHandlerAdapter exceptionSink = new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        };
        channel.pipeline().addLast(tls, exceptionSink);
        SocketAddress address = channel.remoteAddress();
        tls.handshakeFuture().addListener(handshake -> {
            if (!handshake.isSuccess()) {
                dialer.avoidAddress(address);
                onFailure.accept(handshake.cause());
            } else if (isHttp2 && !ApplicationProtocolNames.HTTP_2.equals(findProtocol(tls))) {
                channel.close();
                onFailure.accept(new IOException("the server does not offer HTTP/2"));
            } else {
                channel.pipeline().remove(exceptionSink);
                onConnect.accept(channel);
            }
        });
    }

    /** SslHandler knows the negotiated protocol only of the engines that Netty creates. */
    private @Nullable String findProtocol(SslHandler tls) {
        return callerContext == null ? tls.applicationProtocol() : tls.engine().getApplicationProtocol();
    }

    private SSLEngine createEngine(Channel channel, ServerAuthority server, boolean isHttp2) {
        if (callerContext == null) {
            return Objects.requireNonNull(isHttp2 ? streamContext : httpContext)
                    .newEngine(channel.alloc(), server.host(), server.port());
        }
        SSLEngine engine = callerContext.createSSLEngine(server.host(), server.port());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        if (isHttp2) {
            parameters.setApplicationProtocols(new String[] {ApplicationProtocolNames.HTTP_2});
        }
        engine.setSSLParameters(parameters);
        return engine;
    }

    private static ThreadPoolExecutor createThreadPool(String name) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                THREADS_PER_POOL,
                THREADS_PER_POOL,
                THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static boolean isSecure(URI url) {
        return url.getScheme().equals("https");
    }

    private static String describeClearText(URI url) {
        return "url=" + url + " would get the token in clear text; use https, or call setAllowClearTextToken(true)";
    }
}
