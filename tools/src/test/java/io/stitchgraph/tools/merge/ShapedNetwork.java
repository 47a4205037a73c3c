package io.stitchgraph.tools.merge;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** Counts what a replica sends, and delays it like the links that the options describe. Owned by the event loop. */
final class ShapedNetwork implements Network {
    private final EventLoop loop;
    private final Network network;
    private final MergeOptions options;
    private final int slowServerId;
    private final Map<Integer, Long> arrivalNanosByServer = new HashMap<>();
    private final Map<Integer, Queue<byte[]>> framesByServer = new HashMap<>();
    private long linkFreeNanos;
    private long sentBytes;

    ShapedNetwork(EventLoop loop, Network network, MergeOptions options) {
        this.loop = loop;
        this.network = network;
        this.options = options;
        slowServerId = options.createPlacement().root().target().get(2);
    }

    long getSentBytes() {
        return sentBytes;
    }

    @Override
    public void sendFrame(int serverId, byte[] bytes, int length) {
        sentBytes += length;
        if (options.linkMegabytes + options.delayMicros + options.slowFollowerMegabytes == 0) {
            network.sendFrame(serverId, bytes, length);
            return;
        }
        long nowNanos = loop.getNanoTime();
        linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + computeTransferNanos(length, options.linkMegabytes);
        long arrivalNanos = Math.max(linkFreeNanos, arrivalNanosByServer.getOrDefault(serverId, 0L))
                + computeTransferNanos(length, serverId == slowServerId ? options.slowFollowerMegabytes : 0);
        arrivalNanosByServer.put(serverId, arrivalNanos);
        Queue<byte[]> frames = framesByServer.computeIfAbsent(serverId, _ -> new ArrayDeque<>());
        frames.add(Arrays.copyOf(bytes, length));
        loop.schedule(arrivalNanos - nowNanos + options.delayMicros * 1000L, () -> {
            byte[] frame = frames.remove();
            network.sendFrame(serverId, frame, frame.length);
        });
    }

    @Override
    public void setAddresses(Map<Integer, String> addresses) {
        network.setAddresses(addresses);
    }

    @Override
    public void setMembership(Membership membership) {
        network.setMembership(membership);
    }

    private static long computeTransferNanos(int length, int megabytesPerSecond) {
        return megabytesPerSecond == 0 ? 0 : length * 1000L / megabytesPerSecond;
    }
}
