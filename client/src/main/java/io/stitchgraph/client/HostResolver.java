package io.stitchgraph.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a host name to addresses that are about a second old at most, because a recreated pod has a new one.
 *
 * <p>The JVM caches addresses for 30 s and failures for 10 s. That setting belongs to the application, and no API
 * bypasses the cache. But its keys are case-sensitive and host names are not (RFC 4343), so each second uses another spelling. That
 * still asks the application's own resolver, which may be case-sensitive. So a spelling counts only for a name that has had the same
 * address in two spellings, or that has none as it is written. journal/client-addresses.md has the alternatives. Thread-safe.
 */
final class HostResolver {
    /** Bounds the entries that one name takes in the JVM's cache to 255. */
    private static final int MAX_VARIED_LETTER_COUNT = 8;

    private final Set<String> caseInsensitiveHosts = ConcurrentHashMap.newKeySet();

    List<InetAddress> resolveHost(String host) throws UnknownHostException {
        List<InetAddress> cached = findAddresses(host);
        List<InetAddress> current = findAddresses(selectSpelling(host));
        if (!Collections.disjoint(cached, current)) {
            caseInsensitiveHosts.add(host);
        }
        List<InetAddress> addresses =
                cached.isEmpty() || (!current.isEmpty() && caseInsensitiveHosts.contains(host)) ? current : cached;
        if (addresses.isEmpty()) {
            throw new UnknownHostException(host);
        }
        return addresses;
    }

    private static List<InetAddress> findAddresses(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /** Returns the spelling of this second. It differs from host if that has a lowercase letter. */
    private static String selectSpelling(String host) {
        long letterCount = host.chars()
                .filter(character -> character >= 'a' && character <= 'z')
                .count();
        long variantCount = Math.max(1, (1L << Math.min(letterCount, MAX_VARIED_LETTER_COUNT)) - 1);
        return varyCase(host, 1 + Math.floorMod(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()), variantCount));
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
