package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class TransportTest {
    @Test
    void setsMinRetransmissionTimeoutAndToleratesRefusal() {
        try (var loop = new NettyEventLoop(_ -> {})) {
            Channel channel = new Bootstrap()
                    .group(loop.getIoLoop())
                    .channel(Transport.getChannelClass())
                    .handler(new ChannelInboundHandlerAdapter())
                    .register()
                    .syncUninterruptibly()
                    .channel();
            Transport.requestMinRetransmissionTimeout(channel, 20_000);
            Transport.requestMinRetransmissionTimeout(channel, Integer.MAX_VALUE); // Every kernel refuses this.
            // This setting came with the same kernel as the socket option.
            assumeTrue(Epoll.isAvailable() && Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms")));
            assertThat(channel.config().getOption(Transport.TCP_RTO_MIN_US)).isEqualTo(20_000);
        }
    }
}
