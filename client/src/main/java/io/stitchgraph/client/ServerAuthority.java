package io.stitchgraph.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;

/**
 * The host and port of a URL. Unlike {@link URI#getHost}, it accepts underscores, which container platforms put in
 * service names.
 *
 * @param host an IPv6 literal has no brackets
 * @param port the scheme's default if the URL has none
 */
public record ServerAuthority(String host, int port) {
    /** Throws IllegalArgumentException unless url has an authority of the form HOST or HOST:PORT. */
    public static ServerAuthority parseUrl(URI url) {
        String authority = url.getRawAuthority() == null ? "" : url.getRawAuthority();
        URI parsed = URI.create("//" + authority.replace('_', 'x') + "/");
        if (parsed.getHost() == null || parsed.getRawUserInfo() != null || parsed.getPort() > 65_535) {
            throw ClientOptions.createUrlRefusal(url);
        }
        int defaultPort = "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
        return new ServerAuthority(
                authority.substring(0, parsed.getHost().length()).replaceAll("[\\[\\]]", ""),
                parsed.getPort() < 0 ? defaultPort : parsed.getPort());
    }

    /** Looks up no name, because a name may resolve to another address later. */
    boolean isLoopback() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
