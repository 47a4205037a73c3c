package io.stitchgraph.client;

import io.stitchgraph.schema.Routing;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One server and the client's view of its health, which all threads share. Its updates race, which is harmless: the
 * health steers calls and never decides an answer, and the next response or probe corrects it.
 */
final class Endpoint {
    /** In order of preference. */
    enum Health {
        HEALTHY,
        /** It answered a request with a 503 or 504 and no other meanwhile, so it may be cut off from its peers. */
        REFUSING,
        /** It answered no request for a hedge delay. */
        UNRESPONSIVE,
        /** A connection failed. */
        UNREACHABLE
    }

    final URI url;
    /** The thread of the main stream. */
    final IoLoop loop;

    // A server that lacks disk space refuses only writes.
    final CallWindow writeWindow = new CallWindow(null, System.nanoTime());
    final CallWindow readWindow = new CallWindow(writeWindow, System.nanoTime());

    final SlowCallScore slowCalls = new SlowCallScore();

    private final long promptNanos;
    private volatile Health health = Health.HEALTHY;
    private volatile long lastAnswerNanos = System.nanoTime();

    /** The main stream. Without it, the server takes no streamed calls. */
    volatile @Nullable StreamConnection stream;

    /** The streams that share a high rate of calls with the main one, each on another loop. */
    final List<StreamConnection> extraStreams = new CopyOnWriteArrayList<>();

    /** More streams than this would share a thread of the server. */
    volatile int threadCount = 1;

    /** Each call counts with its {@link StreamOperation#getWeight}. */
    final LongAdder streamedCallCount = new LongAdder();

    /** The last routing that this server sent. It is null until the server has proved to be of the cluster. */
    volatile @Nullable Routing routing;

    /** The cluster that its last HTTP response named. */
    volatile @Nullable String reportedClusterId;

    /** The status of its last HTTP response. */
    volatile int reportedStatus;

    /** True if its last routing says to avoid this server itself, as when it drains. */
    volatile boolean asksToBeAvoided;

    /** True if the routing that the client follows says to avoid this server. */
    volatile boolean isMarkedAvoid;

    /** The zone in the routing that the client follows. */
    volatile String zone = "";

    /** The shortest round trip on its stream, or 0 until that is measured. */
    volatile long roundTripNanos;

    /** True if {@link ZonePreference} prefers another zone. */
    volatile boolean isDistant;

    /** Its streams hold their calls until this time, which {@link WriteBatcher} sets. */
    volatile long batchEndNanos = System.nanoTime();

    /** @param promptNanos the longest latency that counts as a sign of health */
    Endpoint(URI url, IoLoop loop, long promptNanos) {
        this.url = url;
        this.loop = loop;
        this.promptNanos = promptNanos;
    }

    /** Returns a random one of the streams, or null. */
    @Nullable
    StreamConnection selectStream() {
        StreamConnection selected = stream;
        if (selected != null && !extraStreams.isEmpty()) {
            int count = 1;
            for (StreamConnection extra : extraStreams) {
                selected = ThreadLocalRandom.current().nextInt(++count) == 0 ? extra : selected;
            }
        }
        return selected;
    }

    /** Returns the stream on preferredLoop, or else the main one. */
    @Nullable
    StreamConnection findStream(IoLoop preferredLoop) {
        StreamConnection main = stream;
        if (main != null && preferredLoop != loop) {
            for (StreamConnection extra : extraStreams) {
                if (extra.loop == preferredLoop) {
                    return extra;
                }
            }
        }
        return main;
    }

    Health getHealth() {
        return health;
    }

    boolean isHealthy() {
        return health == Health.HEALTHY;
    }

    boolean isAvoided() {
        return asksToBeAvoided || isMarkedAvoid;
    }

    boolean isUsable() {
        return stream != null && isHealthy() && !isAvoided();
    }

    long getLastAnswerNanos() {
        return lastAnswerNanos;
    }

    /** Only a prompt answer restores the health, so a server gets no calls while it works off a pause's backlog. */
    void recordResponse(long sentNanos, boolean isRefusal, long nowNanos) {
        if (!isRefusal) {
            // The responses of one read share nowNanos, and a store would take the cache line from the callers.
            if (lastAnswerNanos != nowNanos) {
                lastAnswerNanos = nowNanos;
            }
            if (health != Health.HEALTHY && nowNanos - sentNanos <= promptNanos) {
                health = Health.HEALTHY;
            }
        } else if (lastAnswerNanos - sentNanos <= 0) {
            health = Health.REFUSING;
        }
    }

    /** Takes note of a request that has been without a response since sinceNanos. */
    void recordSilence(long sinceNanos) {
        if (lastAnswerNanos - sinceNanos <= 0 && health != Health.UNREACHABLE) {
            health = Health.UNRESPONSIVE;
        }
    }

    StitchgraphException recordConnectionFailure(Throwable cause) {
        health = Health.UNREACHABLE;
        return new StitchgraphException(
                ErrorCode.CONNECTION_FAILED,
                "connection to " + url + " failed: " + Connector.describeFailure(cause),
                cause);
    }
}
