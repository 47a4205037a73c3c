package io.stitchgraph.workload.load;

import io.netty.channel.EventLoop;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** What the senders of one protocol share within a process. */
interface Driver extends AutoCloseable {
    static Driver open(BenchmarkSettings settings, ClusterAccess access) throws IOException {
        return switch (settings.protocol()) {
            case HTTP -> new Http(Server.createAll(access, settings.timeout()), settings.timeout());
            case CLIENT -> Client.connect(settings, access);
        };
    }

    /** capacity limits the concurrent requests. poolIndex differs between the event loops of all slices. */
    Sender createSender(EventLoop eventLoop, int poolIndex, int capacity, Sender.Listener listener);

    @Override
    default void close() {}

    record Http(List<Server> servers, Duration timeout) implements Driver {
        @Override
        public Sender createSender(EventLoop eventLoop, int poolIndex, int capacity, Sender.Listener listener) {
            return new ConnectionPool(eventLoop, servers, poolIndex, capacity, timeout, listener);
        }
    }

    /** One client for the process, as in an application. Only its timeout and thread count differ from the defaults. */
    record Client(StitchgraphClient client) implements Driver {
        static Client connect(BenchmarkSettings settings, ClusterAccess access) throws IOException {
            var client = new StitchgraphClient(access.createClientOptions()
                    .setTimeout(settings.timeout())
                    .setIoThreadCount(settings.clientThreadCount()));
            try {
                client.warmUp();
                return new Client(client);
            } catch (StitchgraphException e) {
                client.close();
                throw new IOException("no server answers: " + e.getMessage(), e);
            }
        }

        @Override
        public Sender createSender(EventLoop eventLoop, int poolIndex, int capacity, Sender.Listener listener) {
            return new ClientSender(client.async(), eventLoop, capacity, listener);
        }

        @Override
        public void close() {
            client.close();
        }
    }
}
