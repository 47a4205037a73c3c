package io.stitchgraph.server.network;

import io.stitchgraph.http.request.Addresses;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Socket addresses in the form host:port, with an IPv6 literal in brackets. */
public final class Endpoints {
    private Endpoints() {}

    /** Parses without a name lookup. The host string of an IPv6 literal keeps its brackets. */
    public static InetSocketAddress parseAddress(String address) {
        return Addresses.parseAddress(address);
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
