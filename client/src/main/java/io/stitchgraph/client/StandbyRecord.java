package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * What a source knows of one standby.
 *
 * @param version the standby has at least this version, unless a retention has passed it
 * @param tokenName the token that can change this record besides an admin's, or null for any
 */
public record StandbyRecord(
        String clusterId, long version, @Nullable String tokenName) {}
