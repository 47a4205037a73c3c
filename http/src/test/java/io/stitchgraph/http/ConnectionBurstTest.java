package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.request.Limits;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionBurstTest {
    @Test
    void acceptsNoMoreSocketsWhileBusyThreadHoldsTooMany() throws Exception {
        var threadRelease = new CompletableFuture<Void>();
        List<Socket> sockets = new ArrayList<>();
        try (var server = new TestServer(new Limits(200, 1 << 20, 1 << 20, 1, 1, 1, 600_000, 600_000), null, null)) {
            try {
                // The listener has the other HTTP thread, and every second socket goes to this one.
                server.protocolLoop.execute(threadRelease::join);
                while (sockets.size() < 800) {
                    sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
                }
                List<Socket> lastSockets = sockets.subList(798, 800);
                for (Socket socket : lastSockets) {
                    socket.getOutputStream().write("GET /missing HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
                }
                Thread.sleep(2000);

                for (Socket socket : lastSockets) {
                    assertThat(socket.getInputStream().available()).isZero();
                }
            } finally {
                for (Socket socket : sockets) {
                    socket.close();
                }
                threadRelease.complete(null);
            }
            assertThat(server.connect().get("/health/live").status()).isEqualTo(200);
        }
    }
}
