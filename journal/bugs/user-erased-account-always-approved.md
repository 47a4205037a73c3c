# A blocked account was always approved

**Found by** an independent model-run test.

**Symptom.** After `erase`, an account paid with a banned card. Its check had `found: false`, which the documented rule and the example approve, and so had every later check. `erase` had lifted its ban without a word.

**Cause.** A write skips the edges of a blocked key, and the search treated it as any absent node.

**Fix.** A search for a ban from a blocked key fails with `FAILED_PRECONDITION`, in a check and in `/v1/paths`, so programs that handle a failed search fall back. A new field would have left them approving.
The documented rule and the example also refuse a checked node that does not exist, which covers plain checks and `skipInvalid`. `erase` names the bans that it lifts, and asks first on a terminal.

**Cost.** None for a key that exists. The search from an absent key waits until its server has the blocks of that version, so a pinned one can need the root after a restart.

**Test.** `BlockTest.failsSearchForBanFromBlockedKey`, `CheckoutServiceTest.doesNotApproveUserWhoseEdgesWereAllSkipped`, `BanRulesIT.erasureNamesTheBansThatItLifts`
