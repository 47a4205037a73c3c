# The alert for slow checks ignored the Java client's reads

**Found by** an independent model-run test of the alert rules with a real Prometheus.

**Symptom.** With a p99 of 250 ms for `readComponent`, `StitchgraphChecksSlow` did not become pending.

**Cause.** A stream counts that read as `components`, which the rule's pattern lacked.

**Fix.** The pattern has it.

**Cost.** Reads of thousands of keys count too, as large writes already did.

**Test.** `AlertRulesIT.firesForEachSlowPointRead`
