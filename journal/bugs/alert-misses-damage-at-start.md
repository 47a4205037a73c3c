# The alert for damaged files missed damage that was found at a start

**Found by** an independent model-run test of the alert rules with a real Prometheus.

**Symptom.** A server had found one damaged file, restarted, and found another. No alert fired.

**Cause.** The counter was 1 at the scrapes before and after the restart, so `increase` saw no change.

**Fix.** The rule also fires for any count in the first hour of a process.

**Cost.** None.

**Test.** `AlertRulesIT.firesForDamageThatLeavesCounterEqualAcrossRestart`
