# New addresses of a host name

A recreated pod keeps its name and gets a new address. The Java client resolved the name for each connection, but the JVM answered
from its cache for 30 s, and remembered a missing name for 10 s. In a fast rolling update all cached addresses were old at once, and every
check failed for 11 s.

A solution must work with the JVM's defaults on Java 17, must not change the rest of the application, and must ask the resolver that the
application has configured. The last point is one of safety: a program that maps a production name to a test cluster must never reach production.

| Option | Verdict |
| --- | --- |
| Tell users to set `networkaddress.cache.ttl` | The default would stay wrong. |
| Set that property in the library | It changes the whole application, and has no effect after the JVM's first lookup. |
| Netty's DNS resolver, or JNDI's | Not built. They speak DNS themselves, so names from the JVM's resolver providers, from `jdk.net.hosts.file` or from other sources of the system would stop working. |
| The same, only after the JVM's addresses have failed | Not built. While an overridden address is down, the client would go to the address in DNS. |
| `getaddrinfo` through the foreign function API | It needs Java 22 and a flag for native access, and ignores the JVM's resolver providers. |
| Clear the cache by reflection | It needs `--add-opens`. |
| Servers report their IP addresses in the routing | Not built. A client without any stream has nobody to ask, and a server does not know its address behind NAT. |
| **Vary the case of the name's letters once a second** | The JVM's cache has case-sensitive keys, while DNS (RFC 4343) and glibc's `/etc/hosts` ignore case. It is the only option that meets all three conditions without another server. |

The chosen option relies on a detail of the JDK. If that changes, the client behaves like any Java program, and `HostResolverTest` fails.
A name with fewer than five letters repeats a spelling within the 30 s.

After a change of `/etc/hosts` in a mount namespace, the client had the new address within a second on Java 17 and 25. `InetAddress` took 30 s on both.

## What failed

- The first test failed, because the resolver of `-Djdk.net.hosts.file` is case-sensitive. It now lists every spelling.
- The first version broke the third condition itself. A resolver that overrides one spelling and passes the others to DNS sent it to the
  address in DNS. Another spelling now counts only once it has given an address that the plain name has too, or if the plain name has none.
- It also used a new spelling in every second, so a JVM that caches for ever would have kept them all. There are now at most 255.
