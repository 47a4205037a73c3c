package io.stitchgraph.tools.merge;

/** The kinds of pairs in the load. The share that the three percentages leave consists of two new keys. */
enum Shape {
    NEW(0, 0, 0),
    /** New pairs occur only as replacements for components that have reached their largest size. */
    ATTACH(100, 0, 0),
    HEAVY(0, 100, 0),
    /** All four kinds, in random order. */
    MIXED(40, 20, 16);

    /** A new key and a light component with its summary. */
    final int attachPercent;

    /** A new key and the bare label of a heavy component. */
    final int heavyPercent;

    /** Two light components with their summaries. */
    final int mergePercent;

    Shape(int attachPercent, int heavyPercent, int mergePercent) {
        this.attachPercent = attachPercent;
        this.heavyPercent = heavyPercent;
        this.mergePercent = mergePercent;
    }
}
