package io.stitchgraph.workload.load;

import io.stitchgraph.client.ClientOptions;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to reach the servers under test. The URLs have the form scheme://host:port. */
public record ClusterAccess(
        List<URI> urls, @Nullable String token, @Nullable Path caFile, boolean allowsClearTextToken) {
    /** Throws IllegalArgumentException if a URL or the token is malformed. */
    public ClientOptions createClientOptions() {
        return new ClientOptions(urls).setToken(token).setCaFile(caFile).setAllowClearTextToken(allowsClearTextToken);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return urls.toString();
    }
}
