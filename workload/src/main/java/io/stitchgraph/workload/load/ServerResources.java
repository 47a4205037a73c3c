package io.stitchgraph.workload.load;

/** The resources that all servers together use. Each method returns 0 if the value is unknown. */
public interface ServerResources {
    /** For servers on other machines. */
    ServerResources UNKNOWN = new ServerResources() {};

    /** Returns the CPU time so far. */
    default double readCpuSeconds() {
        return 0;
    }

    default long readMemoryBytes() {
        return 0;
    }

    default long readDiskBytes() {
        return 0;
    }
}
