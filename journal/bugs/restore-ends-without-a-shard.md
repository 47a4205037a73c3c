# A restore from files of 0.3.0 ended without a shard

- **Found by** an independent model-run test of restores.
- **Symptom.** 23 of 24 per-shard files ended a restore, and checks approved banned accounts. So could one shard's file, or shards of
  different versions.
- **Cause.** Files counted as whole if their records had 95% of the versions. One version can change every shard, so even 100% shows nothing.
- **Fix.** The restore ends only if one file's order proves two shards, which makes it whole, or with `--completes-restore`. A file of
  another version counts only once a file of the newest version contains its first line: a record's line never changes.
- **Alternatives.** The shard of a key and the order of edges follow a random seed that no export has, so neither gives a proof.
- **Cost.** A whole export of 0.3.0 without a ban beyond its first shard needs `--completes-restore`.
- **Tests.** `RestoreRulesIT.needsEveryShardOfRelease030AtOneVersion`, `RestoreStateTest`, `RestoreModelIT`.
