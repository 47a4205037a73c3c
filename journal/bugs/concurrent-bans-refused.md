# Concurrent opposite bans were refused on a busy host

**Found by** independent model-run tests of ban order.

**Symptom.** Bans and unbans without `basedOnVersion` got `503 the request was delayed` without any fault. Release 0.4.0 accepted them.

**Cause.** The [protection against abandoned requests](abandoned-unban-undoes-ban.md) refused a request that got its position over
250 ms after its arrival if any opposite request had *taken effect* since then, even one that had begun before it. And bans waited for
that position behind checks.

**Fix.** Two changes, neither of which lets a late request change a node after a later one:

1. A request in conflict is parked for 1 s. If another request for its state takes effect meanwhile, it succeeds with that version and
   writes nothing. That version lies within the request's duration and has its state, so the result is linearizable. It must not
   [overtake an earlier write](parked-ban-undone.md).
2. Up to 1,000 bans without `basedOnVersion` do not yield to checks.

**A third change was undone.** Each attempt carried bounds of its request's age, and the leader exempted an opposite request that had begun
within the window by its own clock. That served quiet keys: with a shard's leader paused for 300 ms, one of two opposite requests had
failed in 15 of 15 rounds, and then in none. But a simulated jump of the leader's clock made an unban look newer than a ban that had begun 600 ms
after it, and the ban was undone. No safety may rest on a clock's rate, so those requests get the 503 again.

**Measured** with all three changes, on three servers of a 32-core host with a load average near 100, one run each, with checks running.
Clients sent random states. Without parking, most of these refusals remained.

| Keys, clients | Refused before | Refused after |
| --- | --- | --- |
| 20, 300 | 242 of 11,014 | 0 of 16,589 |
| 200, 600 | 49 of 31,081 | 5 of 37,354 |
| 1, 12, servers on one contended core | 10 of 149 | 0 of 465 |
| 20, 300, servers on one contended core | 275 of 1,507 | 0 of 4,446 |

**Open, and no fix is possible.** A stalled server holds an unban, a ban begins 300 ms later and is acknowledged, and nothing follows.
If the unban's client gave up without closing its connection, the unban must not take effect. If it still waits, the unban should. The
servers see the same bytes in both runs, so the 503 stays. Two alternatives were rejected. A window as long as `timeoutMillis` loses bans
behind a proxy that keeps its connection. A 200 without effect claims a state that no version may have had.

**Cost.** The remaining 503 comes 1 s later. Small ban requests can delay checks as ordinary batches do.

**Tests.** `BanOrderTest.overtakenUnbanSharesVersionOfNextUnbanAndUndoesNoBan`, `delayedUnbanDoesNotUndoLaterBanThatEarlierLeaderDecided` and
`delayedUnbanDoesNotUndoLaterBanAfterClockOfLeaderHasJumped`. Expected to fail: `acceptsUnbanOfWaitingClientThatLaterBanHasOvertaken`,
`acceptsConcurrentOppositeRequestsThatWaitedForLeader` and `delayedUnbanTakesEffectAfterBanThatBeganWithinWindow`.
