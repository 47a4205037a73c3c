package io.stitchgraph.server.network;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The send side for one other server. Owned by the event loop.
 *
 * <p>Frames go to the active connection, which either side may have opened. Without one they wait for one connection
 * attempt, and are dropped if it fails. A new connection replaces the active one, since its initiator evidently had
 * none. If both sides connect at once, both keep the connection that the lower id opened, and no frame is lost.
 */
final class Peer {
    /** A frame of any legal size is accepted while fewer bytes than this are queued. */
    static final long MAX_QUEUED_BYTES = TcpNetwork.MAX_TOTAL_QUEUED_BYTES / 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int FRAME_OVERHEAD_BYTES = 32;

    private final TcpNetwork network;
    private final int id;
    private final Queue<byte[]> waitingFrames = new ArrayDeque<>();
    private long waitingBytes;
    private @Nullable String address;
    private @Nullable Connection activeConnection;
    private @Nullable Connection pendingConnection;

    /** True from the start of the backoff until the attempt has succeeded or failed. */
    private boolean isConnecting;

    private long backoffNanos;
    private boolean isReportedDown;

    Peer(TcpNetwork network, int id) {
        this.network = network;
        this.id = id;
    }

    int getId() {
        return id;
    }

    void setAddress(@Nullable String newAddress) {
        boolean hasMoved = address != null && newAddress != null && !Objects.equals(address, newAddress);
        address = newAddress;
        if (hasMoved && activeConnection != null) {
            activeConnection.close("its address changed");
        }
    }

    void sendFrame(byte[] bytes, int length) {
        if (activeConnection != null) {
            if (activeConnection.getUnwrittenBytes() < MAX_QUEUED_BYTES
                    && (activeConnection.getUnwrittenBytes() == 0 || network.hasQueueCapacity())) {
                activeConnection.sendFrame(bytes, length);
            }
        } else if (address != null) {
            if (waitingBytes < MAX_QUEUED_BYTES && network.hasQueueCapacity()) {
                waitingFrames.add(Arrays.copyOf(bytes, length));
                addWaitingBytes(length + FRAME_OVERHEAD_BYTES);
            }
            if (!isConnecting) {
                isConnecting = true;
                network.getLoop().schedule(backoffNanos, () -> network.admitAttempt(this::startAttempt));
            }
        }
    }

    void setPendingConnection(Connection connection) {
        pendingConnection = connection;
    }

    void handleEstablished(Connection connection) {
        if (connection.equals(pendingConnection)) {
            pendingConnection = null;
            isConnecting = false;
        }
        Connection previous = activeConnection;
        if (previous != null && previous.isNew() && isOpenedByLowerId(previous) && !isOpenedByLowerId(connection)) {
            connection.retire();
            return;
        }
        if (previous != null) {
            previous.retire();
        }
        activeConnection = connection;
        backoffNanos = 0;
        if (isReportedDown) {
            isReportedDown = false;
            LOGGER.info("server {} is reachable", id);
        }
        for (byte[] frame : waitingFrames) {
            connection.sendFrame(frame, frame.length);
        }
        clearWaitingFrames();
    }

    void handleClose(Connection connection, String reason) {
        if (connection.equals(pendingConnection)) {
            handleFailedAttempt(reason);
        } else if (connection.equals(activeConnection)) {
            activeConnection = null;
            reportDisconnect(reason);
        }
    }

    void handleFailedAttempt(String reason) {
        pendingConnection = null;
        isConnecting = false;
        if (activeConnection == null) {
            clearWaitingFrames();
            reportDisconnect(reason);
        }
    }

    private void startAttempt() {
        if (activeConnection != null || address == null) {
            isConnecting = false;
            clearWaitingFrames();
        } else {
            network.resolveAddress(address, this::openConnection, this::handleFailedAttempt);
        }
    }

    private void openConnection(InetSocketAddress socketAddress) {
        if (activeConnection == null) {
            network.openConnection(this, socketAddress);
        } else {
            isConnecting = false;
        }
    }

    private boolean isOpenedByLowerId(Connection connection) {
        return connection.isInitiator() == (network.getServerId() < id);
    }

    private void reportDisconnect(String reason) {
        backoffNanos = Math.clamp(backoffNanos * 2, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        if (!isReportedDown) {
            isReportedDown = true;
            LOGGER.info("server {} is unreachable: {}", id, reason);
        }
        network.reportDisconnect(id);
    }

    private void clearWaitingFrames() {
        waitingFrames.clear();
        addWaitingBytes(-waitingBytes);
    }

    private void addWaitingBytes(long byteCount) {
        waitingBytes += byteCount;
        network.addQueuedBytes(byteCount);
    }
}
