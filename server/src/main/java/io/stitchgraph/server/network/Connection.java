package io.stitchgraph.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Network;
import java.io.IOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to another server: its handshake, its inbound frames and its liveness. Owned by the event loop.
 *
 * <p>A side that has received data and sent nothing for two ticks sends a keepalive. A side that has sent data and
 * received nothing for {@link #TIMEOUT_TICKS} closes the connection, and so does not wait for TCP's retransmission
 * backoff. An idle connection carries no packets. Timeouts count ticks and not time, so a pause of this process does not
 * expire them.
 *
 * <p>In a large cluster most connections carry one call and its response, and then nothing for seconds. There a single
 * frame neither starts the timeout nor needs a keepalive, which would add two packets to each call.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    static final int TIMEOUT_TICKS = 12;
    private static final int KEEPALIVE_TICKS = 2;
    /** After a restart in a large cluster many handshakes queue, and closing a slow one would waste its work. */
    private static final int LARGE_CLUSTER_HANDSHAKE_TICKS = 3 * TIMEOUT_TICKS;

    private static final int STOPPED = -1;

    private enum State {
        HANDSHAKING,
        ESTABLISHED,
        /** Another connection has replaced this one. It delivers the frames that are in flight, and then closes. */
        RETIRED,
        CLOSED
    }

    private final TcpNetwork network;
    private final Channel channel;
    private final boolean isInitiator;
    private final FrameCodec codec = new FrameCodec();
    private @Nullable Peer peer;
    private State state = State.HANDSHAKING;
    private long ticksInState;
    private int ticksWithoutReply = STOPPED;
    private int ticksOwingReply = STOPPED;
    private boolean hasUnansweredFrame;
    private boolean hasFrameToAnswer;
    private long unwrittenBytes;
    private long peerEpoch;

    /** @param peer the server that this side connects to, or null for an accepted connection */
    Connection(TcpNetwork network, Channel channel, @Nullable Peer peer) {
        this.network = network;
        this.channel = channel;
        this.peer = peer;
        this.isInitiator = peer != null;
    }

    boolean isInitiator() {
        return isInitiator;
    }

    /** Returns true if the handshake ended so recently that the peer may have been connecting at the same time. */
    boolean isNew() {
        return ticksInState < TIMEOUT_TICKS / 2;
    }

    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    void sendFrame(byte[] bytes, int length) {
        if (hasUnansweredFrame || !network.isLargeCluster()) {
            ticksWithoutReply = Math.max(ticksWithoutReply, 0);
        }
        hasUnansweredFrame = true;
        writeBuffer(FrameCodec.encodeFrame(channel.alloc(), bytes, length));
    }

    void retire() {
        enterState(State.RETIRED);
    }

    /** A handshake in progress is checked when it ends. */
    void closeUnlessAdmitted() {
        if (peer != null
                && state != State.HANDSHAKING
                && !network.getAdmission().admitsPeer(peer.getId(), peerEpoch)) {
            close("one of the two servers has left the cluster");
        }
    }

    void handleTick() {
        ticksInState++;
        if (state != State.ESTABLISHED) {
            boolean isExtended = state == State.HANDSHAKING && network.isLargeCluster();
            if (ticksInState >= (isExtended ? LARGE_CLUSTER_HANDSHAKE_TICKS : TIMEOUT_TICKS)) {
                close("the handshake timed out");
            }
        } else if (ticksWithoutReply != STOPPED && ++ticksWithoutReply >= TIMEOUT_TICKS) {
            // A reset discards the kernel's send queue, which would deliver old frames after a partition heals.
            // Netty closes the socket before it reports that, and an option cannot be set in between.
            if (channel.isOpen()) {
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
            }
            close("the peer stopped responding");
        } else if (ticksOwingReply != STOPPED && ++ticksOwingReply >= KEEPALIVE_TICKS) {
            writeBuffer(FrameCodec.encodeKeepalive(channel.alloc()));
        }
    }

    void close(String reason) {
        if (state == State.CLOSED) {
            return;
        }
        enterState(State.CLOSED);
        network.removeConnection(this);
        channel.close();
        if (peer != null) {
            peer.handleClose(this, reason);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (peer == null) {
            return;
        }
        int peerId = peer.getId();
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            sendHandshake(peerId, null);
            return;
        }
        // The handshake holds the settings, so it goes only to a verified peer.
        tls.handshakeFuture().addListener(result -> {
            try {
                if (result.isSuccess()) {
                    verifyCertificate(peerId);
                    sendHandshake(peerId, null);
                }
            } catch (SSLPeerUnverifiedException exception) {
                exceptionCaught(context, exception);
            }
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("the peer closed the connection");
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws SSLPeerUnverifiedException {
        ticksWithoutReply = STOPPED;
        hasUnansweredFrame = false;
        while (state != State.CLOSED) {
            boolean isHandshake = state == State.HANDSHAKING;
            byte[] frame = codec.decodeFrame(
                    input, isHandshake && !isInitiator ? Handshake.MAX_BYTES : Network.MAX_FRAME_BYTES);
            if (codec.isInsidePayload() || (frame != null && (hasFrameToAnswer || !network.isLargeCluster()))) {
                ticksOwingReply = Math.max(ticksOwingReply, 0);
            }
            hasFrameToAnswer |= frame != null;
            if (frame == null) {
                return;
            } else if (isHandshake) {
                handleHandshake(frame);
            } else if (peer != null) {
                network.deliverFrame(peer.getId(), frame);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Error) {
            network.getLoop().reportFailure(cause);
        }
        // The message for a stream that is not TLS contains that stream's bytes.
        String reason = cause instanceof NotSslRecordException
                ? "the peer does not use TLS"
                : String.valueOf(cause.getMessage());
        if (state != State.CLOSED && (cause instanceof SSLException || !(cause instanceof IOException))) {
            network.logRejection(channel.remoteAddress(), reason);
        }
        close(reason);
    }

    private void handleHandshake(byte[] frame) throws SSLPeerUnverifiedException {
        PeerAdmission admission = network.getAdmission();
        Handshake handshake = Handshake.decode(frame, admission.getClusterId(), admission.getServerId());
        int senderId = handshake.senderId();
        if (peer == null) {
            verifyCertificate(senderId);
            sendHandshake(senderId, handshake);
        } else if (peer.getId() != senderId) {
            throw new CorruptDataException("peer has serverId=" + senderId + ", expected " + peer.getId());
        }
        String refusal = admission.checkHandshake(handshake, last -> network.deliverFrame(senderId, last));
        if (refusal != null) {
            network.logRejection(channel.remoteAddress(), refusal);
            close(refusal);
            network.closeUnadmittedConnections();
        } else if (state == State.HANDSHAKING) {
            peerEpoch = handshake.placementEpoch();
            enterState(State.ESTABLISHED);
            peer = network.getPeer(senderId);
            peer.handleEstablished(this);
        }
    }

    private void verifyCertificate(int peerId) throws SSLPeerUnverifiedException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        String clusterId = network.getAdmission().getClusterId();
        if (tls != null
                && !PeerTls.isIssuedFor(
                        (X509Certificate) tls.engine().getSession().getPeerCertificates()[0], clusterId, peerId)) {
            throw new SSLPeerUnverifiedException(
                    "the peer's certificate lacks the name " + PeerTls.getCertificateName(clusterId, peerId));
        }
    }

    private void sendHandshake(int receiverId, @Nullable Handshake request) {
        byte[] frame =
                network.getAdmission().createHandshake(receiverId, request).encode();
        sendFrame(frame, frame.length);
    }

    private void writeBuffer(ByteBuf buffer) {
        ticksOwingReply = STOPPED;
        hasFrameToAnswer = false;
        int byteCount = buffer.readableBytes();
        ChannelFuture write = channel.writeAndFlush(buffer);
        if (!write.isSuccess()) {
            unwrittenBytes += byteCount;
            network.addQueuedBytes(byteCount);
            write.addListener(_ -> {
                unwrittenBytes -= byteCount;
                network.addQueuedBytes(-byteCount);
                if (!write.isSuccess()) {
                    close("a write failed");
                }
            });
        }
    }

    private void enterState(State newState) {
        state = newState;
        ticksInState = 0;
    }
}
