package io.stitchgraph.platform;

/**
 * Selects the constants that a simulation lowers, so that small inputs reach the code for large ones. Real servers use the defaults.
 * Thread-safe.
 */
public interface Knobs {
    Knobs DEFAULTS = (_, _, defaultValue) -> defaultValue;

    /** Returns a value from minValue to defaultValue, which is the same for each call with this name on all servers of a cluster. */
    int getValue(String name, int minValue, int defaultValue);
}
