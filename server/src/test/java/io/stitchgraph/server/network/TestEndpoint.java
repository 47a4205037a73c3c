package io.stitchgraph.server.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Network;
import io.stitchgraph.server.platform.NettyEventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A network on its own event loop and a loopback port, which records what it receives. */
public final class TestEndpoint implements Network.Listener, AutoCloseable {
    static final String CLUSTER_ID = "test";

    /** The listener reports this payload as malformed. */
    static final byte[] MALFORMED = "malformed".getBytes(UTF_8);

    public final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    public final BlockingQueue<Integer> disconnects = new LinkedBlockingQueue<>();
    public final int port;
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final NettyEventLoop loop = new NettyEventLoop(failures::add);
    final TcpNetwork network;

    public record Frame(int senderId, byte[] bytes) {
        public String describeFrame() {
            return senderId + ":" + new String(bytes, UTF_8);
        }
    }

    TestEndpoint(int serverId) {
        this(CLUSTER_ID, serverId, 0, null);
    }

    public TestEndpoint(String clusterId, int serverId, int requestedPort, PeerTls tls) {
        this(new PeerAdmission(clusterId, serverId, Map.of(), new PeerAdmission.Listener() {}), requestedPort, tls);
    }

    TestEndpoint(PeerAdmission admission, int requestedPort, PeerTls tls) {
        network = new TcpNetwork(loop, admission, tls);
        var binding = callOnLoop(
                () -> network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), requestedPort), this));
        port = ((InetSocketAddress) binding.syncUninterruptibly().channel().localAddress()).getPort();
    }

    public void setPeerPort(int peerId, int peerPort) {
        loop.execute(() -> network.setAddresses(Map.of(peerId, "127.0.0.1:" + peerPort)));
    }

    public void sendText(int peerId, String text) {
        sendBytes(peerId, text.getBytes(UTF_8));
    }

    void sendBytes(int peerId, byte[] bytes) {
        loop.execute(() -> network.sendFrame(peerId, bytes, bytes.length));
    }

    <T> T callOnLoop(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, loop).join();
    }

    @Override
    public void handleFrame(int senderId, byte[] frame) {
        if (Arrays.equals(frame, MALFORMED)) {
            throw new CorruptDataException("malformed test frame");
        }
        frames.add(new Frame(senderId, frame));
    }

    @Override
    public void handleDisconnect(int serverId) {
        disconnects.add(serverId);
    }

    @Override
    public void close() {
        loop.close();
        assertThat(failures).isEmpty();
    }
}
