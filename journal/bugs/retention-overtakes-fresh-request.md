# A retention that overtook a request gave the wrong error

**Found by** an independent model-run test.

**Symptom.** A fresh `/v1/bans` got a 410, which clients do not retry, and a check got "a restore ended", although none had run.

**Cause.** The history reads its page as a pinned read, whose error its parent passed on. The check took every unreadable version for a restore's.

**Fix.** Both fail with a 503 that names the retention, like other requests without a version.

**Cost.** None.

**Test.** `BanRetentionTest.failsOvertakenRequestsWithoutVersionAsUnavailable`
