package io.stitchgraph.http.endpoint;

/** What the last line of an export says about its cluster. */
public record ClusterIdentity(String clusterId, int shardCount) {}
