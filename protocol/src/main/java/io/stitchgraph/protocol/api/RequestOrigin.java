package io.stitchgraph.protocol.api;

/**
 * The position of a request on its HTTP/1.1 connection or gRPC stream.
 *
 * @param connectionId unique among the connections and streams of all servers
 * @param sequenceNumber increases in the order in which the requests reached the socket
 */
public record RequestOrigin(long connectionId, long sequenceNumber) {
    public RequestOrigin createNext() {
        return new RequestOrigin(connectionId, sequenceNumber + 1);
    }

    /** Returns true if this request arrived before other on the same connection. */
    public boolean isPredecessorOf(RequestOrigin other) {
        return connectionId == other.connectionId && sequenceNumber < other.sequenceNumber;
    }
}
