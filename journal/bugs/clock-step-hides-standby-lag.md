# After a brief clock error a standby reported no lag, and `--catch-up` lost writes

**Found by** an independent model-run test, after a review of the design.

**Symptom.** The standby's root leader was an hour ahead for 4 s. For the next hour the lag was 0 although `replicate` had stopped, and `promote --catch-up` exited with 0 at once.

**Cause.** An increment's time came from the leader's unchecked clock, and the state keeps the maximum. Gateways subtracted it from their own clocks, and `promote` and `replicate --once` compared times.

**Fix.** The log has the [served time](../served-time.md), and a gateway adds monotonic time to the lag that the leader reports. `promote` needs a new increment whose lag is below its own running time, and
`replicate --once` one whose version it has read itself. Without a time, `promote` now says from where to replay. No format changes.

**Cost.** Each gateway of a standby asks the root's leader up to four times a second, so a stale read can be 250 ms older. A server has no `replication_lag_millis` until the first answer.

**Test.** `StandbyLagTest`, `IncrementIT.promotesWithCatchUpOnlyAfterAnIncrementThatWasReadLater`
