package io.stitchgraph.http.grpc;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Moves each new HTTP/2 connection to an HTTP thread that has the fewest. One such connection can saturate a thread, and
 * the listener assigns threads in turn before it knows the protocol. journal/saturation.md has the measurements. Thread-safe.
 */
public final class StreamBalancer {
    private final List<StreamHub> hubs;
    private final int[] connectionCounts;

    public StreamBalancer(Collection<StreamHub> hubs) {
        this.hubs = List.copyOf(hubs);
        connectionCounts = new int[hubs.size()];
    }

    /**
     * Called on the thread of channel. Neither callback runs for a channel that closes before it is due.
     *
     * @param onDetached releases what the present thread holds for channel, on that thread
     * @param onAttached runs next, on the thread of its argument and before that thread reads from channel
     */
    public void assignConnection(Channel channel, Runnable onDetached, Consumer<StreamHub> onAttached) {
        int hubIndex = reserveHub(channel.eventLoop());
        channel.closeFuture().addListener(_ -> releaseHub(hubIndex));
        StreamHub hub = hubs.get(hubIndex);
        var targetLoop = (EventLoop) hub.context.httpThread();
        if (targetLoop.inEventLoop()) {
            onDetached.run();
            onAttached.accept(hub);
            return;
        }
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                onDetached.run();
                targetLoop.execute(() -> targetLoop.register(channel).addListener(_ -> {
                    if (channel.isOpen()) {
                        onAttached.accept(hub);
                    }
                }));
            }
        });
    }

    /** Prefers the hub of currentLoop among those with the fewest connections. */
    private synchronized int reserveHub(EventLoop currentLoop) {
        int minCount = IntStream.of(connectionCounts).min().orElseThrow();
        int hubIndex = -1;
        for (int index = 0; index < hubs.size(); index++) {
            if (connectionCounts[index] == minCount
                    && (hubIndex < 0
                            || currentLoop.equals(hubs.get(index).context.httpThread()))) {
                hubIndex = index;
            }
        }
        connectionCounts[hubIndex]++;
        return hubIndex;
    }

    private synchronized void releaseHub(int hubIndex) {
        connectionCounts[hubIndex]--;
    }
}
