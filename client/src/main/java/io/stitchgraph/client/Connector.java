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
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Opens HTTP/1.1 channels, with TLS and host name verification for https URLs. Immutable. */
final class Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_CHUNK_BYTES = 1 << 16;

    private final @Nullable SslContext sslContext;
    private final boolean refusesClearText;
    final @Nullable String authorization;

    Connector(ClientOptions options) {
        boolean needsTls = options.urls.stream().anyMatch(Connector::isSecure);
        this.sslContext = needsTls ? ServerTrust.createSslContext(options.caFile) : null;
        this.authorization = options.token == null ? null : "Bearer " + options.token;
        this.refusesClearText = options.token != null && !options.allowClearTextToken;
        for (URI url : options.urls) {
            if (refusesClearText && ClientOptions.isClearText(url)) {
                throw new IllegalArgumentException(describeClearText(url));
            }
        }
    }

    /** Returns why a URL that is not among the configured ones may not receive a request, or null if it may. */
    @Nullable
    String findRefusal(URI url) {
        if (isSecure(url) != (sslContext != null)) {
            return "url=" + url + " must have the scheme of the client's URLs";
        }
        return refusesClearText && ClientOptions.isClearText(url) ? describeClearText(url) : null;
    }

    ChannelFuture connect(EventLoop eventLoop, URI url, ChannelHandler handler) {
        ServerAuthority server = ServerAuthority.parseUrl(url);
        return new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null && isSecure(url)) {
                            channel.pipeline()
                                    .addLast(sslContext.newHandler(channel.alloc(), server.host(), server.port()));
                        }
                        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES);
                        channel.pipeline().addLast(new HttpClientCodec(config, false, false), handler);
                    }
                })
                .connect(server.host(), server.port());
    }

    private static boolean isSecure(URI url) {
        return url.getScheme().equals("https");
    }

    private static String describeClearText(URI url) {
        return "url=" + url + " would get the token in clear text; use https, or call setAllowClearTextToken(true)";
    }
}
