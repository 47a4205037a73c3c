package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;

/** A request to ban or unban keys, and its result. */
public record BanWrite(
        List<String> keys, boolean banned, OptionalLong basedOnVersion, List<String> skippedKeys, Outcome outcome) {}
