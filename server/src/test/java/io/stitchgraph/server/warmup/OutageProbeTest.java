package io.stitchgraph.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ServerAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageProbeTest {
    @Test
    void detectsOutageUnlessAnotherServerListens() throws Exception {
        InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
        try (var listening = new ServerSocket(0, 8, loopback);
                var refusing = new Socket()) {
            refusing.bind(new InetSocketAddress(loopback, 0));
            List<ServerAddress> servers =
                    List.of(createAddress(0, refusing.getLocalPort()), createAddress(1, listening.getLocalPort()));

            assertThat(OutageProbe.detectOutage(servers, 2)).isFalse();
            assertThat(OutageProbe.detectOutage(servers, 1)).isTrue();
            assertThat(OutageProbe.detectOutage(servers.subList(1, 2), 1)).isTrue();
        }
    }

    private static ServerAddress createAddress(int serverId, int port) {
        return new ServerAddress(serverId, "", "http://127.0.0.1:" + port, "machine", "");
    }
}
