package io.stitchgraph.protocol.api;

/**
 * One server of the cluster.
 *
 * @param peerAddress host:port for other servers
 * @param url the base URL for clients
 * @param machine replicas of one group never share a machine
 * @param zone replicas of one group share a zone only if there are too few zones
 */
public record ServerAddress(int id, String peerAddress, String url, String machine, String zone) {
    /** Returns the host of peerAddress. Unlike their machine, it is equal for the servers of a local cluster. */
    public String parsePeerHost() {
        return peerAddress.substring(0, Math.max(0, peerAddress.lastIndexOf(':')));
    }
}
