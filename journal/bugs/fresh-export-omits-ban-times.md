# A fresh export omitted the times of bans without a word

**Found by** an independent model-run review.

**Symptom.** If the root failed during an export without a version, the later ban lines had no `time`, and the export ended as complete. A restore then dated those bans at the restore.

**Cause.** Every chunk after the first is a pinned read, and those continue without the root, so that a pinned export can save a cluster's data.

**Fix.** The stream fails unless the request has named its version. `export --per-shard` pins a fresh version itself, so it checks the lines. With `--version`, the command says how many times are missing.

**Cost.** Such an export must be repeated.

**Test.** `GraphCallsTest.omitsTheTimesOfBansOnlyInAPinnedExport`, `BanRulesIT.freshExportOfShardsFailsWithoutTheTimesOfBans`
