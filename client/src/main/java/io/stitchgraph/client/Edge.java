package io.stitchgraph.client;

import java.util.Objects;

/** An edge between two node keys. Its direction is stored, and ignored for connectivity. */
public record Edge(String source, String target, String type) {
    public static final String DEFAULT_TYPE = "link";

    public Edge {
        Objects.requireNonNull(source, "source");
        Objects.requireNonNull(target, "target");
        Objects.requireNonNull(type, "type");
    }

    public Edge(String source, String target) {
        this(source, target, DEFAULT_TYPE);
    }
}
