package io.stitchgraph.storage;

/** An immutable sequence of distinct edges in the order of {@link EdgeView}. Thread-safe. */
interface Run {
    RunSummary getSummary();

    SourceFilter getFilter();

    /** Opens a cursor that reads at least readAheadBytes whenever it reads from disk. */
    RunCursor openCursor(int readAheadBytes);
}
