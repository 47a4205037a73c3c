# Clocks that were ahead for 5 s deleted every edge and the history

**Found by** an independent model-run test, after a review of the design.

**Symptom.** With `edgeLifetimeDays` and `historyDays` of 30, all clocks 40 days ahead started an expiry and a retention of everything.

**Cause.** Both schedulers compared only wall-clock times.

**Fix.** They delete only what is also old by the [served time](../served-time.md). The systemd unit starts after `time-sync.target`.

**Cost.** Downtime delays a purge, which `purge_delay_millis` reports. An idle root logs an entry a minute.

**Test.** `ClockStepTest.deletesNothingByAStepOfAllClocks`, `deletesNothingByAStartOnWrongClocks`, `deletesWhatIsDueThroughRestartsOfAnIdleCluster`
