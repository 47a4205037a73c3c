package io.stitchgraph.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a host name to addresses that are about a second old at most, because a recreated pod has a new one.
 *
 * <p>The JVM caches addresses for 30 s and failures for 10 s. That setting belongs to the application, and no API
 * bypasses the cache. But its keys are case-sensitive and host names are not, so each second uses another spelling.
 * journal/client-addresses.md has the alternatives.
 */
final class HostResolver {
    private HostResolver() {}

    static List<InetAddress> resolveHost(String host) throws UnknownHostException {
        try {
            return List.of(InetAddress.getAllByName(varyCase(host, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()))));
        } catch (UnknownHostException e) {
            // An application's own resolver, or the scope of an IPv6 address, may be case-sensitive.
            return List.of(InetAddress.getAllByName(host));
        }
    }

    /** Each bit of variant decides the case of one letter. */
    private static String varyCase(String host, long variant) {
        char[] characters = host.toCharArray();
        long remainingBits = variant;
        for (int index = 0; index < characters.length; index++) {
            if (characters[index] >= 'a' && characters[index] <= 'z') {
                if ((remainingBits & 1) != 0) {
                    characters[index] = Character.toUpperCase(characters[index]);
                }
                remainingBits >>>= 1;
            }
        }
        return new String(characters);
    }
}
