package io.stitchgraph.cli.cluster;

import io.netty.util.NetUtil;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.network.Endpoints;
import java.net.InetSocketAddress;
import java.util.Locale;

/**
 * A machine of a deployment, written HOST[:PORT][@ZONE].
 *
 * @param name a DNS name or an IP address, with an IPv6 address in brackets
 * @param firstPort the HTTP port of its first server; each server takes two ports, for HTTP and then for peers
 */
record Host(String name, int firstPort, String zone) {
    static final String SYNTAX = "HOST[:PORT][@ZONE]";
    static final int DEFAULT_PORT = 7400;

    static Host parseHost(String text) {
        String[] parts = text.strip().split("@", -1);
        if (parts.length > 2 || parts[0].isEmpty() || parts[parts.length - 1].isEmpty()) {
            throw new IllegalArgumentException("host '" + text + "' must have the form " + SYNTAX);
        }
        boolean hasPort = parts[0].lastIndexOf(':') > parts[0].lastIndexOf(']');
        InetSocketAddress address = Endpoints.parseAddress(hasPort ? parts[0] : parts[0] + ":" + DEFAULT_PORT);
        return new Host(
                address.getHostString().toLowerCase(Locale.ROOT),
                address.getPort(),
                parts.length == 2 ? parts[1] : "default");
    }

    /** Returns the DNS name or IP address in text, which has neither a port nor a zone. */
    static String parseServiceName(String text) {
        String name = text.strip().toLowerCase(Locale.ROOT);
        if (!name.matches("[a-z0-9_-]+(\\.[a-z0-9_-]+)*") && !NetUtil.isValidIpV6Address(name)) {
            throw new IllegalArgumentException(
                    "service name '" + text + "' must be a DNS name or an IP address, without a scheme or a port");
        }
        return name;
    }

    /** Returns the address of the server at index among the servers on this host. */
    ServerAddress createAddress(int serverId, int index) {
        int httpPort = firstPort + 2 * index;
        return new ServerAddress(serverId, name + ":" + (httpPort + 1), "https://" + name + ":" + httpPort, name, zone);
    }

    /** Returns a loopback address itself, and else the wildcard: a public name or address is often not a local one. */
    static String getBindAddress(String advertisedAddress) {
        InetSocketAddress address = Endpoints.parseAddress(advertisedAddress);
        String host = address.getHostString();
        var literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal == null ? host.equals("localhost") : literal.isLoopbackAddress()) {
            return advertisedAddress;
        }
        return (host.startsWith("[") ? "[::]:" : "0.0.0.0:") + address.getPort();
    }
}
