package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;

/** Gives most bans a basedOnVersion and some unbans an older one, and replays some of those requests. Thread-safe. */
final class BanVersioner {
    private final RequestGenerator generator;
    private final AtomicReferenceArray<Request> earlierWrites = new AtomicReferenceArray<>(16);

    BanVersioner(RequestGenerator generator) {
        this.generator = generator;
    }

    /** Returns the request to send instead of write. */
    Request chooseRequest(RandomGenerator random, Request write) {
        int draw = random.nextInt(10);
        if (draw < 3) {
            return write;
        }
        long version = draw == 3 ? generator.chooseVersion(random) : generator.getLatestVersion();
        var body = ((ObjectNode) write.parseBody()).put("basedOnVersion", version);
        var versioned = new Request(write.path(), write.query(), body.toString(), write.purpose(), write.listingId());
        // A stored request that is not sent now can be sent late, and one that is can be replayed.
        Request earlier = earlierWrites.getAndSet(random.nextInt(earlierWrites.length()), versioned);
        return draw >= 8 && earlier != null ? earlier : versioned;
    }
}
