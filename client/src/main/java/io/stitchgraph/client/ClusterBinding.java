package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * The id of the one cluster that a client calls. Once known, it never changes. Clients that share a binding call the same
 * cluster. Thread-safe.
 */
public final class ClusterBinding {
    /** A server sends it with each response, and answers 421 to a request in which it names another cluster. */
    static final String HEADER = "stitchgraph-cluster-id";

    private volatile @Nullable String clusterId;
    /** False until a response has had the header, which servers before 0.5.0 lack. */
    private volatile boolean isHeaderRequired;

    /** Binds to the cluster that a client's URLs first lead to. */
    public ClusterBinding() {}

    /** Binds to the cluster whose servers have clusterId in their configuration. */
    public ClusterBinding(String clusterId) {
        if (!ClientOptions.isVisibleAscii(clusterId)) {
            throw new IllegalArgumentException("clusterId must be printable ASCII characters without spaces");
        }
        this.clusterId = clusterId;
        isHeaderRequired = true;
    }

    /** Returns null until a server has named the cluster. */
    public @Nullable String getClusterId() {
        return clusterId;
    }

    /** Returns true if serverClusterId is the client's cluster, which it becomes if the client has none yet. */
    boolean tryBind(String serverClusterId) {
        if (clusterId == null) {
            synchronized (this) {
                if (clusterId == null) {
                    clusterId = serverClusterId;
                }
            }
        }
        return serverClusterId.equals(clusterId);
    }

    /**
     * Returns true if a response may be used.
     *
     * @param header null if it is absent, as in a proxy's error page
     * @param mustBeFromServer false for a status that a proxy may send on the cluster's behalf
     * @param mayBind false if the response must not decide the client's cluster
     */
    boolean admitResponse(@Nullable String header, boolean mustBeFromServer, boolean mayBind) {
        if (header == null) {
            return !(mustBeFromServer && isHeaderRequired);
        }
        if (clusterId == null && !mayBind) {
            return true;
        }
        boolean isAdmitted = tryBind(header);
        if (isAdmitted && !isHeaderRequired) {
            isHeaderRequired = true;
        }
        return isAdmitted;
    }

    String describeMismatch(@Nullable String serverClusterId) {
        return (serverClusterId == null
                        ? "the response lacks the header " + HEADER
                        : "the server has clusterId=" + serverClusterId)
                + ", and this client calls only clusterId=" + clusterId;
    }
}
