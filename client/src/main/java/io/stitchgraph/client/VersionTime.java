package io.stitchgraph.client;

import java.time.Instant;

/** A version, and when it was committed. The time may be rounded up by 100 ms, and by more once it is a day old. */
public record VersionTime(long version, Instant time) {
    static VersionTime decode(JsonObject json) {
        return new VersionTime(json.getLong("version"), json.getTime("time"));
    }
}
