# A parked ban was acknowledged, and then undone by an earlier unban

**Found by** an independent model-run test of the [fix for concurrent bans](concurrent-bans-refused.md), which caused it.

**Symptom.** A ban without `basedOnVersion` reached a server near the end of a pause, and got a 200 with another ban's version. An unban
that had already failed, or had begun 350 ms earlier, then took effect.

**Cause.** The parked ban shared any newer ban's version, although earlier unbans were still in the queue. And a delayed unban was
exempted by the start of that other, concurrent ban.

**Fix.** A parked write succeeds only when no earlier write of its keys remains and the newer decision is the last. The exemption
is gone.

The simulation had missed it, because its servers knew exactly when a request had arrived. A paused one now assumes the start of
the pause, as a real one does.

**Cost.** Behind a long queue of opposite requests, a parked write can reach the end of its second and get the 503.

**Tests.** `BanOrderTest.parkedBanOvertakesNoEarlierUnban` and `delayedUnbanDoesNotUndoLaterBanThatWasParked`
