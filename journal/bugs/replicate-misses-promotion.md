# `replicate` exited without reporting a promotion that had cancelled its removal

- **Found by** an independent model-run test.
- **Symptom.** It exited with "the removal has failed", and the source kept waiting for the standby.
- **Cause.** Every failed removal was final. The root cancels before it promotes, so the state need not show the promotion yet.
- **Fix.** That cancellation is retried. The next attempt sees the promotion, tells the source, and exits as documented.
- **Cost.** None.
- **Test.** `IncrementIT.reportsPromotionThatHasCancelledARemoval`
