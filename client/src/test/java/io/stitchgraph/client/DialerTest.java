package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class DialerTest {
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final AtomicLong skippedNanos = new AtomicLong();
    private Dialer dialer = new Dialer(() -> System.nanoTime() + skippedNanos.get());

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void usesAddressWithOldestFailure() throws Exception {
        List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.3"));
        int port;
        try (var second = new ServerSocket(0, 10, addresses.get(1))) {
            port = second.getLocalPort();
            assertThat(openChannel(addresses, port)).isEqualTo(second.getLocalSocketAddress());

            try (var first = new ServerSocket(port, 10, addresses.get(0))) {
                assertThat(openChannel(addresses, first.getLocalPort())).isEqualTo(second.getLocalSocketAddress());

                dialer.avoidAddress(second.getLocalSocketAddress());
                assertThat(openChannel(addresses, port)).isEqualTo(first.getLocalSocketAddress());
            }
        }

        assertThatThrownBy(() -> openChannel(addresses, port)).hasMessageContaining("127.0.0.2");
    }

    /** Linux drops the connection requests to a socket whose backlog is full. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void waitsOnlyOnceForAddressThatDropsPacketsAndReturnsToIt() throws Exception {
        List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.3"));
        try (var first = new ServerSocket(0, 1, addresses.get(0));
                var second = new ServerSocket(first.getLocalPort(), 1000, addresses.get(1))) {
            int port = first.getLocalPort();
            new Socket(addresses.get(0), port).close();
            new Socket(addresses.get(0), port).close();
            assertThat(openChannel(addresses, port)).isEqualTo(second.getLocalSocketAddress());

            skippedNanos.set(TimeUnit.MINUTES.toNanos(1));
            long startNanos = System.nanoTime();
            assertThat(openChannel(addresses, port)).isEqualTo(second.getLocalSocketAddress());
            assertThat(System.nanoTime() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(2));

            first.accept().close();
            first.accept().close();
            for (int count = 0; !openChannel(addresses, port).equals(first.getLocalSocketAddress()); count++) {
                assertThat(count).isLessThan(100);
                TimeUnit.MILLISECONDS.sleep(100);
            }
        }
    }

    @Test
    void followsOrderOfResolver() throws Exception {
        List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.3"));
        try (var first = new ServerSocket(0, 10, addresses.get(0));
                var second = new ServerSocket(first.getLocalPort(), 10, addresses.get(1))) {
            assertThat(openChannel(addresses, first.getLocalPort())).isEqualTo(first.getLocalSocketAddress());
            assertThat(openChannel(List.of(addresses.get(1), addresses.get(0)), first.getLocalPort()))
                    .isEqualTo(second.getLocalSocketAddress());
        }
    }

    @Test
    void avoidsAddressWhoseHandshakeHasFailed() throws Exception {
        List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.3"));
        try (var first = new ServerSocket(0, 10, addresses.get(0));
                var second = new ServerSocket(first.getLocalPort(), 10, addresses.get(1))) {
            URI url = URI.create("https://127.0.0.2:" + first.getLocalPort());
            try (var connector = new Connector(new ClientOptions(List.of(url)))) {
                dialer = connector.dialer;
                var failure = new CompletableFuture<Throwable>();
                connector.connect(new IoLoop(loops.next()), url, false, Channel::close, failure::complete);
                try (Socket socket = first.accept()) {
                    assertThat(socket.getInputStream().read()).isNotNegative();
                }
                failure.get(20, TimeUnit.SECONDS);
            }

            assertThat(openChannel(addresses, first.getLocalPort())).isEqualTo(second.getLocalSocketAddress());
        }
    }

    private SocketAddress openChannel(List<InetAddress> addresses, int port) throws Exception {
        var result = new CompletableFuture<Channel>();
        ServerAuthority server = ServerAuthority.parseUrl(URI.create("http://graph.test:" + port));
        dialer.openChannel(loops.next(), server, addresses, result::complete, result::completeExceptionally);
        return result.get(20, TimeUnit.SECONDS).remoteAddress();
    }
}
