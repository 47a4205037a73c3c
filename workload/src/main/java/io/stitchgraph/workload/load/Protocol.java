package io.stitchgraph.workload.load;

/** How a benchmark reaches the servers. */
public enum Protocol {
    /** The public Java client, with its routing, retries and hedging. */
    CLIENT,
    /** Plain HTTP/1.1, one request at a time on each connection. It also works with servers of earlier releases. */
    HTTP
}
