package io.stitchgraph.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Network;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.server.platform.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.commons.support.ReflectionSupport;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpNetworkTest {
    /** Longer than the time after which a silent or retired connection closes. */
    private static final long BEYOND_TIMEOUT_MILLIS = Connection.TIMEOUT_TICKS * 250 + 750;

    @AutoClose
    private final TestEndpoint first = new TestEndpoint(0);

    @AutoClose
    private final TestEndpoint second = new TestEndpoint(1);

    @BeforeEach
    void exchangeAddresses() {
        first.setPeerPort(1, second.port);
        second.setPeerPort(0, first.port);
    }

    @Test
    void survivesATimeoutOnASocketWhoseCloseIsNotYetReported() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // The connection is not in the pipeline, so it never learns of the close.
            Channel channel = new Bootstrap()
                    .group(first.loop.getIoLoop())
                    .channel(Transport.getChannelClass())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            first.callOnLoop(() -> {
                var connection = new Connection(first.network, channel, first.network.getPeer(1));
                byte[] handshake = encodeFrame(createHandshake(1).encode());
                assertThatNoException().isThrownBy(() -> {
                    connection.channelRead0(channel.pipeline().firstContext(), Unpooled.wrappedBuffer(handshake));
                    connection.sendFrame(handshake, 1);
                    channel.close();
                    for (int tick = 0; tick < Connection.TIMEOUT_TICKS; tick++) {
                        connection.handleTick();
                    }
                });
                return connection;
            });
            assertThat(first.disconnects.take()).isEqualTo(1);
        }
    }

    @Test
    void spreadsManyConnectionAttemptsOverRounds() throws Exception {
        var started = new CountDownLatch(100);
        long remainingCount = first.callOnLoop(() -> {
            for (int index = 0; index < 100; index++) {
                first.network.admitAttempt(started::countDown);
            }
            return started.getCount();
        });
        assertThat(remainingCount).isEqualTo(100 - 16);
        started.await();
    }

    @Test
    void deliversFramesOfEverySize() throws Exception {
        for (int size : List.of(0, 1, 7, 65_536, Network.MAX_FRAME_BYTES)) {
            byte[] expected = new byte[size];
            new Random(size).nextBytes(expected);
            first.sendBytes(1, expected);
            assertThat(Arrays.equals(second.frames.take().bytes(), expected)).isTrue();
        }
        first.sendText(0, "self");
        assertThat(first.frames.take().describeFrame()).isEqualTo("0:self");
    }

    @Test
    void keepsOneConnectionAndEveryFrameWhenBothSidesConnect() throws Exception {
        // Each side starts its attempt before either can accept the other's.
        var barrier = new Phaser(2);
        for (TestEndpoint endpoint : List.of(first, second)) {
            int peerId = endpoint.equals(first) ? 1 : 0;
            endpoint.loop.execute(() -> {
                barrier.arriveAndAwaitAdvance();
                endpoint.network.sendFrame(peerId, new byte[] {'a'}, 1);
            });
        }
        assertThat(first.frames.take().describeFrame()).isEqualTo("1:a");
        assertThat(second.frames.take().describeFrame()).isEqualTo("0:a");
        // Only keepalives answer this frame.
        first.sendText(1, "one way");
        assertThat(second.frames.take().describeFrame()).isEqualTo("0:one way");
        Thread.sleep(BEYOND_TIMEOUT_MILLIS);
        for (TestEndpoint endpoint : List.of(first, second)) {
            while (countConnections(endpoint) != 1) {
                Thread.sleep(10);
            }
            assertThat(endpoint.disconnects).isEmpty();
        }
    }

    @Test
    void repliesToServerWithoutKnownAddress() throws Exception {
        try (var added = new TestEndpoint(9)) {
            added.setPeerPort(0, first.port);
            added.sendText(0, "request");
            assertThat(first.frames.take().describeFrame()).isEqualTo("9:request");
            first.sendText(9, "reply");
            assertThat(added.frames.take().describeFrame()).isEqualTo("0:reply");
        }
    }

    @Test
    void reportsCloseAndRefusalThenReconnects() throws Exception {
        first.sendText(1, "before");
        second.frames.take();
        second.close();
        assertThat(first.disconnects.take()).isEqualTo(1);
        first.sendText(1, "refused");
        assertThat(first.disconnects.take()).isEqualTo(1);
        try (var restarted = new TestEndpoint(TestEndpoint.CLUSTER_ID, 1, second.port, null)) {
            first.sendText(1, "after");
            assertThat(restarted.frames.take().describeFrame()).isEqualTo("0:after");
        }
    }

    @Test
    void boundsQueueAndClosesSilentConnection() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            first.setPeerPort(1, listener.getLocalPort());
            first.sendText(1, "connect");
            try (Socket silent = listener.accept()) {
                silent.getOutputStream().write(encodeFrame(createHandshake(1).encode()));
                silent.getInputStream().readNBytes(encodeHandshake(0).length + FrameCodec.HEADER_BYTES);
                byte[] frame = new byte[1 << 20];
                for (int index = 0; index < 200; index++) {
                    first.sendBytes(1, frame);
                }
                assertThat(first.callOnLoop(first.network::getQueuedBytes))
                        .isLessThanOrEqualTo(Peer.MAX_QUEUED_BYTES + 2L * frame.length);
                assertThat(first.disconnects.take()).isEqualTo(1);
                assertThat(first.callOnLoop(first.network::getQueuedBytes)).isZero();
            }
        }
    }

    @Test
    void needsNoKeepaliveForOneFrameInLargeCluster() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            first.setPeerPort(1, listener.getLocalPort());
            first.callOnLoop(() -> IntStream.rangeClosed(1, TcpNetwork.MAX_SMALL_CLUSTER_PEERS + 1)
                    .mapToObj(first.network::getPeer)
                    .toList());
            first.sendText(1, "call");
            try (Socket silent = listener.accept()) {
                silent.getOutputStream().write(encodeFrame(createHandshake(1).encode()));
                assertThat(first.disconnects.poll(BEYOND_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                        .isNull();
                first.sendText(1, "retry");
                assertThat(first.disconnects.take()).isEqualTo(1);
            }
        }
    }

    @Test
    void answersSecondFrameWithKeepaliveInLargeCluster() throws Exception {
        for (TestEndpoint endpoint : List.of(first, second)) {
            endpoint.callOnLoop(() -> IntStream.rangeClosed(0, TcpNetwork.MAX_SMALL_CLUSTER_PEERS)
                    .mapToObj(endpoint.network::getPeer)
                    .toList());
        }
        first.sendText(1, "one");
        first.sendText(1, "two");
        assertThat(first.disconnects.poll(BEYOND_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .isNull();
        assertThat(second.frames).hasSize(2);
    }

    @Test
    void refusesOtherClusterAndOtherServerId() throws Exception {
        try (var foreign = new TestEndpoint("other", 1, 0, null)) {
            foreign.setPeerPort(0, first.port);
            foreign.sendText(0, "wrong cluster");
            assertThat(foreign.disconnects.take()).isZero();
        }
        second.setPeerPort(5, first.port);
        second.sendText(5, "wrong server");
        assertThat(second.disconnects.take()).isEqualTo(5);
        assertThat(first.frames).isEmpty();
    }

    @Test
    void closesConnectionOnMalformedOrOversizedFrame() throws Exception {
        byte[] oversizedHeader = new ByteWriter()
                .writeInt(Network.MAX_FRAME_BYTES + 1)
                .writeInt(0)
                .toByteArray();
        for (byte[] invalid : List.of(encodeFrame(TestEndpoint.MALFORMED), oversizedHeader)) {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), first.port)) {
                socket.getOutputStream().write(encodeHandshake(7));
                socket.getOutputStream().write(invalid);
                readUntilClosed(socket);
            }
            assertThat(first.disconnects.take()).isEqualTo(7);
        }
    }

    @Test
    void deliversNoDamagedFrameAndKeepsOtherConnections() throws Exception {
        second.sendText(0, "before");
        first.frames.take();
        var random = new Random(1);
        byte[] payload = new byte[40];
        random.nextBytes(payload);
        byte[] handshake = encodeHandshake(7);
        byte[] frame = encodeFrame(payload);
        for (int attempt = 0; attempt < 1000; attempt++) {
            byte[] stream = new ByteWriter()
                    .writeRaw(handshake, 0, handshake.length)
                    .writeRaw(frame, 0, frame.length)
                    .toByteArray();
            int damagedIndex = random.nextInt(stream.length);
            stream[damagedIndex] ^= (byte) random.nextInt(1, 256);
            if (attempt % 3 == 0) {
                // A valid checksum lets arbitrary bytes reach the handshake's decoder.
                byte[] content = createHandshake(7).encode();
                content[random.nextInt(content.length)] |= (byte) random.nextInt(128, 256);
                stream = encodeFrame(Arrays.copyOf(content, random.nextInt(content.length + 4)));
            }
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), first.port)) {
                socket.getOutputStream().write(stream);
                socket.shutdownOutput();
                readUntilClosed(socket);
            }
        }
        second.sendText(0, "after");
        assertThat(first.frames.take().describeFrame()).isEqualTo("1:after");
        assertThat(second.disconnects).isEmpty();
    }

    private static Handshake createHandshake(int senderId) {
        return new Handshake(
                TestEndpoint.CLUSTER_ID,
                senderId,
                0,
                ClusterVersionRange.SUPPORTED,
                0,
                List.of(),
                true,
                Handshake.Verdict.ADMITTED,
                new byte[0]);
    }

    private static byte[] encodeHandshake(int senderId) {
        return encodeFrame(createHandshake(senderId).encode());
    }

    private static byte[] encodeFrame(byte[] payload) {
        return new ByteWriter()
                .writeInt(payload.length)
                .writeInt(CheckedFiles.computeChecksum(payload, 0, payload.length))
                .writeRaw(payload, 0, payload.length)
                .toByteArray();
    }

    private static void readUntilClosed(Socket socket) throws IOException {
        try {
            socket.getInputStream().readAllBytes();
        } catch (SocketException exception) {
            assertThat(exception).hasMessageContaining("reset");
        }
    }

    private static int countConnections(TestEndpoint endpoint) throws Exception {
        var connections = (Collection<?>) ReflectionSupport.tryToReadFieldValue(
                        TcpNetwork.class.getDeclaredField("connections"), endpoint.network)
                .get();
        return endpoint.callOnLoop(connections::size);
    }
}
