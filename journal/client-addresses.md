# New addresses of a host name

A recreated pod keeps its name and gets a new address. The Java client resolved the name for each connection, but the JVM answered
from its cache for 30 s, and remembered a missing name for 10 s. In a fast rolling update all cached addresses were old at once, and every
check failed for 11 s.

| Option | Verdict |
| --- | --- |
| Tell users to set `networkaddress.cache.ttl` | The default would stay wrong. |
| Set that property in the library | It changes the whole application, and has no effect after the JVM's first lookup. |
| Netty's DNS resolver without a cache | Not built. It adds two jars, and bypasses the system's resolver, so names from other sources would stop working. |
| Servers report their IP addresses in the routing | Not built. A client without any stream has nobody to ask, and a server does not know its address behind NAT. |
| **Vary the case of the name's letters once a second** | The JVM's cache has case-sensitive keys, while DNS and glibc's `/etc/hosts` ignore case. |

The chosen option relies on a detail of the JDK. If that changes, or a resolver is case-sensitive, the client behaves as before, and
`HostResolverTest` reports the former. A name with fewer than five letters repeats a spelling within the 30 s.

The first test failed, because the resolver of `-Djdk.net.hosts.file` is case-sensitive. It now lists every spelling.
