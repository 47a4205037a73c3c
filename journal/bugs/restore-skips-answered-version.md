# A restore made an answered version unreadable

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** Checks were answered at version 415 while a restore began. After its end, that version gave a 400 for good.
- **Cause.** The last gap began at the root's version when the first step was queued. Entries in flight got later versions, and were served.
- **Fix.** The last gap begins where the first one was applied.
- **Cost.** None. A cluster that had no node when the step was queued still keeps only version 0.
- **Test.** `RestoreTest.keepsVersionsThatWereInFlightAtBeginningReadable`
