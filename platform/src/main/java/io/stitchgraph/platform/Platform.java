package io.stitchgraph.platform;

import java.util.Random;

/**
 * Everything that a server takes from its environment.
 *
 * @param random the only source of randomness; differs between starts; used on the event loop only
 */
public record Platform(
        EventLoop loop,
        Network network,
        Directory dataDirectory,
        VolatileMarker marker,
        Memory memory,
        Random random) {}
