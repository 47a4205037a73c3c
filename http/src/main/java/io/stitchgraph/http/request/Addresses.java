package io.stitchgraph.http.request;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** The syntax of a server's addresses, in its configuration and in the API. */
public final class Addresses {
    private Addresses() {}

    /** Parses "host:port" or "[ipv6]:port" without a lookup. Throws IllegalArgumentException if it is malformed. */
    public static InetSocketAddress parseAddress(String address) {
        try {
            // URI refuses an underscore, which container platforms put in service names.
            URI uri = new URI(null, address.replace('_', 'x'), null, null, null).parseServerAuthority();
            if (uri.getUserInfo() != null || uri.getPort() < 1 || uri.getPort() > 65_535) {
                throw new URISyntaxException(address, "port must be from 1 to 65535");
            }
            return InetSocketAddress.createUnresolved(address.substring(0, address.lastIndexOf(':')), uri.getPort());
        } catch (URISyntaxException exception) {
            throw new IllegalArgumentException("address '" + address + "' must have the form host:port", exception);
        }
    }

    /** Throws IllegalArgumentException unless url is "http://" or "https://", a host and an optional port. */
    public static void checkBaseUrl(String url) {
        String authority = url.replaceFirst("^https?://", "").replaceFirst("/$", "");
        if (!url.matches("https?://[^/]+/?")) {
            throw new IllegalArgumentException("url '" + url + "' must have the form http://host:port");
        }
        parseAddress(authority.lastIndexOf(':') > authority.lastIndexOf(']') ? authority : authority + ":80");
    }
}
