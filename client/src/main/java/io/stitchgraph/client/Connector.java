package io.stitchgraph.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens HTTP/1.1 channels, with TLS and host name verification for https URLs. Immutable. */
final class Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_CHUNK_BYTES = 1 << 16;

    private final @Nullable SslContext sslContext;
    final @Nullable String authorization;

    Connector(ClientOptions options) {
        boolean needsTls = options.urls.stream().anyMatch(Connector::isSecure);
        this.sslContext = needsTls ? createSslContext(options.caFile) : null;
        this.authorization = options.token == null ? null : "Bearer " + options.token;
    }

    /** Returns true if url has the security level of the configured URLs, so that it may receive the token. */
    boolean hasSameScheme(URI url) {
        return isSecure(url) == (sslContext != null);
    }

    ChannelFuture connect(EventLoop eventLoop, URI url, ChannelHandler handler) {
        String host = url.getHost().replaceAll("[\\[\\]]", ""); // An IPv6 literal has brackets only in a URL.
        return new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null && isSecure(url)) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), host, url.getPort()));
                        }
                        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES);
                        channel.pipeline().addLast(new HttpClientCodec(config, false, false), handler);
                    }
                })
                .connect(host, url.getPort());
    }

    private static boolean isSecure(URI url) {
        return url.getScheme().equals("https");
    }

    private static SslContext createSslContext(@Nullable Path caFile) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            if (caFile != null) {
                builder.trustManager(caFile.toFile());
            }
            return builder.build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("caFile=" + caFile + " must be a readable PEM file of certificates", e);
        }
    }
}
