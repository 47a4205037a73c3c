# Pipelined bans got 503s, and then one 504 every 5 s

**Found by** an independent model-run test of ordinary use. The [protection against abandoned requests](abandoned-unban-undoes-ban.md)
caused it, so no release has it.

**Symptom.** Bans without `basedOnVersion` were pipelined on one connection to a healthy cluster. After 250 ms, each unban of a node that
the connection had just banned got a 503. After 5 s, each request held the connection for 5 s and got a 504.

**Cause.** A request's age includes its wait behind its predecessors. That made it conditional on a version from before their decisions,
and used up its timeout before its timer had started. Calls of one gRPC stream had the first mistake when they were delayed together.
And after 61 s a server no longer knew the version of the request's arrival, so any opposite decision counted as newer.

**Fix.** The age still includes that wait, because another connection can decide during it.

1. Each request carries its connection and its sequence number there (`RequestOrigin`). For each recent decision, the shard's leader keeps
   the version after which only that connection has requested that state (`BanOriginCache`). A delayed successor is compared with that
   version. The entry is removed when a second request shares the decision's version, in one round or by parking.
2. A pipelined ban's timeout starts after the previous response, as that of every other call does. Its client may count from the arrival,
   so the concurrency window is at most the timeout.
3. `VersionTimeline` keeps coarser samples for two hours.

Raising the condition to the predecessor's version would be simpler, and wrong: a delayed ban would hide another connection's later ban
from the unban behind it.

**Cost.** About 10 bytes in each attempt. The caches of all shards together take at most 1/64 of one heap, or 16 MiB, which is about 70,000
short keys. The timeline takes up to 1.5 MB.

**Open.** The cache is not replicated. After a change of leader or an eviction, a delayed request still gets the 503 for its own
predecessor. So does one that has waited for over two hours, for any opposite decision.

**Tests.** `BanOrderTest.pipelined*` and `unbanBehindLongPipelineOverridesEarlierBanOfOtherConnection`, `VersionTimelineTest`,
`BanArrivalTest.startsTimeoutOfPipelinedBanAfterItsPredecessors` and `ordersOnlyRequestsOfOneConnectionOrStream`.
`BanOrderTest.pipelinedUnbanOverridesPredecessorThatEarlierLeaderDecided` is expected to fail.

In the even seeds of the random simulation, the bans of one server share a connection. Seed 2610134 then failed the oracle's rule for
abandoned requests: a ban overrode an unban, and both had waited in the same paused server. The simulation records the end of the pause as
the start of such a request, so the oracle took a predecessor for a later request. It now exempts only the earlier requests of the same
connection, and `HistoryCheckerTest` still fails a successor and a request of another connection.
Seed 9501244 then failed because the merged copies of a request had lost their connection. They now have that of the first copy.
