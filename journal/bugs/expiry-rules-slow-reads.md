# Each read of an old edge walked every expiry

- **Found by** an independent model-run review of the code.
- **Symptom.** With a lifetime and without `historyDays`, a store gains a rule in each period for good. Reads, merges and the search for repeats grew slower with each.
- **Cause.** A read tested all rules after an entry's first version, also while the edge was absent, and counted its versions anew for each. The test for a repeat walked all rules.
- **Fix.** Both find their first rule by a binary search, and a read skips to the entry's next version after a match. An edge is present for about ten periods after a write, which bounds the rules for each stored version.
- **Cost.** None.
- **Test.** `RemovalIndexTest.skipsTheExpiriesThatCannotAffectAnEntry`.
