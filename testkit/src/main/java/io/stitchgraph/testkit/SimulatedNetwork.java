package io.stitchgraph.testkit;

import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.Network;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The links between servers. A frame is addressed to the process that runs when it is sent, and is lost if that process
 * stops or the link is blocked before it arrives. A crash closes connections and refuses new ones; a partition or a
 * power loss is silent. Two servers are refused unless the membership of each admits the other.
 */
public final class SimulatedNetwork {
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Map<Integer, Host> hosts = new TreeMap<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private FrameFilter filter = (senderId, receiverId, frame) -> true;
    private @Nullable DelayModel delayModel;
    private long frameCount;
    private long byteCount;

    SimulatedNetwork(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /** Sees each frame as it is sent. */
    public interface FrameFilter {
        /** Returns false to drop frame. */
        boolean acceptFrame(int senderId, int receiverId, byte[] frame);
    }

    /** Decides when each frame arrives. It must keep the order of each link. */
    public interface DelayModel {
        void transmitFrame(int senderId, int receiverId, int byteCount, Runnable onArrival);
    }

    /** From now on, model replaces all other delays of frames. */
    public void setDelayModel(DelayModel model) {
        delayModel = model;
    }

    public void setConditions(NetworkConditions newConditions) {
        conditions = newConditions;
    }

    public void setFilter(FrameFilter newFilter) {
        filter = newFilter;
    }

    /** Adds delay to the latency of the frames that senderId sends to receiverId from now on. */
    public void setLinkDelay(int senderId, int receiverId, Duration delay) {
        getHost(senderId).extraDelayNanos.put(receiverId, delay.toNanos());
    }

    /** Adds a random delay, exponentially distributed around meanDelay, to each frame that serverId sends or receives. */
    public void setServerDelay(int serverId, Duration meanDelay) {
        getHost(serverId).meanDelayNanos = meanDelay.toNanos();
    }

    /** Makes the frames from other servers to serverId share one unbounded queue, which drains at bytesPerSecond. */
    public void limitInboundBandwidth(int serverId, long bytesPerSecond) {
        Host host = getHost(serverId);
        host.inboundNanosPerByte = Duration.ofSeconds(1).toNanos() / bytesPerSecond;
        host.inboundDrainNanos = scheduler.getNanoTime();
    }

    /** Drops frames from senderId to receiverId. The opposite direction is not affected. */
    public void blockLink(int senderId, int receiverId) {
        getHost(senderId).blockedReceiverIds.set(receiverId);
    }

    /** Blocks both directions between the two sides, in addition to the links that are already blocked. */
    public void partitionServers(Collection<Integer> firstSide, Collection<Integer> secondSide) {
        for (int firstId : firstSide) {
            for (int secondId : secondSide) {
                if (firstId != secondId) {
                    blockLink(firstId, secondId);
                    blockLink(secondId, firstId);
                }
            }
        }
    }

    /** Partitions serverId from every server that has been started so far. */
    public void isolateServer(int serverId) {
        partitionServers(List.of(serverId), List.copyOf(hosts.keySet()));
    }

    /** Unblocks every link. */
    public void healPartitions() {
        hosts.values().forEach(host -> host.blockedReceiverIds.clear());
    }

    public boolean isBlocked(int senderId, int receiverId) {
        return getHost(senderId).blockedReceiverIds.get(receiverId);
    }

    /** Returns the number of frames sent so far, including lost ones. */
    public long getFrameCount() {
        return frameCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    Endpoint openEndpoint(int serverId, SimulatedEventLoop loop) {
        Host host = getHost(serverId);
        host.isPoweredOn = true;
        host.endpoint = new Endpoint(host, loop);
        return host.endpoint;
    }

    void closeEndpoint(int serverId, boolean isPoweredOn) {
        Host host = getHost(serverId);
        Endpoint endpoint = host.endpoint;
        host.endpoint = null;
        host.isPoweredOn &= isPoweredOn;
        if (endpoint != null && isPoweredOn) {
            endpoint.connectedIds.stream().forEach(peerId -> sendDisconnect(host, getHost(peerId).endpoint));
        }
    }

    private Host getHost(int serverId) {
        return hosts.computeIfAbsent(serverId, Host::new);
    }

    private void sendDisconnect(Host closedHost, @Nullable Endpoint receiver) {
        if (receiver == null || receiver.disconnectingIds.get(closedHost.serverId)) {
            return;
        }
        receiver.disconnectingIds.set(closedHost.serverId);
        scheduler.schedule(drawInOrderDelayNanos(closedHost, receiver.host), () -> {
            receiver.disconnectingIds.clear(closedHost.serverId);
            Network.Listener listener = receiver.getListener(closedHost);
            if (listener != null) {
                receiver.connectedIds.clear(closedHost.serverId);
                receiver.loop.execute(() -> listener.handleDisconnect(closedHost.serverId));
            }
        });
    }

    private void transmitFrame(Host sender, Endpoint receiver, byte[] frame) {
        Host target = receiver.host;
        Runnable onArrival = () -> {
            Network.Listener listener = receiver.getListener(sender);
            if (listener != null) {
                receiver.loop.execute(() -> listener.handleFrame(sender.serverId, frame));
            }
        };
        if (delayModel != null) {
            delayModel.transmitFrame(sender.serverId, target.serverId, frame.length, onArrival);
            return;
        }
        if (target.inboundNanosPerByte > 0 && !target.equals(sender)) {
            target.inboundDrainNanos = Math.max(target.inboundDrainNanos, scheduler.getNanoTime())
                    + frame.length * target.inboundNanosPerByte;
            sender.lastArrivalNanos.merge(target.serverId, target.inboundDrainNanos, Math::max);
        }
        long delayNanos = drawInOrderDelayNanos(sender, target);
        if (drawEvent(conditions.reorderProbability())) {
            delayNanos += random.nextLong(conditions.maxReorderDelay().toNanos() + 1);
        }
        scheduler.schedule(delayNanos, onArrival);
    }

    private long drawInOrderDelayNanos(Host sender, Host receiver) {
        long latencyNanos = random.nextLong(
                conditions.minLatency().toNanos(), conditions.maxLatency().toNanos() + 1);
        latencyNanos += sender.extraDelayNanos.getOrDefault(receiver.serverId, 0L);
        latencyNanos += drawServerDelayNanos(sender) + drawServerDelayNanos(receiver);
        long nowNanos = scheduler.getNanoTime();
        return sender.lastArrivalNanos.merge(receiver.serverId, nowNanos + latencyNanos, Math::max) - nowNanos;
    }

    private long drawServerDelayNanos(Host host) {
        return host.meanDelayNanos == 0 ? 0 : (long) (random.nextExponential() * host.meanDelayNanos);
    }

    private boolean drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private static final class Host {
        private final int serverId;
        private final BitSet blockedReceiverIds = new BitSet();
        private final Map<Integer, Long> lastArrivalNanos = new HashMap<>();
        private final Map<Integer, Long> extraDelayNanos = new HashMap<>();
        private long meanDelayNanos;
        private long inboundNanosPerByte;
        private long inboundDrainNanos;
        private boolean isPoweredOn;
        private @Nullable Endpoint endpoint;

        Host(int serverId) {
            this.serverId = serverId;
        }
    }

    /** The network of one process. Until it has been given addresses, it can reach every server. */
    final class Endpoint implements Network {
        private final Host host;
        private final SimulatedEventLoop loop;
        private final BitSet connectedIds = new BitSet();
        private final BitSet disconnectingIds = new BitSet();
        private @Nullable Set<Integer> addressedIds;
        private @Nullable Membership membership;
        private @Nullable Listener listener;

        private Endpoint(Host host, SimulatedEventLoop loop) {
            this.host = host;
            this.loop = loop;
        }

        void setListener(Listener newListener) {
            listener = newListener;
        }

        @Override
        public void setAddresses(Map<Integer, String> addresses) {
            addressedIds = Set.copyOf(addresses.keySet());
        }

        @Override
        public void setMembership(Membership newMembership) {
            membership = newMembership;
        }

        private void refusePeer(Endpoint peer) {
            if (membership != null
                    && peer.membership != null
                    && (membership.removedIds().contains(peer.host.serverId)
                            || peer.membership.memberIds().contains(peer.host.serverId))
                    && peer.admitsPeer(this)) {
                byte[] frame = membership.refusalFrame().apply(peer.host.serverId);
                if (frame.length > 0) {
                    transmitFrame(host, peer, frame);
                }
            }
            sendDisconnect(host, peer);
        }

        private boolean admitsPeer(Endpoint peer) {
            return membership == null
                    || peer.membership == null
                    || membership.admitsPeer(peer.host.serverId, peer.membership.epoch());
        }

        @Override
        public void sendFrame(int serverId, byte[] bytes, int length) {
            if (length > MAX_FRAME_BYTES) {
                throw new IllegalArgumentException("length=" + length + " exceeds " + MAX_FRAME_BYTES);
            }
            if (loop.isStopped()) {
                return;
            }
            frameCount++;
            byteCount += length;
            byte[] frame = Arrays.copyOf(bytes, length);
            boolean hasRoute = connectedIds.get(serverId) || addressedIds == null || addressedIds.contains(serverId);
            if (!filter.acceptFrame(host.serverId, serverId, frame)
                    || !hasRoute
                    || host.blockedReceiverIds.get(serverId)
                    || drawEvent(conditions.lossProbability())) {
                return;
            }
            Host receiverHost = getHost(serverId);
            Endpoint receiver = receiverHost.endpoint;
            if (receiver == null) {
                if (receiverHost.isPoweredOn) {
                    sendDisconnect(receiverHost, this);
                }
                return;
            }
            if (!receiver.equals(this) && !(admitsPeer(receiver) && receiver.admitsPeer(this))) {
                receiver.refusePeer(this);
                return;
            }
            connectedIds.set(serverId);
            receiver.connectedIds.set(host.serverId);
            transmitFrame(host, receiver, frame);
            if (drawEvent(conditions.duplicationProbability())) {
                transmitFrame(host, receiver, frame.clone());
            }
        }

        /** Returns the listener, or null if nothing from sender reaches this process now. */
        private @Nullable Listener getListener(Host sender) {
            return loop.isStopped() || sender.blockedReceiverIds.get(host.serverId) ? null : listener;
        }
    }
}
