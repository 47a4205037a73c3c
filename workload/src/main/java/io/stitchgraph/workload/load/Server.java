package io.stitchgraph.workload.load;

import io.netty.handler.ssl.SslContext;
import io.stitchgraph.client.ServerAuthority;
import io.stitchgraph.client.ServerTrust;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One server under test, with everything that does not change between requests prepared in advance.
 *
 * @param headerBytes the end of the request line and the constant header lines
 */
record Server(
        int index,
        String host,
        InetSocketAddress address,
        @Nullable SslContext sslContext,
        byte[] headerBytes) {
    /** Resolves the host names here, because resolving would block an event loop. */
    static List<Server> createAll(ClusterAccess access, Duration timeout) throws IOException {
        SslContext sslContext = access.urls().stream().anyMatch(Server::isSecure)
                ? ServerTrust.createSslContext(access.caFile())
                : null;
        String authorization = access.token() == null ? "" : "Authorization: Bearer " + access.token() + "\r\n";
        List<Server> servers = new ArrayList<>();
        for (URI url : access.urls()) {
            String headers = "timeoutMillis=%d HTTP/1.1\r\nHost: %s\r\n%s"
                    .formatted(timeout.toMillis(), url.getRawAuthority(), authorization);
            ServerAuthority authority = ServerAuthority.parseUrl(url);
            servers.add(new Server(
                    servers.size(),
                    authority.host(),
                    new InetSocketAddress(InetAddress.getByName(authority.host()), authority.port()),
                    isSecure(url) ? sslContext : null,
                    headers.getBytes(StandardCharsets.US_ASCII)));
        }
        return servers;
    }

    private static boolean isSecure(URI url) {
        return url.getScheme().equals("https");
    }

    /** Omits the headers, which contain the token. */
    @Override
    public String toString() {
        return host + ":" + address.getPort();
    }
}
