package io.stitchgraph.server.network;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** Socket addresses in the form host:port, with an IPv6 literal in brackets. */
public final class Endpoints {
    private Endpoints() {}

    /** Parses without a name lookup. The host string of an IPv6 literal keeps its brackets. */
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

    /** Parses and looks up the host, which may block. */
    public static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
        InetSocketAddress parsed = parseAddress(address);
        var resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new UnknownHostException("cannot resolve the host of " + address);
        }
        return resolved;
    }
}
