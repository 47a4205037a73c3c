# A load that the upgrade interrupted could not be resumed

- **Found by** an independent model-run test of upgrades.
- **Symptom.** The command of 0.5.0 was refused with "has another input". The cluster finished the load without its bans.
- **Cause.** The input id hashes the name of every input option, given or not, and 0.5.0 has two more.
- **Fix.** Those two count only if they are given.
- **Cost.** None. A load of 0.4.0 has not told the root of its bans, so its edges still precede them. The upgrade steps say to let it finish.
- **Test.** `InputOrderTest.describesOptionsAsLoadsOfRelease040StoredThem`
