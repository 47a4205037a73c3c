# An unban that its client had given up undid a later ban

**Found by** independent model-run tests of the clients and of open leads.

**Symptom.** An unban without `basedOnVersion` waited in a paused server. Its client cancelled the stream, or timed out while
it or a proxy kept the connection. A ban through another server was acknowledged. The server resumed and lifted that ban.

**Cause.** The server waited 1 ms for a sign of the cancellation, which could be behind any number of other calls. It counted
the timeout from its read, not from the arrival. And it checked both only once, although a request can also wait for a leader.
On a stream, a backlog that never emptied gave new calls its old start time.

**Fix.** A shard's queue already gives each request a position that no later one overtakes. Before the gateway confirms that
position (`ArrivalOrder`), it now establishes two facts:

1. *The client had not cancelled.* On HTTP/2 an earlier reset precedes the acknowledgement of a new PING (`PingBarrier`). On
   HTTP/1.1 the next poll reports an earlier close. Whatever the client sends after cancelling is then behind the position.
2. *How long the request may have waited.* `PollClock` knows when each socket, and the listener, was last empty. If the timeout may
   have passed since then, the request does not start. Its 504 waits until the timeout has certainly passed. If the position came over 250 ms later, the write is conditional on a version that the server knew at the
   end of those 250 ms (`VersionTimeline`). Any request that began later has a higher version, and makes this one fail with 503.

No clocks of different servers are compared.

**What no server can do.** Consider two runs. In one, a proxy holds an unban, its client gives up, a ban is acknowledged, and
the proxy delivers the unban. In the other, a client sends the same unban after that ban. The servers receive the same bytes at
the same times, and the second unban must succeed, so the first does too. The same holds for a request that waits in the client
behind flow control. Only `basedOnVersion` carries the missing fact.

Likewise, a client that gives up without a sign after 1 ms looks like two concurrent clients, and those must both succeed. So
there is a window within which opposite requests count as concurrent. It is 250 ms because ordinary load and warm-up stay
below that. A cancellation, a closed connection and `timeoutMillis` hold inside it. [Concurrent requests](concurrent-bans-refused.md) that take longer mostly succeed too.

**Cost.** Each HTTP thread wakes every 5 ms. A ban without `basedOnVersion` must start up to 10 ms before its timeout, and on a
stream takes one more round trip. One that reaches a server during a pause counts as having waited for all of it. A server that dies
during one delays other requests for its keys by up to a second.

**Tests.** `BanArrivalTest`, `ArrivalLogTest`, `BanOrderTest`, and the oracle's rule for abandoned requests.
`BanOrderTest.unbanThatWasDelayedBeforeItsServerDoesNotUndoLaterBan` is expected to fail.
