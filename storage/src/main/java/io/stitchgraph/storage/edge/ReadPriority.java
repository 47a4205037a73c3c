package io.stitchgraph.storage.edge;

/** Selects the worker for a read of neighborhoods. Reads of different priorities do not wait for each other. */
public enum ReadPriority {
    /** The small search of a check. */
    URGENT,
    /** Shares the worker of listings. */
    NORMAL,
    /** The large search of a check, whose worker yields the processor to all other threads. */
    LOW
}
